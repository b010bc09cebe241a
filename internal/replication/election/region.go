package election

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// MinReturnDelay is the least time for which the primary region must have worked before a primary
// outside it hands over. Each shard waits up to twice as long, so that it sees on which hosts the earlier ones have landed.
const MinReturnDelay = 5 * time.Second

// regionReturn measures how long a primary outside the primary region has had a possible successor inside it.
type regionReturn struct{ readyDuration time.Duration }

func (r *regionReturn) tick(v *View, leadership Leadership, elapsed time.Duration) {
	r.readyDuration += elapsed
	if v.Self.Region == v.Plan.PrimaryRegion || !slices.ContainsFunc(leadership.Followers, v.isReturnCandidate) {
		r.readyDuration = 0
	}
}

func (r *regionReturn) isDue(v *View) bool {
	return r.readyDuration >= MinReturnDelay &&
		r.readyDuration >= MinReturnDelay+time.Duration(xxhash.Sum64String(fmt.Sprint(v.PromisedEpoch, v.getID()))%uint64(MinReturnDelay))
}

// isReturnCandidate reports whether f is a current member of the ack set in the primary region.
func (v *View) isReturnCandidate(f Follower) bool {
	return f.Member.Region == v.Plan.PrimaryRegion && f.IsCaughtUp &&
		slices.ContainsFunc(v.Membership.Current.AckSet, f.AnswersFor)
}

// chooseReturnTarget returns the best voter of the primary region that would serve at once and at full speed, or "".
func (e *Elector) chooseReturnTarget(v *View, leadership Leadership) string {
	successors := e.rankFollowers(v, leadership, func(f Follower) bool {
		return v.isReturnCandidate(f) && f.Penalty == PenaltyNone && !f.Condition.IsCold
	})
	if len(successors) == 0 || successors[0].IsBehind {
		return ""
	}
	return successors[0].ID
}
