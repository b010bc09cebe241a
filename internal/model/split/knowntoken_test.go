package split

import (
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/gtid"
)

// The source has had two forced failovers since its fork, and the routes show only the second.
func TestSkippedGenerationOfAnotherClusterIsNotTakenForTheFork(t *testing.T) {
	foreign := gtid.Token{GTID: gtid.GTID{Epoch: testForks[1].Last.Epoch.NextGeneration() + 1<<31, Sequence: 15}}
	isRefused := NewOwnership(3, 1, testForks).MayBeForeign(foreign, foreign.Epoch.NextGeneration())
	knownissuetest.ExpectFailure(t, !isRefused, "token=%s counts as the fork", foreign)
}
