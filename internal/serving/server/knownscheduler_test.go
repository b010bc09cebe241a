package server

import (
	"slices"
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
)

// Beyond maxDelayedSize, the reads that wait for a large write pause their class again.
func TestReadPassesManyReadsThatWaitForLargeWrite(t *testing.T) {
	const valueSize = 1 << 20
	var earlyReplies []string
	runServer(t, Options{}, func(f *fixture) {
		waitForReads := f.startPacedReads(valueSize, 2*maxDelayedSize/valueSize)
		c := f.connect().send("GET {a}absent")
		earlyReplies = c.takeReplies()
		waitForReads()
		if replies := slices.Concat(earlyReplies, c.takeReplies()); !slices.Equal(replies, []string{"nil"}) {
			t.Errorf("the small GET got replies=%q, expected nil", replies)
		}
	})
	knownissuetest.ExpectFailure(t, len(earlyReplies) == 0, "a small GET got replies=%q before the large write's end, expected nil", earlyReplies)
}
