//go:build faults

package faults

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gomodule/redigo/redis"

	"example.com/cascade/internal/devtools/checker"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/tools/backup"
	"example.com/cascade/test/faulttest"
)

// The tests in this file give nodes data that is outside the shard's history.

const (
	// errantBalance is a stored string. No prefix of the history has it, so the
	// checker reports any read that returns it.
	errantBalance = "\x01777777777"
	// aheadCount makes a log longer than any other until the test ends.
	aheadCount = 200_000
)

// plantErrantTransactions appends a frame that overwrites an account to the log of a node that is down.
func plantErrantTransactions(r *faulttest.Run, id string, count int) {
	layout := datadir.Layout{FS: vfs.Default, Path: r.GetNode(id).DataDirectory}
	log, err := wal.Open(wal.Options{FS: layout.FS, Directory: layout.LogPath(), DiscardDirectory: layout.DiscardPath()})
	r.Require(err)
	var builder writeset.Builder
	builder.Put([]byte(r.GetAccountKey()), []byte(errantBalance))
	for range count {
		builder.EndTransaction()
	}
	header := frame.Header{Kind: frame.KindTransactions, Epoch: log.Last().Epoch, Count: count, Time: time.Now()}
	r.Require(log.Append(frame.Build(log.Last(), header, builder.Bytes())))
	r.Require(log.Close())
}

// expectAudited expects `cascade inspect` to show the planted transaction on a node, outside its log.
func expectAudited(t *testing.T, r *faulttest.Run, id string) {
	t.Helper()
	if output := r.Inspect(id, "errant,discarded", "--key", r.GetAccountKey()); !strings.Contains(output, errantBalance[1:]) {
		t.Errorf("cascade inspect does not show the errant transaction of node=%s:\n%.2000s", id, output)
	}
	t.Log(strings.Join(r.SearchLog(id, "msg=errant"), "\n"))
}

func TestErrantTransactionIsAuditedAndRepaired(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"voter", "relay", "reader"} {
		for position, count := range map[string]int{"behind": 1, "ahead": aheadCount} {
			t.Run(role+" "+position, func(t *testing.T) {
				r := faulttest.Start(t, faulttest.Options{})
				primary := r.WaitForPrimary()
				id := map[string]string{"voter": primary.Followers[0], "relay": faulttest.Relay, "reader": faulttest.Reader}[role]
				r.WaitForOutcome(id, checker.KindTokenRead, checker.OutcomeOK)
				r.Require(r.Kill(id))
				plantErrantTransactions(r, id, count)
				start := r.Elapsed()
				r.Require(r.StartProcesses(id))
				r.WaitForOutcome(id, checker.KindTokenRead, checker.OutcomeOK)
				t.Logf("node=%s served reads again %v after its start", id, (r.Elapsed() - start).Round(time.Millisecond))
				// After a failover, the planted frames may lie beyond their epoch's end, where F6 discards them.
				var rebuilt []string
				if r.WaitForPrimary().Epoch == primary.Epoch || len(r.SearchEvents(id, shard.EventErrant)) > 0 {
					rebuilt = []string{id}
				}
				r.Finish()
				r.ExpectSnapshots(rebuilt...)
				expectAudited(t, r, id)
			})
		}
	}
}

// Vitess issue 16724: a comparison of GTID sets declared the wrong replica errant.
func TestIncident11ErrantTransactionOnBestCandidate(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{IsSerial: true})
	primary := r.WaitForPrimary()
	errant, others := primary.Followers[0], primary.Followers[1:]
	r.Require(r.Reparent(faulttest.Reader, faulttest.Relay))
	r.Require(r.Partition([]string{primary.ID}, []string{devcluster.TargetControllers}))
	r.Require(r.Kill(errant, faulttest.Relay))
	plantErrantTransactions(r, errant, aheadCount)
	plantErrantTransactions(r, faulttest.Relay, aheadCount)
	r.WaitForPrimary()
	// After a restart of all voters, the errant log takes part in the election as the longest.
	r.MarkOutage(func() {
		r.Require(r.Kill(append([]string{primary.ID}, others...)...))
		r.Require(r.StartProcesses(append([]string{errant, faulttest.Relay}, others...)...))
	})
	r.WaitForSuccessor(primary)
	r.Recover()
	r.Require(r.Reparent(faulttest.OtherReader, faulttest.Relay))
	r.Finish()
	// The planted frames were never applied, so F6 discards them without a snapshot.
	r.ExpectSnapshots()
	expectAudited(t, r, errant)
	expectAudited(t, r, faulttest.Relay)
}

func TestForeignDiskIsQuarantined(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{Cluster: devcluster.Options{ShardCount: 2}, CoreCount: 8})
	otherCluster := devtest.Start(t, devcluster.Options{})
	otherCluster.Close()
	r.Require(r.Kill("s1-reader1"))
	voter := r.WaitForPrimary().Followers[0]
	otherVoter, err := otherCluster.Config.FindNode(voter)
	r.Require(err)
	for id, foreign := range map[string]struct{ path, identity string }{
		voter:           {otherVoter.DataDirectory, fmt.Sprintf("shard 0 of cluster %q", otherCluster.Config.ID)},
		faulttest.Relay: {r.GetNode("s1-reader1").DataDirectory, fmt.Sprintf("shard 1 of cluster %q", r.Config.ID)},
	} {
		path := r.GetNode(id).DataDirectory
		r.DestroyDisk(id)
		r.Require(os.Rename(foreign.path, path))
		r.Require(r.StartProcesses(id))
		r.WaitForOutcome(id, checker.KindTokenRead, checker.OutcomeOK)
		entries, _ := filepath.Glob(filepath.Join(path, "quarantine", "*"))
		if len(entries) != 1 {
			t.Fatalf("node=%s has quarantine entries=%v, expected one", id, entries)
		}
		if summary := r.RunCommand("inspect", entries[0], "--summary"); !strings.Contains(summary, foreign.identity) {
			t.Errorf("cascade inspect printed %q; expected %s", summary, foreign.identity)
		}
	}
	r.Finish()
}

func TestVoterWithOldDiskCountsForNothing(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	voter := r.WaitForPrimary().Followers[0]
	path, copyPath := r.GetNode(voter).DataDirectory, filepath.Join(r.Directory, "old-disk")
	r.Require(r.Kill(voter))
	r.Require(os.CopyFS(copyPath, os.DirFS(path)))
	r.Recover()
	r.DestroyDisk(voter)
	lossCount, inheritanceCount := len(r.SearchEvents(voter, shard.EventNewIncarnation)), len(r.SearchEvents(voter, shard.EventInherited))
	r.Require(os.Rename(copyPath, path))
	r.Finish()
	if len(r.SearchEvents(voter, shard.EventNewIncarnation)) == lossCount {
		t.Errorf("node=%s reported no loss of data on an old copy of its disk", voter)
	}
	if lines := r.SearchEvents(voter, shard.EventInherited)[inheritanceCount:]; len(lines) > 0 {
		t.Errorf("node=%s answers for earlier incarnations on an old copy of its disk: %q", voter, lines)
	}
}

// Vitess issue 20676: a backup held a write that a failover then dropped.
func TestIncident12BackupHoldsNoDiscardedWrite(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{CoreCount: 8, IsSerial: true})
	location, restoredDirectory := t.TempDir(), t.TempDir()
	waitUntilArchived := func() {
		commit := r.GetStatus(r.WaitForPrimary().ID).Commit
		r.WaitUntil("the log is archived", func() bool {
			var listing struct{ Backups []backup.Window }
			output, _ := exec.Command(devtest.BuildBinary(t), "backup", "list", "--from", location, "--json").Output()
			return json.Unmarshal(output, &listing) == nil && len(listing.Backups) > 0 && listing.Backups[0].LastGTID.Sequence >= commit
		})
	}
	archiver := exec.CommandContext(t.Context(), devtest.BuildBinary(t), "backup", "--dir", r.Directory, "--to", location, "--follow", "--archive-interval", "100ms")
	r.Require(archiver.Start())
	waitUntilArchived()

	primary := r.WaitForPrimary()
	r.Require(r.Reparent(faulttest.Relay, primary.ID))
	tail := r.WriteUnreplicatedTail()
	r.WaitForSuccessor(tail.Primary)
	r.SendToPrimary("SET", "{tail}acknowledged", "kept")
	waitUntilArchived()
	r.Require(archiver.Process.Signal(os.Interrupt))
	r.Require(archiver.Wait())
	r.Recover()
	r.ExpectDiscarded(tail)
	r.Finish()

	devtest.Prepare(t, devcluster.Options{Directory: restoredDirectory})
	r.RunCommand("restore", "--from", location, "--dir", restoredDirectory)
	restored := devtest.Start(t, devcluster.Options{Directory: restoredDirectory})
	r.RunCommand("verify", "--dir", restoredDirectory)
	var values []string
	r.WaitUntil("the restored cluster answers", func() bool {
		node, err := restored.WaitForPrimary(t.Context(), 0)
		r.Require(err)
		connection, err := redis.Dial("tcp", node.Client.Address)
		r.Require(err)
		defer connection.Close()
		values, err = redis.Strings(connection.Do("MGET", tail.Key, "{tail}acknowledged"))
		return err == nil
	})
	if values[0] != "" || values[1] != "kept" {
		t.Errorf("the restored cluster has values=%q; expected only the acknowledged write", values)
	}
}
