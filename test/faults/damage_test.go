//go:build faults

package faults

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/checker"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/test/faulttest"
)

// The tests in this file damage the files of nodes.

func listVoters(r *faulttest.Run) []string {
	primary := r.WaitForPrimary()
	return append([]string{primary.ID}, primary.Followers...)
}

// waitForStorageFile returns the path of the node's first file with suffix, once it is committed.
func waitForStorageFile(r *faulttest.Run, id, suffix string) (path string) {
	directory := filepath.Join(r.GetNode(id).DataDirectory, "storage")
	r.WaitUntil(id+" has flushed its storage", func() bool {
		paths, _ := filepath.Glob(filepath.Join(directory, "*"+suffix))
		if tables, _ := filepath.Glob(filepath.Join(directory, "*.sst")); len(paths) > 0 && len(tables) > 0 {
			file, fileErr := os.Stat(paths[0])
			catalog, catalogErr := os.Stat(tables[len(tables)-1])
			path = paths[0]
			return fileErr == nil && catalogErr == nil && !catalog.ModTime().Before(file.ModTime())
		}
		return false
	})
	return path
}

func flipStoredBit(r *faulttest.Run, path string, percent int) {
	flipStoredBits(r, path, percent, percent)
}

// flipStoredBits inverts one bit in each byte from firstPercent to lastPercent of the file's length.
func flipStoredBits(r *faulttest.Run, path string, firstPercent, lastPercent int) {
	contents, err := os.ReadFile(path)
	r.Require(err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	r.Require(err)
	offset := len(contents) * firstPercent / 100
	damaged := contents[offset : len(contents)*lastPercent/100+1]
	for index := range damaged {
		damaged[index] ^= 1
	}
	_, err = file.WriteAt(damaged, int64(offset))
	r.Require(err)
	r.Require(file.Close())
}

// expectSameIncarnations returns a function that fails the test if any of ids
// has since started as a disk that does not count.
func expectSameIncarnations(t *testing.T, r *faulttest.Run, ids ...string) func() {
	const message = "msg=new_incarnation"
	counts := map[string]int{}
	for _, id := range ids {
		counts[id] = len(r.SearchLog(id, message))
	}
	return func() {
		for id, count := range counts {
			if lines := r.SearchLog(id, message); count == 0 || len(lines) > count {
				t.Errorf("node=%s logged %q, expected it to keep its incarnation after the first %d", id, lines, count)
			}
		}
	}
}

func TestDamagedRecordAndRunOnEveryVoterAreRepaired(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	voters := listVoters(r)
	checkIncarnations := expectSameIncarnations(t, r, voters...)
	var paths []string
	for _, id := range voters {
		paths = append(paths, waitForStorageFile(r, id, ".records"))
	}
	for index, path := range paths {
		flipStoredBit(r, path, 10+10*index)
		flipStoredBit(r, waitForStorageFile(r, voters[index], ".run"), 40)
	}
	_, err := r.Execute(adminapi.Request{Kind: adminapi.KindVerify, Shard: new(0)})
	r.Require(err)
	r.Finish()
	r.ExpectSnapshots()
	checkIncarnations()
	for _, id := range voters {
		if len(r.SearchLog(id, "repaired the storage")) == 0 {
			t.Errorf("node=%s logged no repair", id)
		}
	}
}

// The damage exceeds the runs' parity, and only the distant nodes have good copies.
func TestDamagedRunOnEveryVoterIsReplacedWithoutTheLog(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	voters := listVoters(r)
	checkIncarnations := expectSameIncarnations(t, r, voters...)
	for _, id := range voters {
		flipStoredBits(r, waitForStorageFile(r, id, ".run"), 40, 50)
	}
	_, _ = r.Execute(adminapi.Request{Kind: adminapi.KindVerify, Shard: new(0)}) // Finds the damage, unless a read has.
	for _, id := range voters {
		r.WaitUntil(id+" has replaced its storage", func() bool {
			status := r.GetStatus(id)
			return status.Counters.Snapshots > 0 && status.Disk.Damage == ""
		})
	}
	r.Finish()
	checkIncarnations()
}

func TestScrubFindsADamagedLogOnEveryVoter(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{MemoSize: 1000})
	voters := listVoters(r)
	for index, id := range voters {
		var segments []string
		r.WaitUntil(id+" has filled a segment", func() bool {
			segments, _ = filepath.Glob(filepath.Join(r.GetNode(id).DataDirectory, "log", "*.log"))
			return len(segments) > 2
		})
		flipStoredBit(r, segments[0], 10+10*index)
	}
	for _, id := range voters {
		r.WaitUntil(id+" has scrubbed its log", func() bool { return len(r.SearchLog(id, "scrub log segment")) > 0 })
	}
	r.WaitUntil("the reader has finished a scrub", func() bool { return !r.GetStatus(faulttest.Reader).Disk.ScrubbedAt.IsZero() })
	r.Finish()
}

// Only three voters return, two of them damaged, so the shard has no primary while they fetch their snapshots.
func TestVotersWithDamagedManifestsKeepTheirVotes(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{Cluster: devcluster.Options{Role: config.RoleReadWrite}})
	voters := listVoters(r)
	damaged, donor, returning := voters[:2], voters[2], voters[:3]
	checkIncarnations := expectSameIncarnations(t, r, voters...)
	r.WaitForOutcome(faulttest.Reader, checker.KindTokenRead, checker.OutcomeOK)
	r.Require(r.Stop(donor)) // It flushes its storage.
	r.Recover()
	for _, node := range r.ListNodes() {
		if !slices.Contains(returning, node.ID) {
			r.Require(r.Kill(node.ID))
		}
	}
	r.SendToPrimary("SET", "key", "before")
	r.Require(r.Kill(returning...))
	for _, id := range damaged {
		paths, err := filepath.Glob(filepath.Join(r.GetNode(id).DataDirectory, "storage", "MANIFEST-*"))
		r.Require(err)
		flipStoredBit(r, paths[len(paths)-1], 0)
	}
	r.Require(r.StartProcesses(returning...))
	r.SendToPrimary("SET", "key", "after")
	r.Finish()
	checkIncarnations()
	for _, id := range damaged {
		if lines := r.SearchLog(id, "storage to quarantine"); len(lines) != 1 {
			t.Errorf("node=%s logged %q, expected it to find the damage once", id, lines)
		}
	}
}

// Only three voters return, and two of them have lost a committed frame that their storage lacks.
func TestVotersWithDamagedFramesElectVoterThatHasThem(t *testing.T) {
	const key = "key-in-damaged-frame"
	r := faulttest.Start(t, faulttest.Options{})
	voters := listVoters(r)
	checkIncarnations := expectSameIncarnations(t, r, voters...)
	r.Require(r.Kill(voters[3:]...))
	r.SendToPrimary("SET", key, "kept")
	primary := r.WaitForPrimary().ID
	damaged := slices.DeleteFunc(slices.Clone(voters[:3]), func(id string) bool { return id == primary })
	r.Require(r.Kill(damaged...))
	r.ExpectOutage(outageDuration)
	r.Require(r.Kill(primary))
	for _, id := range damaged {
		paths, err := filepath.Glob(filepath.Join(r.GetNode(id).DataDirectory, "log", "*.log"))
		r.Require(err)
		for _, path := range paths {
			contents, err := os.ReadFile(path)
			r.Require(err)
			r.Require(os.WriteFile(path, bytes.ReplaceAll(contents, []byte(key), make([]byte, len(key))), 0o600))
		}
	}
	r.Require(r.StartProcesses(append(damaged, primary)...))
	r.SendToPrimary("SET", "later-key", "kept")
	r.Finish()
	checkIncarnations()
	if !slices.ContainsFunc(damaged, func(id string) bool { return len(r.SearchLog(id, "a synced frame of the log is damaged")) > 0 }) {
		t.Errorf("none of nodes=%v has found its damage", damaged)
	}
}
