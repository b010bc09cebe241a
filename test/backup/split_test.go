//go:build faults

package backup_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
)

const splitTopology = "../../bench/topologies/three-voters.yaml"

// splitTags are in slots that end up in the shards 0, 1 and 2.
var splitTags = []string{"{b}", "{c}", "{a}"}

// splitSource is a cluster whose shard 0 splits into 1, and that into 2.
type splitSource struct{ *source }

func startSplitSource(t *testing.T) splitSource {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{Topology: splitTopology, SpareHostCount: 1, HasNoDelay: true})
	s := splitSource{&source{Cluster: cluster, t: t, client: connect(t, cluster), location: t.TempDir()}}
	for _, tag := range splitTags {
		reply, token := s.client.Write(t.Context(), "MSET", tag+"from", "100", tag+"to", "0")
		requireNoError(t, reply.Error())
		s.waitUntilApplied(token)
	}
	return s
}

// split gives the slots from that of tag on to a new shard, and returns the fork's GTID.
func (s splitSource) split(shard int, tag string) gtid.Token {
	request := adminapi.Request{Kind: adminapi.KindSplitShard, Shard: &shard, Slots: fmt.Sprintf("%d-%d", hashslot.Compute([]byte(tag)), hashslot.Count-1)}
	operation, err := s.Admin.Execute(s.t.Context(), request, nil)
	requireNoError(s.t, err)
	return gtid.Token{Shard: shard, GTID: operation.Steps[0].Split.Fork}
}

// payRound pays 1 within each tag, in their order.
func payRound(t *testing.T, connected *client.Client, round int) (receipts []client.Receipt) {
	for _, tag := range splitTags {
		receipt, err := connected.Transfer(t.Context(), client.Payment{Key: fmt.Sprint(tag, round), From: tag + "from", To: tag + "to", Amount: 1})
		requireNoError(t, err)
		receipts = append(receipts, receipt)
	}
	return receipts
}

// The children get their first snapshots after all targets, so each restore of one starts from a snapshot of shard 0.
func TestRestoreBeforeAtAndAfterSplits(t *testing.T) {
	s := startSplitSource(t)
	s.backUp()
	var originals [3][]client.Receipt
	originals[0] = payRound(t, s.client, 0)
	firstFork := s.split(0, splitTags[1])
	originals[1] = payRound(t, s.client, 1)
	s.split(1, splitTags[2])
	originals[2] = payRound(t, s.client, 2)
	beforeSplits, afterSplits := originals[0][2].Token, originals[2][2].Token
	for _, receipt := range payRound(t, s.client, 3) {
		s.waitUntilApplied(receipt.Token)
	}
	if status, err := s.Admin.GetShardStatus(t.Context(), 2); err != nil || status.Backup == nil {
		t.Errorf("the second child has backup=%v and error=%v, expected that it waits for a backup", status.Backup, err)
	}
	s.backUp("--shard", "2") // It precedes its source.
	s.backUp("--shard", "0")
	s.Close()

	_, err := runCommand(t, "restore", "--from", s.location, "--dir", s.prepareDestination())
	if err == nil || !strings.Contains(err.Error(), "shard_count=1 and split_shards=[1,2]") {
		t.Errorf("a restore into the original shards returned %v, expected a refusal that names the backup's shards", err)
	}
	for name, testCase := range map[string]struct {
		arguments   []string
		splitShards []int
		roundCount  int
	}{
		"before": {[]string{"--gtid", beforeSplits.String()}, nil, 1},
		"at":     {[]string{"--gtid", firstFork.String()}, []int{1}, 1},
		"after":  {[]string{"--gtid", afterSplits.String()}, []int{1, 2}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := devcluster.Options{Directory: t.TempDir(), Topology: splitTopology, SplitShards: testCase.splitShards, HasNoDelay: true}
			devtest.Prepare(t, options)
			requireCommand(t, append([]string{"restore", "--from", s.location, "--dir", options.Directory}, testCase.arguments...)...)
			restored := connect(t, devtest.Start(t, options))
			for round := range 4 {
				for index, receipt := range payRound(t, restored, round) {
					isKept, owner := round < testCase.roundCount, min(index, len(testCase.splitShards))
					if receipt.Duplicate != isKept || isKept && receipt.Token != originals[round][index].Token || !isKept && receipt.Token.Shard != owner {
						t.Errorf("the retry of round=%d in tag=%s got %+v, expected the original token before round %d, and then shard=%d", round, splitTags[index], receipt, testCase.roundCount, owner)
					}
				}
			}
			for _, tag := range splitTags {
				if balance, err := restored.Read(t.Context(), "GET", tag+"to").AsInt64(); balance != 4 {
					t.Errorf("tag=%s has balance=%d and error=%v, expected 4", tag, balance, err)
				}
			}
			requireCommand(t, "verify", "--dir", options.Directory)
		})
	}
}

// readFeed returns the payment keys in the feed that starts at after, and in those of the shards that it names.
func readFeed(t *testing.T, connected *client.Client, after client.Token, followsSplits bool) (keys []string, _ error) {
	for change, err := range connected.Changes(t.Context(), after.Shard, client.ChangeOptions{After: &after, Splits: followsSplits}) {
		if err != nil {
			return keys, err
		}
		for _, payment := range change.Payments {
			keys = append(keys, payment.Key)
		}
		for _, split := range change.Splits {
			moved, err := readFeed(t, connected, split.After, followsSplits)
			requireNoError(t, err)
			keys = append(keys, moved...)
		}
	}
	return keys, nil
}

func TestFeedsHaveEachPaymentOnceAcrossSplits(t *testing.T) {
	s := startSplitSource(t)
	payRound(t, s.client, 0)
	s.split(0, splitTags[1])
	payRound(t, s.client, 1)
	s.split(1, splitTags[2])
	payRound(t, s.client, 2)
	if keys, err := readFeed(t, s.client, client.Token{}, false); !errors.Is(err, client.ErrSplit) || len(keys) != len(splitTags) {
		t.Errorf("a consumer that does not follow splits got keys=%q and error=%v, expected the first round and ErrSplit", keys, err)
	}
	keys, err := readFeed(t, s.client, client.Token{}, true)
	if expected := "{a}0 {a}1 {a}2 {b}0 {b}1 {b}2 {c}0 {c}1 {c}2"; err != nil || strings.Join(slices.Sorted(slices.Values(keys)), " ") != expected {
		t.Errorf("the feeds have keys=%q and error=%v, expected %s", keys, err, expected)
	}
}

func TestRunningBackupFollowsSplit(t *testing.T) {
	s := startSplitSource(t)
	archiver := exec.CommandContext(t.Context(), devtest.BuildBinary(t), "backup", "--dir", s.Directory, "--to", s.location, "--follow", "--archive-interval", "100ms")
	archiver.Stderr = t.Output()
	requireNoError(t, archiver.Start())
	waitUntilArchived(t, s.location, payRound(t, s.client, 0)[2].Token)
	s.split(0, splitTags[1])
	token := payRound(t, s.client, 1)[2].Token
	options := devcluster.Options{Directory: t.TempDir(), SplitShards: []int{1}}
	devtest.Prepare(t, options)
	arguments := []string{"--gtid", token.String(), "--node", "s1-voter1"}
	waitUntil(t, "the child's payment can be restored", func() bool {
		_, err := runCommand(t, slices.Concat([]string{"restore", "--from", s.location, "--dir", options.Directory, "--dry-run"}, arguments)...)
		return err == nil
	})
	requireNoError(t, archiver.Process.Signal(os.Interrupt))
	requireNoError(t, archiver.Wait())
	if results, _ := s.restore(options.Directory, arguments...); results[0].GTID != token.GTID {
		t.Errorf("restored %+v, expected token=%s", results[0], token)
	}
}
