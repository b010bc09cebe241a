package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/snapshot"
)

// Catalog lists what a repository can restore from, oldest first. It relies on
// the names and sizes of the snapshots' parts and the log's chunks, and reads none.
type Catalog struct {
	Generations []Generation
	// Snapshots omits those that lack a part or their generation.
	Snapshots []Snapshot
	// Damage describes each missing or unreadable piece.
	Damage []string
	// incomplete holds the snapshots that Snapshots omits.
	incomplete []Snapshot
	// chunks holds each generation's, by its number.
	chunks map[int][]chunk
	// highestNumber is that of any generation, unreadable ones included.
	highestNumber int
}

// FindGeneration returns the generation with the given number.
func (c *Catalog) FindGeneration(number int) (Generation, bool) {
	index := slices.IndexFunc(c.Generations, func(g Generation) bool { return g.Number == number })
	if index < 0 {
		return Generation{}, false
	}
	return c.Generations[index], true
}

// ReadCatalog lists the repository. It goes from the objects that are written
// last to those written first, so a running backup never looks damaged.
func (r Repository) ReadCatalog(ctx context.Context) (*Catalog, error) {
	c := &Catalog{chunks: map[int][]chunk{}}
	snapshots, _, err := readDocuments[Snapshot](ctx, r, snapshotsDirectory, &c.Damage)
	if err != nil {
		return nil, err
	}
	var lastName string
	if c.Generations, lastName, err = readDocuments[Generation](ctx, r, generationsDirectory, &c.Damage); err != nil {
		return nil, err
	}
	_, _ = fmt.Sscanf(path.Base(lastName), generationNameFormat, &c.highestNumber) // An empty repository has none.
	for _, generation := range c.Generations {
		if c.chunks[generation.Number], err = r.listChunks(ctx, generation.Number); err != nil {
			return nil, err
		}
	}
	objects, err := r.Store.List(ctx, r.formatName(filesDirectory))
	if err != nil {
		return nil, err
	}
	partSizes := make(map[string]int64, len(objects))
	for _, object := range objects {
		partSizes[path.Base(object.Name)] = object.Size
	}
	slices.SortFunc(snapshots, func(a, b Snapshot) int {
		return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.getSequence(), b.getSequence()), a.Time.Compare(b.Time))
	})
	for _, s := range snapshots {
		c.addSnapshot(s, partSizes)
	}
	return c, nil
}

func (c *Catalog) addSnapshot(s Snapshot, partSizes map[string]int64) {
	c.highestNumber = max(c.highestNumber, s.Generation)
	generation, hasGeneration := c.FindGeneration(s.Generation)
	missingIndex := slices.IndexFunc(s.Parts, func(part StoredPart) bool { return partSizes[part.Object] != part.Size })
	switch {
	case !hasGeneration:
		c.incomplete = append(c.incomplete, s)
		c.Damage = append(c.Damage, fmt.Sprintf("snapshot=%s lacks its generation=%d", s.ID, s.Generation))
	case missingIndex >= 0:
		c.incomplete = append(c.incomplete, s)
		c.Damage = append(c.Damage, fmt.Sprintf("snapshot=%s lacks its part object=%s", s.ID, s.Parts[missingIndex].Object))
	default:
		c.Snapshots = append(c.Snapshots, s)
		if reached := c.findReach(s); reached < generation.getSequence() {
			c.Damage = slices.Compact(append(c.Damage, fmt.Sprintf("the log of generation=%d has a gap after sequence=%d", s.Generation, reached)))
		}
	}
}

// findReach returns the last sequence that s and the log after it can restore.
func (c *Catalog) findReach(s Snapshot) gtid.Sequence {
	generation, _ := c.FindGeneration(s.Generation)
	_, reached := selectContiguous(c.chunks[s.Generation], s.getSequence())
	return min(reached, generation.getSequence())
}

// readDocuments returns the valid documents in directory and the last name
// there. It describes the invalid ones in damage.
func readDocuments[Value any](ctx context.Context, r Repository, directory string, damage *[]string) (values []Value, lastName string, err error) {
	objects, err := r.Store.List(ctx, r.formatName(directory))
	for _, object := range objects {
		var value Value
		switch err := r.readDocument(ctx, object.Name, &value); {
		case errors.Is(err, ErrDamaged):
			*damage = append(*damage, err.Error())
		case err != nil:
			return nil, "", err
		default:
			values = append(values, value)
		}
		lastName = object.Name
	}
	return values, lastName, err
}

// Window is an unbroken range of targets that can be restored.
type Window struct {
	Generation    int       `json:"generation"`
	FirstGTID     gtid.GTID `json:"first_gtid"`
	LastGTID      gtid.GTID `json:"last_gtid"`
	FirstTime     time.Time `json:"first_time"`
	LastTime      time.Time `json:"last_time"`
	SnapshotCount int       `json:"snapshot_count"`
	// SnapshotSize is the size in bytes of the newest snapshot.
	SnapshotSize int64 `json:"snapshot_size"`
}

func (w Window) String() string {
	return fmt.Sprintf("gtid %s to %s, time %s to %s", w.FirstGTID, w.LastGTID, w.FirstTime.Format(time.RFC3339Nano), w.LastTime.Format(time.RFC3339Nano))
}

// ListWindows returns a window for each generation that has a snapshot, or
// several if its log has gaps. The times of a window before a gap end at its
// newest snapshot.
func (c *Catalog) ListWindows() (windows []Window) {
	for _, s := range c.Snapshots {
		generation, _ := c.FindGeneration(s.Generation)
		first, reached := s.Checkpoint.Position().GTID, c.findReach(s)
		if count := len(windows); count == 0 || windows[count-1].Generation != s.Generation || windows[count-1].LastGTID.Sequence != reached {
			windows = append(windows, Window{Generation: s.Generation, FirstGTID: first, FirstTime: s.Time})
		}
		window := &windows[len(windows)-1]
		window.SnapshotCount, window.SnapshotSize = window.SnapshotCount+1, snapshot.SumSizes(s.Files)
		window.LastGTID, window.LastTime = gtid.GTID{Epoch: generation.End.History.EpochAt(reached), Sequence: reached}, s.Time
		if reached == generation.getSequence() {
			window.LastTime = generation.CurrentAt
		}
	}
	return windows
}
