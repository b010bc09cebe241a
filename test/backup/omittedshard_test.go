//go:build faults

package backup_test

import (
	"regexp"
	"testing"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

// The archive of shard 1 has payments with shard 2, and that of shard 0 ends before it was split.
func TestRestoreRefusesChannelToOmittedShard(t *testing.T) {
	t.Parallel()
	const kept, moved, other = "{b}", "{c}", "{a}" // Their slots are 3300, 7365 and 15495.
	cluster := devtest.Start(t, devcluster.Options{Topology: splitTopology, ShardCount: 2, SpareHostCount: 1, HasNoDelay: true})
	s := &source{Cluster: cluster, t: t, client: connect(t, cluster), location: t.TempDir()}
	for _, account := range []string{kept, moved, other} {
		reply, token := s.client.Write(t.Context(), "SET", account, "100", "NX")
		requireNoError(t, reply.Error())
		s.waitUntilApplied(token)
	}
	s.backUp("--shard", "1")
	time.Sleep(time.Second) // The last time of shard 0 must follow that snapshot, although its donor is current only as of a heartbeat.
	s.backUp("--shard", "0")
	requireCommand(t, "split-shard", "0", "--slots", "4096-8191", "--dir", s.Directory)
	payment := client.Payment{Key: moved + "payment", From: moved, To: other, Amount: 30}
	waitUntil(t, "the payment is credited", func() bool {
		_, err := s.client.Transfer(t.Context(), payment)
		return err == nil
	})
	requireCommand(t, "verify", "--dir", s.Directory) // It waits for every replica.
	s.backUp("--shard", "1")
	s.Close()

	// The error names the first such channel. Shard 1 may have opened one in the other direction too.
	omittedChannel := regexp.MustCompile(`channel=(2->1|1->2) has only one end`)
	prepare := func(t *testing.T) (options devcluster.Options, restore []string) {
		t.Parallel()
		options = devcluster.Options{Directory: t.TempDir(), Topology: splitTopology, ShardCount: 2, HasNoDelay: true}
		devtest.Prepare(t, options)
		return options, []string{"restore", "--from", s.location, "--dir", options.Directory}
	}
	t.Run("the advised time conserves money", func(t *testing.T) {
		options, restore := prepare(t)
		_, err := runCommand(t, restore...)
		if err == nil || !omittedChannel.MatchString(err.Error()) {
			t.Fatalf("restore has error=%v, expected a refusal that names the channel", err)
		}
		requireCommand(t, append(restore, "--time", regexp.MustCompile(`--time (\S+),`).FindStringSubmatch(err.Error())[1])...)
		restored := connect(t, devtest.Start(t, options))
		for _, account := range []string{kept, moved, other} {
			if balance, err := restored.Read(t.Context(), "GET", account).AsInt64(); balance != 100 {
				t.Errorf("account=%s has balance=%d and error=%v, expected 100", account, balance, err)
			}
		}
		requireCommand(t, "reconcile", "--dir", options.Directory)
	})
	t.Run("reconcile fails after consent", func(t *testing.T) {
		options, restore := prepare(t)
		requireCommand(t, append(restore, "--accept-missing-shards", "2")...)
		devtest.Start(t, options)
		if _, err := runCommand(t, "reconcile", "--repair", "--dir", options.Directory); err == nil || !omittedChannel.MatchString(err.Error()) {
			t.Errorf("reconcile has error=%v, expected one that names the channel", err)
		}
	})
}
