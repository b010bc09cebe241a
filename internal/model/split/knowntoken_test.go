package split

import (
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/gtid"
)

// The other cluster has had more forced failovers than the source had at its fork.
func TestLaterGenerationOfAnotherClusterIsNotTakenForTheFork(t *testing.T) {
	foreign := gtid.Token{GTID: gtid.GTID{Epoch: testForks[1].Last.Epoch.NextGeneration() + 1<<31, Sequence: 15}}
	actual, _ := NewOwnership(3, 1, testForks).TranslateToken(foreign)
	knownissuetest.ExpectFailure(t, actual == testForks[1].Last, "token=%s becomes gtid=%s", foreign, actual)
}
