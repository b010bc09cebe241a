//go:build faults

package backup_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/tools/backup"
)

// source is a cluster with payments, and an empty backup location.
type source struct {
	*devcluster.Cluster
	t         *testing.T
	client    *client.Client
	location  string
	lastToken client.Token
}

func startSource(t *testing.T, shardCount int) *source {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{ShardCount: shardCount, HasNoDelay: true})
	s := &source{Cluster: cluster, t: t, client: connect(t, cluster), location: t.TempDir()}
	reply, _ := s.client.Write(t.Context(), "MSET", fromKey, "100000", toKey, "0")
	requireNoError(t, reply.Error())
	s.lastToken = sendPayments(t, s.client, 0, 1000)[999].Token
	s.waitUntilApplied(s.lastToken)
	return s
}

func (s *source) waitUntilApplied(token client.Token) adminapi.ShardStatus {
	status, err := s.WaitForShard(s.t.Context(), token.Shard, func(status adminapi.ShardStatus) bool {
		return !slices.ContainsFunc(status.Nodes, func(node adminapi.NodeStatus) bool {
			applied, _ := gtid.Parse(node.AppliedGTID)
			return applied.Sequence < token.Sequence
		})
	})
	requireNoError(s.t, err)
	return status
}

func (s *source) backUp(arguments ...string) {
	requireCommand(s.t, append([]string{"backup", "--dir", s.Directory, "--to", s.location}, arguments...)...)
}

func (s *source) prepareDestination() string {
	directory := s.t.TempDir()
	devtest.Prepare(s.t, devcluster.Options{Directory: directory, ShardCount: s.Config.ShardCount})
	return directory
}

// restore returns the result of each restored node, and the command's output.
func (s *source) restore(directory string, arguments ...string) (results []backup.Result, output []byte) {
	s.t.Helper()
	var report struct {
		Nodes []struct{ Result backup.Result }
	}
	output = requireCommand(s.t, append([]string{"restore", "--from", s.location, "--dir", directory, "--json"}, arguments...)...)
	requireNoError(s.t, json.Unmarshal(output, &report))
	for _, node := range report.Nodes {
		results = append(results, node.Result)
	}
	return results, output
}

func (s *source) requireRestorable() {
	s.t.Helper()
	if results, _ := s.restore(s.prepareDestination(), "--node", "s0-voter1"); results[0].GTID.Sequence < s.lastToken.Sequence {
		s.t.Fatalf("restored %+v, expected token=%s", results[0], s.lastToken)
	}
}

func (s *source) getNodeStatus(address string) nodeapi.NodeStatus {
	status, _ := nodeapi.NewClient(s.Network.HTTPClient(), s.Network.URL).GetStatus(s.t.Context(), address) // Zero while the node is down.
	return status
}

func waitUntil(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	for deadline, ticks := time.Now().Add(archiveTimeout), time.Tick(100*time.Millisecond); !isMet(); <-ticks {
		if time.Now().After(deadline) {
			t.Fatalf("timeout=%s passed before %s", archiveTimeout, description)
		}
	}
}

// readLargestFile ignores trailing zeros when it compares sizes.
func readLargestFile(t *testing.T, pattern string) (largestPath string, largest []byte) {
	paths, err := filepath.Glob(pattern)
	requireNoError(t, err)
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		requireNoError(t, err)
		if contents = bytes.TrimRight(contents, "\x00"); len(contents) > len(largest) {
			largestPath, largest = path, contents
		}
	}
	return largestPath, largest
}

func overwrite(t *testing.T, path string, offset int, data []byte) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	requireNoError(t, err)
	_, err = file.WriteAt(data, int64(offset))
	requireNoError(t, cmp.Or(err, file.Close()))
}

func TestBackupAvoidsDamagedDonor(t *testing.T) {
	s := startSource(t, 1)
	s.backUp()
	donor := backup.RankDonors(s.waitUntilApplied(s.lastToken).Nodes)[0]
	path, contents := readLargestFile(t, donor.DataDirectory+"/storage/*.records")
	overwrite(t, path, len(contents)/2, []byte{contents[len(contents)/2] ^ 1})
	s.backUp("--retention", "1ms")
	s.backUp("--retention", "1ms")
	s.requireRestorable()
}

func TestBackupReplacesDeletedObject(t *testing.T) {
	s := startSource(t, 1)
	s.backUp()
	path, _ := readLargestFile(t, s.location+"/files/*/0/*")
	requireNoError(t, os.Remove(path))
	s.backUp()
	s.requireRestorable()
}

func TestBackupWithoutControllers(t *testing.T) {
	s := startSource(t, 1)
	archiver := exec.CommandContext(t.Context(), devtest.BuildBinary(t),
		"backup", "--dir", s.Directory, "--to", s.location, "--follow", "--archive-interval", "100ms")
	requireNoError(t, archiver.Start())
	waitUntilArchived(t, s.location, s.lastToken)
	requireNoError(t, s.Kill(s.Config.ListControllerIDs()...))
	waitUntilArchived(t, s.location, sendPayments(t, s.client, 1000, 1001)[0].Token)
	requireNoError(t, archiver.Process.Signal(os.Interrupt))
	requireNoError(t, archiver.Wait())
	s.backUp()
	s.requireRestorable()
}

func TestWipedVoterLearnsOfTheBackupUntilItIsForgotten(t *testing.T) {
	s := startSource(t, 1)
	s.backUp()
	voter := backup.RankDonors(s.waitUntilApplied(s.lastToken).Nodes)[0]
	requireNoError(t, s.Kill(voter.ID))
	requireNoError(t, os.RemoveAll(voter.DataDirectory))
	requireNoError(t, s.StartProcesses(voter.ID))
	waitUntil(t, "the voter knew whether there is a backup", func() bool { return s.getNodeStatus(voter.AdminAddress).Backup != nil })
	if progress := s.getNodeStatus(voter.AdminAddress).Backup; progress.Archived.Sequence < s.lastToken.Sequence {
		t.Fatalf("the voter has progress=%+v, expected token=%s", progress, s.lastToken)
	}
	requireCommand(t, "backup", "forget", "--dir", s.Directory)
	if progress := s.getNodeStatus(voter.AdminAddress).Backup; !progress.IsZero() {
		t.Fatalf("the voter still has progress=%+v", progress)
	}
}

func TestZeroedLogTailIsReportedAsDamage(t *testing.T) {
	s := startSource(t, 1)
	voter := backup.RankDonors(s.waitUntilApplied(s.lastToken).Nodes)[0]
	requireNoError(t, s.Stop(voter.ID))
	path, contents := readLargestFile(t, voter.DataDirectory+"/log/*.log")
	overwrite(t, path, len(contents)-4096, make([]byte, 4096))
	if summary := requireCommand(t, "inspect", voter.DataDirectory, "--summary"); !bytes.Contains(summary, []byte("DAMAGED")) {
		t.Fatalf("the summary reports no damage:\n%s", summary)
	}
}

func TestRestoreStopsOtherShardsAtTheTargetsTime(t *testing.T) {
	s := startSource(t, 2)
	var kept [2]client.Token
	var target client.Token
	for round := range 2 {
		for _, key := range []string{"{a}", "{b}"} {
			reply, token := s.client.Write(t.Context(), "SET", fmt.Sprint(key, round), "1")
			requireNoError(t, reply.Error())
			if s.waitUntilApplied(token); round == 0 {
				kept[token.Shard], target = token, token
			}
			if round == 0 && key == "{a}" {
				s.backUp()
			}
		}
	}
	s.backUp()
	directory := s.prepareDestination()
	if plan := requireCommand(t, "restore", "--from", s.location, "--dir", directory, "--gtid", target.String(), "--dry-run"); !bytes.Contains(plan, []byte(target.String())) {
		t.Errorf("the plan does not name target=%s:\n%s", target, plan)
	}
	results, output := s.restore(directory, "--gtid", target.String(), "--node", "s0-voter1,s1-voter1")
	for index, result := range results {
		// The shard of the payments also has their 1,000 records and two accounts.
		if keyCount := result.KeyCount % 1002; keyCount != 1 || result.GTID.Sequence < kept[index].Sequence || kept[index].Sequence == 0 {
			t.Errorf("shard=%d was restored to %+v, expected token=%s", index, result, kept[index])
		}
	}
	if bytes.Contains(output, []byte("may be partial")) {
		t.Errorf("the restore to one instant has a warning: %s", output)
	}
	if output = requireCommand(t, "restore", "--from", s.location, "--dir", s.prepareDestination(), "--dry-run"); !bytes.Contains(output, []byte("may be partial")) {
		t.Errorf("no warning about payments between shards in %s", output)
	}
}

func TestRecoveryRefusesVotersWithDifferentTargets(t *testing.T) {
	s := startSource(t, 1)
	s.backUp()
	target := sendPayments(t, s.client, 1000, 1001)[0].Token
	s.waitUntilApplied(sendPayments(t, s.client, 1001, 1002)[0].Token)
	s.backUp()
	s.Close()
	directory := s.prepareDestination()
	s.restore(directory, "--node", "s0-voter1,s0-voter3", "--gtid", target.String())
	s.restore(directory, "--node", "s0-voter5")
	s.Cluster = devtest.Start(t, devcluster.Options{Directory: directory, SkipWait: true})
	for _, node := range s.Config.Nodes {
		waitUntil(t, "the restored voters answered", func() bool {
			return !slices.Contains([]string{"s0-voter1", "s0-voter5"}, node.ID) || s.getNodeStatus(node.Admin.Address).History.Last().Sequence > 0
		})
	}
	waitUntil(t, "recover-store named the different targets", func() bool {
		_, err := runCommand(t, "recover-store", "--dir", directory, "--accept-data-loss")
		if err == nil {
			t.Fatal("recover-store accepted voters that were restored to different targets")
		}
		return strings.Contains(err.Error(), "different targets")
	})
}
