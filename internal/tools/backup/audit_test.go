package backup

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/base/objectstore/s3test"
)

// newLogFixture has a snapshot at sequence 20, and three chunks up to sequence 80.
func newLogFixture(t *testing.T, location string) *fixture {
	f := newFixture(t, location)
	for range 4 {
		f.Commit(1, 20)
		f.runInterval()
	}
	return f
}

func TestDamagedLogIsRepairedFromNodes(t *testing.T) {
	for name, damage := range objectFaults {
		for _, indexes := range [][]int{{0}, {1}, {2}, {0, 1}, {0, 2}} {
			t.Run(fmt.Sprint(name, indexes), func(t *testing.T) {
				f := newLogFixture(t, s3test.Start(t))
				f.backUp()
				chunks := f.listObjects(logDirectory)
				for _, index := range indexes {
					damage(f, chunks[index].Name)
				}
				f.backUp()
				f.requireRestore(Target{GTID: newGTID(1, 79)}, newGTID(1, 79))
				if catalog, err := f.repository.ReadCatalog(t.Context()); err != nil || len(catalog.Damage) > 0 {
					t.Fatalf("the repaired catalog has damage=%q and error %v", catalog.Damage, err)
				}
			})
		}
	}
}

func TestIrreparableLogIsReportedAndBridgedBySnapshot(t *testing.T) {
	f := newLogFixture(t, t.TempDir())
	damaged := f.listObjects(logDirectory)[0].Name
	f.flipBit(damaged)
	f.Purge()
	f.runInterval()
	f.requireRestore(Target{}, newGTID(1, 80))
	f.requireNotCovered(Target{GTID: newGTID(1, 79)})
	if catalog, err := f.repository.ReadCatalog(t.Context()); err != nil || !strings.Contains(fmt.Sprint(catalog.Damage), damaged) {
		t.Fatalf("the catalog has damage=%q and error %v, expected object=%s", catalog.Damage, err, damaged)
	}
}

// Bit rot changes nothing in a listing.
func TestScrubFindsSilentDamageWithinItsPeriod(t *testing.T) {
	location := t.TempDir()
	f := newLogFixture(t, location)
	damaged, storedAt := f.findLargestObject(filesDirectory), time.Now().Add(-2*scrubPeriod)
	f.flipBit(damaged)
	require(t, os.Chtimes(filepath.Join(location, damaged), storedAt, storedAt))
	archiver := f.newArchiver()
	archiver.state.generation.Audit.StoreTime = time.Now().Add(-scrubPeriod - time.Hour)
	require(t, archiver.runInterval(t.Context()))
	f.requireRestore(Target{}, newGTID(1, 80))

	readCount := 0
	for age := day; age <= scrubPeriod; age += day {
		previous := Audit{StoreTime: storedAt.Add(age)}
		if previous.isDue(objectstore.Object{Name: damaged, ModifiedAt: storedAt}, previous.StoreTime.Add(day)) {
			readCount++
		}
	}
	if readCount != 1 {
		t.Fatalf("30 daily audits read an unchanged object %d times, expected once", readCount)
	}
}

// stalledStore never completes a listing of the log.
type stalledStore struct{ objectstore.Store }

func (s stalledStore) List(ctx context.Context, directory, namePrefix string) ([]objectstore.Object, error) {
	if strings.HasPrefix(directory, logDirectory) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.Store.List(ctx, directory, namePrefix)
}

func TestFollowArchivesDuringStalledListing(t *testing.T) {
	f := newLogFixture(t, t.TempDir())
	archiver := f.newArchiver()
	archiver.options.Repository.Store = stalledStore{f.repository.Store}
	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	const extraChunkCount = 3
	go func() {
		defer stop()
		for count := 1; count <= extraChunkCount; count++ {
			time.Sleep(auditIntervalCount * archiver.options.ArchiveInterval / 2)
			for f.Commit(1, 1); ctx.Err() == nil && len(f.listObjects(logDirectory)) < 3+count; {
				time.Sleep(time.Millisecond)
			}
		}
	}()
	archiver.Follow(ctx)
	f.requireRestore(Target{}, newGTID(1, 80+extraChunkCount))
}
