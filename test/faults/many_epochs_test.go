//go:build faults

package faults

import (
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/checker"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/test/faulttest"
)

// A deposed primary and a reader return once their last epochs are only in a summary.
func TestNodesRejoinAndTokensWorkAfterManyEpochs(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	token := gtid.Token{GTID: r.WaitForOutcome(faulttest.Reader, checker.KindTokenRead, checker.OutcomeOK).GTID}
	write := r.WriteUnreplicatedTail()
	primary := write.Primary
	r.WaitForTailOnDisk(write)
	r.Require(r.Kill(primary.ID, faulttest.Reader))
	r.WaitForSuccessor(primary)
	r.Require(r.Heal())
	for range gtid.RecentEpochCount + 4 {
		r.Require(r.ExecuteUntilDone(r.NewContext(faulttest.RecoveryTimeout), adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0)}))
	}
	r.Recover()

	r.ExpectDiscarded(write)
	r.ExpectSnapshots()
	for _, id := range []string{primary.ID, faulttest.Reader} {
		if history := r.GetStatus(id).History; strings.Count(history.String(), ",") > gtid.RecentEpochCount+1 {
			t.Errorf("node=%s has gtid_set=%s, which is not summarized", id, history)
		}
		if _, err := r.Connect(id).Do("READAFTER", "key", token.String(), "GET", "key"); err != nil {
			t.Errorf("node=%s refused the old token=%s: %v", id, token, err)
		}
		foreign := token
		foreign.Epoch = token.Epoch.NextGeneration()
		if _, err := r.Connect(id).Do("READAFTER", "key", foreign.String(), "GET", "key"); err == nil {
			t.Errorf("node=%s accepted token=%s of another generation", id, foreign)
		}
	}
	r.Finish()
}
