//go:build faults

package faults

import (
	"regexp"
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
	write := r.WriteUnreplicatedTailToDisk()
	primary := write.Primary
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

// A deposed primary returns once every log has purged its fork, and every GTID set has summarized it.
func TestInspectListsReplacedWritesOfPurgedFork(t *testing.T) {
	options := configureCluster(shortenLog)
	options.MemoSize = 3000
	r := faulttest.Start(t, options)
	write := r.WriteUnreplicatedTailToDisk()
	r.Require(r.Kill(write.Primary.ID))
	r.WaitForSuccessor(write.Primary)
	r.Require(r.Heal())
	for range gtid.RecentEpochCount + 4 {
		r.Require(r.ExecuteUntilDone(r.NewContext(faulttest.RecoveryTimeout), adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0)}))
	}
	last := r.GetStatus(r.WaitForPrimary().ID).History.Last().Sequence
	for _, node := range r.ListNodes() {
		r.WaitUntil(node.ID+" has purged the fork", func() bool { return node.ID == write.Primary.ID || r.GetStatus(node.ID).LogBase > last })
	}
	r.Recover()

	output := r.RunCommand("inspect", "--dir", r.Directory, "--shard", "0")
	if hasKey, hasUndecided := strings.Contains(output, write.Key), strings.Contains(output, "undecided "); !hasKey || hasUndecided {
		t.Errorf("inspect has_key=%t has_undecided=%t, expected key=%s and nothing undecided; it printed %.2000q", hasKey, hasUndecided, write.Key, output)
	}
	// A client's retry pays an excluded payment under another GTID.
	payments, retriedCount := regexp.MustCompile(`put_record "([^"]*)".* gtid="([^"]*)"`).FindAllStringSubmatch(output, -1), 0
	for _, payment := range payments {
		stored, _ := r.SendToPrimary("HGET", payment[1], "gtid").([]byte)
		if string(stored) == payment[2] {
			t.Errorf("payment=%s is listed as excluded, but exists with gtid=%s", payment[1], stored)
		} else if stored != nil {
			retriedCount++
		}
	}
	t.Logf("excluded payment_count=%d, of which retried_count=%d exist under another GTID", len(payments), retriedCount)
	r.Finish()
}
