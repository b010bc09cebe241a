package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/replication/snapshot"
)

// Catalog lists what a repository can restore from, oldest first. It relies on listings
// and on the result of the last audit, and reads no part, and only the chunks before a gap.
type Catalog struct {
	Generations []Generation
	// Snapshots omits those that lack a part or their generation.
	Snapshots []Snapshot
	// Damage describes each missing or unreadable piece.
	Damage []string
	// chunks holds each generation's intact chunks, by its number.
	chunks map[int][]chunk
	// highestNumber is that of any generation, unreadable ones included.
	highestNumber int
	// storeTime is when the newest generation was last written, by the store's clock.
	storeTime time.Time

	// The listed values include incomplete and damaged ones. listedParts is indexed by StoredPart.Object.
	listedSnapshots []Snapshot
	listedChunks    []chunk
	listedParts     map[string]objectstore.Object
	// damagedNames names the damaged parts and chunks, and documentDamage describes the unreadable documents.
	damagedNames, documentDamage []string
	// suspectNames holds the damagedNames of the last audit, which a restore reads again.
	suspectNames map[string]bool
	// damagedSnapshots holds the unreadable descriptions of snapshots.
	damagedSnapshots []objectstore.Object
	// framesBeforeGap is indexed by snapshot ID. Only readFramesBeforeGap sets it.
	framesBeforeGap map[string]frameSummary
}

type frameSummary struct {
	id   gtid.GTID
	time time.Time
}

// catalogScope limits a catalog to one snapshot, and to the chunks of its generation that
// start at firstSequence or later. The zero value is the whole repository.
type catalogScope struct {
	snapshotID    string
	generation    int
	firstSequence gtid.Sequence
}

// getScope returns the scope of s and the log after it.
func (c *Catalog) getScope(s Snapshot) catalogScope {
	scope := catalogScope{s.ID, s.Generation, s.getSequence() + 1}
	if chunks, _ := selectContiguous(c.chunks[s.Generation], s.getSequence()); len(chunks) > 0 {
		scope.firstSequence = chunks[0].first
	}
	return scope
}

// getLastSnapshot returns the newest snapshot even if it is incomplete, or zero.
func (c *Catalog) getLastSnapshot() Snapshot {
	if len(c.listedSnapshots) == 0 {
		return Snapshot{}
	}
	return c.listedSnapshots[len(c.listedSnapshots)-1]
}

// listPartNames returns the set of StoredPart.Object of a listed snapshot.
func (c *Catalog) listPartNames(snapshotID string) map[string]bool {
	objects := map[string]bool{}
	if index := slices.IndexFunc(c.listedSnapshots, func(s Snapshot) bool { return s.ID == snapshotID }); index >= 0 {
		for _, part := range c.listedSnapshots[index].Parts {
			objects[part.Object] = true
		}
	}
	return objects
}

// FindGeneration returns the generation with the given number.
func (c *Catalog) FindGeneration(number int) (Generation, bool) {
	index := slices.IndexFunc(c.Generations, func(g Generation) bool { return g.Number == number })
	if index < 0 {
		return Generation{}, false
	}
	return c.Generations[index], true
}

// ReadCatalog lists the whole repository, with the damage that the last audit found.
func (r Repository) ReadCatalog(ctx context.Context) (*Catalog, error) {
	c, err := r.readCatalog(ctx, catalogScope{})
	if err != nil {
		return nil, err
	}
	return c, c.readFramesBeforeGap(ctx, r)
}

// readFramesBeforeGap finds the last frame that each snapshot reaches, if its log has a gap.
func (c *Catalog) readFramesBeforeGap(ctx context.Context, r Repository) error {
	c.framesBeforeGap = map[string]frameSummary{}
	summaries := map[string]frameSummary{} // by chunk name
	for _, s := range c.Snapshots {
		generation, _ := c.FindGeneration(s.Generation)
		chunks, reached := selectContiguous(c.chunks[s.Generation], s.getSequence())
		if len(chunks) == 0 || reached >= generation.getSequence() {
			continue
		}
		last := chunks[len(chunks)-1]
		if _, isRead := summaries[last.Name]; !isRead {
			frames, err := r.readChunk(ctx, last)
			if errors.Is(err, ErrDamaged) {
				c.classifyObjects(append(c.damagedNames, last.Name))
				return c.readFramesBeforeGap(ctx, r)
			}
			if err != nil {
				return err
			}
			summaries[last.Name] = frameSummary{frames[len(frames)-1].Position().GTID, frames[len(frames)-1].Time().UTC()}
		}
		c.framesBeforeGap[s.ID] = summaries[last.Name]
	}
	return nil
}

// readCatalog goes from the objects that are written last to those written
// first, so a running backup never looks damaged.
func (r Repository) readCatalog(ctx context.Context, scope catalogScope) (*Catalog, error) {
	c := &Catalog{listedParts: map[string]objectstore.Object{}}
	if err := c.readSnapshots(ctx, r, scope); err != nil {
		return nil, err
	}
	if err := c.readGenerations(ctx, r); err != nil {
		return nil, err
	}
	var lastAudit Audit
	for _, generation := range c.Generations {
		if lastAudit = generation.Audit; scope.generation != 0 && generation.Number != scope.generation {
			continue
		}
		chunks, err := r.listChunks(ctx, generation, scope.firstSequence)
		if err != nil {
			return nil, err
		}
		c.listedChunks = append(c.listedChunks, chunks...)
	}
	objects, err := r.listPartObjects(ctx)
	for _, object := range objects {
		c.listedParts[path.Base(object.Name)] = object
	}
	c.classifyObjects(lastAudit.DamagedNames)
	return c, err
}

func (c *Catalog) readSnapshots(ctx context.Context, r Repository, scope catalogScope) error {
	objects, err := r.listSnapshotObjects(ctx)
	if err != nil {
		return err
	}
	objects = slices.DeleteFunc(objects, func(object objectstore.Object) bool {
		return scope.snapshotID != "" && object.Name != r.formatSnapshotName(scope.snapshotID)
	})
	err = readDocuments(ctx, r, objects, &c.documentDamage, func(s Snapshot, storedAt time.Time) {
		s.storedAt = storedAt
		c.listedSnapshots, c.highestNumber = append(c.listedSnapshots, s), max(c.highestNumber, s.Generation)
	})
	c.damagedSnapshots = slices.DeleteFunc(objects, func(object objectstore.Object) bool {
		return slices.ContainsFunc(c.listedSnapshots, func(s Snapshot) bool { return r.formatSnapshotName(s.ID) == object.Name })
	})
	slices.SortFunc(c.listedSnapshots, compareSnapshots)
	return err
}

func compareSnapshots(a, b Snapshot) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.getSequence(), b.getSequence()), a.Time.Compare(b.Time))
}

func (c *Catalog) readGenerations(ctx context.Context, r Repository) error {
	objects, err := r.listGenerationObjects(ctx)
	if err != nil {
		return err
	}
	for _, object := range objects {
		var number int
		if _, err := fmt.Sscanf(path.Base(object.Name), generationNameFormat, &number); err == nil {
			c.highestNumber = max(c.highestNumber, number)
		}
	}
	return readDocuments(ctx, r, objects, &c.documentDamage, func(generation Generation, storedAt time.Time) {
		c.Generations, c.storeTime = append(c.Generations, generation), storedAt
	})
}

// addChunk records a chunk that was stored after the listing.
func (c *Catalog) addChunk(added chunk) {
	c.listedChunks = append(c.listedChunks, added)
	slices.SortFunc(c.listedChunks, func(a, b chunk) int { return cmp.Compare(a.Name, b.Name) })
	c.classifyObjects(slices.DeleteFunc(c.damagedNames, func(name string) bool { return name == added.Name }))
}

// classifyObjects derives what can be restored from the listed objects without those in damagedNames.
func (c *Catalog) classifyObjects(damagedNames []string) {
	c.damagedNames, c.Snapshots, c.Damage, c.chunks = damagedNames, nil, slices.Clone(c.documentDamage), map[int][]chunk{}
	for _, generation := range c.Generations {
		for _, stored := range c.listRecordedChunks(generation) {
			if slices.Contains(damagedNames, stored.Name) {
				c.Damage = append(c.Damage, fmt.Sprintf("log object=%s is damaged", stored.Name))
			} else {
				c.chunks[stored.generation] = append(c.chunks[stored.generation], stored)
			}
		}
	}
	for _, s := range c.listedSnapshots {
		generation, hasGeneration := c.FindGeneration(s.Generation)
		missingIndex := slices.IndexFunc(s.Parts, func(part StoredPart) bool { return !c.hasPart(part) })
		switch {
		case !hasGeneration:
			c.Damage = append(c.Damage, fmt.Sprintf("snapshot=%s lacks its generation=%d", s.ID, s.Generation))
		case missingIndex >= 0:
			c.Damage = append(c.Damage, fmt.Sprintf("snapshot=%s lacks its part object=%s", s.ID, s.Parts[missingIndex].Object))
		default:
			c.Snapshots = append(c.Snapshots, s)
			if reached := c.findReach(s); reached < generation.getSequence() {
				c.Damage = slices.Compact(append(c.Damage, fmt.Sprintf("the log of generation=%d has a gap after sequence=%d", s.Generation, reached)))
			}
		}
	}
}

// listRecordedChunks returns the chunks of generation's history, damaged ones included.
func (c *Catalog) listRecordedChunks(generation Generation) []chunk {
	chunks := slices.DeleteFunc(slices.Clone(c.listedChunks), func(stored chunk) bool { return stored.generation != generation.Number })
	return selectRecorded(chunks, generation.getSequence())
}

// hasPart reports whether part's object is listed with its size, and is not known to be damaged.
func (c *Catalog) hasPart(part StoredPart) bool {
	object := c.listedParts[part.Object]
	return object.Size == part.Size && !slices.Contains(c.damagedNames, object.Name)
}

// findReach returns the last sequence that s and the log after it can restore.
func (c *Catalog) findReach(s Snapshot) gtid.Sequence {
	generation, _ := c.FindGeneration(s.Generation)
	_, reached := selectContiguous(c.chunks[s.Generation], s.getSequence())
	return min(reached, generation.getSequence())
}

// readDocuments calls add with each valid one of objects. It describes the invalid ones in damage.
func readDocuments[Value any](ctx context.Context, r Repository, objects []objectstore.Object, damage *[]string, add func(value Value, storedAt time.Time)) error {
	for _, object := range objects {
		var value Value
		switch err := r.readDocument(ctx, object.Name, &value); {
		case errors.Is(err, ErrDamaged):
			*damage = append(*damage, err.Error())
		case err != nil:
			return err
		default:
			add(value, object.ModifiedAt)
		}
	}
	return nil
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
	// firstFrameTime is the time of FirstGTID, or zero if that is unknown.
	firstFrameTime time.Time
}

func (w Window) String() string {
	return fmt.Sprintf("gtid %s to %s, time %s to %s", w.FirstGTID, w.LastGTID, w.FirstTime.Format(time.RFC3339Nano), w.LastTime.Format(time.RFC3339Nano))
}

// getEarliestTarget returns the first time whose cut includes the whole snapshot. The hybrid clock of its frames may lead the donor's.
func (s Snapshot) getEarliestTarget() time.Time {
	if lead := s.LastFrameTime.Sub(s.Time); lead > 0 && lead <= shardclock.MaxHybridLead {
		return s.LastFrameTime
	}
	return s.Time
}

// ListWindows returns a window for each generation that has a snapshot, or
// several if its log has gaps. A window before a gap ends at its last frame.
func (c *Catalog) ListWindows() (windows []Window) {
	for _, s := range c.Snapshots {
		generation, _ := c.FindGeneration(s.Generation)
		first, reached := s.Checkpoint.Position().GTID, c.findReach(s)
		if count := len(windows); count == 0 || windows[count-1].Generation != s.Generation || windows[count-1].LastGTID.Sequence != reached {
			windows = append(windows, Window{Generation: s.Generation, FirstGTID: first, FirstTime: s.getEarliestTarget(), firstFrameTime: s.LastFrameTime})
		}
		window := &windows[len(windows)-1]
		window.SnapshotCount, window.SnapshotSize = window.SnapshotCount+1, snapshot.SumSizes(s.Files)
		// The snapshot's own time is no bound: its donor may have been behind.
		window.LastGTID, window.LastTime = first, s.LastFrameTime
		if last, found := c.framesBeforeGap[s.ID]; found {
			window.LastGTID, window.LastTime = last.id, last.time
		}
		if reached == generation.getSequence() {
			window.LastGTID, window.LastTime = generation.End.Position().GTID, generation.CurrentAt
			// A replica is current as of its last heartbeat, which can precede its export.
			if window.LastTime.Before(window.FirstTime) && !window.firstFrameTime.IsZero() && !window.LastTime.Before(window.firstFrameTime) {
				window.FirstTime = window.LastTime
			}
		}
	}
	return windows
}
