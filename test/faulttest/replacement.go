package faulttest

import (
	"slices"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/checker"
)

// formerMemberTimeout is how long the nodes get to serve the last write. A former member uses all of it.
const formerMemberTimeout = 15 * time.Second

// WaitForShardStatus waits until isExpected accepts the status of shard 0.
func (r *Run) WaitForShardStatus(isExpected func(adminapi.ShardStatus) bool) adminapi.ShardStatus {
	r.t.Helper()
	status, err := r.WaitForShard(r.NewContext(convergenceTimeout), 0, isExpected)
	r.Require(err)
	return status
}

// FinishWithMembers is Finish for a shard whose members have changed. Exactly those must serve the last write, and hold the same data.
func (r *Run) FinishWithMembers(memberIDs ...string) {
	r.t.Helper()
	r.Recover()
	record, err := r.Recorder.Finish(r.NewContext(2*convergenceTimeout), formerMemberTimeout)
	r.Require(err)
	report := checker.Check(record, r.Limits)
	r.t.Log(report)
	if len(report.Violations) > 0 || slices.ContainsFunc(report.UnverifiedNodes, func(id string) bool { return slices.Contains(memberIDs, id) }) {
		r.t.Error("the promises did not hold")
	}
	operation, err := r.Execute(adminapi.Request{Kind: adminapi.KindVerify, Shard: new(0)})
	r.Require(err)
	if verification := operation.Steps[0].Verification; !slices.Equal(verification.Matching, slices.Sorted(slices.Values(memberIDs))) {
		r.t.Errorf("verification=%+v; expected members=%v to match", verification, memberIDs)
	}
}
