// Package backup copies a shard's snapshots and committed log to an object
// store, and restores a data directory from them to a GTID or a time.
//
// A generation is an unbroken stretch of a shard's log with the snapshots taken
// during it. A new one starts when no replica can continue the archived log.
// SHARD stands for "CLUSTER_ID/SHARD_NUMBER":
//
//	generations/SHARD/GENERATION.json     Generation: how far the log is archived
//	log/SHARD/GENERATION/FIRST-LAST.zst   frames, concatenated and compressed
//	snapshots/SHARD/SESSION.json          Snapshot: a checkpoint and its files
//	files/SHARD/SESSION-INDEX             a part of a file, shared between snapshots
//
// Each JSON object is written after the objects that it refers to.
package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/snapshot"
)

const (
	formatVersion = 1
	// streamCount is how many parts of a snapshot are stored or read at once.
	streamCount = 8
	// maxDocumentSize bounds the JSON objects that are read.
	maxDocumentSize = 256 << 20

	generationsDirectory = "generations"
	logDirectory         = "log"
	snapshotsDirectory   = "snapshots"
	filesDirectory       = "files"
	chunkNameFormat      = "%020d-%020d.zst"
)

// Generation describes an unbroken stretch of archived log.
type Generation struct {
	Number int `json:"number"`
	// ShardCount is the cluster's. It decides which keys the shard holds.
	ShardCount int `json:"shard_count"`
	// Start is the sequence after which the log is archived, and End its end.
	Start gtid.Sequence   `json:"start"`
	End   gtid.Checkpoint `json:"end"`
	// CurrentAt is a time at which End included every committed transaction.
	CurrentAt time.Time `json:"current_at"`
}

// Snapshot describes a stored copy of a replica's storage.
type Snapshot struct {
	ID         string          `json:"id"`
	Generation int             `json:"generation"`
	Checkpoint gtid.Checkpoint `json:"checkpoint"`
	// Time is no earlier than the snapshot's last transaction.
	Time  time.Time       `json:"time"`
	Files []snapshot.File `json:"files"`
	Parts []StoredPart    `json:"parts"`
}

// StoredPart is a range of a snapshot's file.
type StoredPart struct {
	snapshot.Part
	// Object is the name of its contents in the shard's files directory.
	Object string `json:"object"`
	SHA256 string `json:"sha256"`
}

func (s Snapshot) getSequence() gtid.Sequence { return s.Checkpoint.Position().Sequence }

// Catalog lists what a repository holds, oldest first.
type Catalog struct {
	Generations []Generation
	Snapshots   []Snapshot
}

// FindGeneration returns the generation with the given number.
func (c Catalog) FindGeneration(number int) (Generation, bool) {
	index := slices.IndexFunc(c.Generations, func(g Generation) bool { return g.Number == number })
	if index < 0 {
		return Generation{}, false
	}
	return c.Generations[index], true
}

// Repository is the part of an object store that holds one shard's backups.
type Repository struct {
	Store     objectstore.Store
	ClusterID string
	Shard     int
}

// ListRepositories returns the shards that store has backups of, in order.
func ListRepositories(ctx context.Context, store objectstore.Store) ([]Repository, error) {
	objects, err := store.List(ctx, generationsDirectory)
	var repositories []Repository
	for _, object := range objects {
		if parts := strings.Split(object.Name, "/"); len(parts) == 4 {
			if shard, err := strconv.Atoi(parts[2]); err == nil {
				repositories = append(repositories, Repository{store, parts[1], shard})
			}
		}
	}
	slices.SortFunc(repositories, func(a, b Repository) int {
		return cmp.Or(cmp.Compare(a.ClusterID, b.ClusterID), cmp.Compare(a.Shard, b.Shard))
	})
	return slices.Compact(repositories), err
}

// ReadCatalog returns the repository's generations and snapshots.
func (r Repository) ReadCatalog(ctx context.Context) (catalog Catalog, err error) {
	// Reading snapshots first ensures that the log of each is in its generation.
	if catalog.Snapshots, err = readDocuments[Snapshot](ctx, r, snapshotsDirectory); err != nil {
		return Catalog{}, err
	}
	slices.SortFunc(catalog.Snapshots, func(a, b Snapshot) int {
		return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.getSequence(), b.getSequence()), a.Time.Compare(b.Time))
	})
	catalog.Generations, err = readDocuments[Generation](ctx, r, generationsDirectory)
	return catalog, err
}

func (r Repository) formatName(directory string, names ...string) string {
	return path.Join(directory, r.ClusterID, strconv.Itoa(r.Shard), path.Join(names...))
}

func (r Repository) formatGenerationName(number int) string {
	return r.formatName(generationsDirectory, fmt.Sprintf("%06d.json", number))
}

func (r Repository) formatSnapshotName(id string) string {
	return r.formatName(snapshotsDirectory, id+".json")
}

func (r Repository) formatLogName(generation int, names ...string) string {
	return r.formatName(logDirectory, fmt.Sprintf("%06d", generation), path.Join(names...))
}

// chunk is a stored run of frames. Chunks overlap if an archiver died after
// storing one and before recording it in its generation.
type chunk struct {
	name        string
	first, last gtid.Sequence
}

// listChunks returns a generation's chunks in order of their first sequence.
func (r Repository) listChunks(ctx context.Context, generation int) (chunks []chunk, err error) {
	objects, err := r.Store.List(ctx, r.formatLogName(generation))
	for _, object := range objects {
		found := chunk{name: object.Name}
		if _, err := fmt.Sscanf(path.Base(object.Name), chunkNameFormat, &found.first, &found.last); err == nil {
			chunks = append(chunks, found)
		}
	}
	return chunks, err
}

// document is the envelope of every JSON object.
type document[Value any] struct {
	Version int   `json:"version"`
	Value   Value `json:"value"`
}

func (r Repository) writeDocument(ctx context.Context, name string, value any) error {
	encoded, err := json.Marshal(document[any]{formatVersion, value})
	if err != nil {
		return err
	}
	return r.Store.Put(ctx, name, int64(len(encoded)), bytes.NewReader(encoded))
}

func readDocuments[Value any](ctx context.Context, r Repository, directory string) (values []Value, err error) {
	objects, err := r.Store.List(ctx, r.formatName(directory))
	if err != nil {
		return nil, err
	}
	for _, object := range objects {
		var decoded document[Value]
		err := r.readObject(ctx, object.Name, func(contents io.Reader) error {
			return json.NewDecoder(io.LimitReader(contents, maxDocumentSize)).Decode(&decoded)
		})
		if err != nil {
			return nil, err
		}
		if decoded.Version != formatVersion {
			return nil, fmt.Errorf("object=%s has unsupported format version=%d, expected %d", object.Name, decoded.Version, formatVersion)
		}
		values = append(values, decoded.Value)
	}
	return values, nil
}

func (r Repository) readObject(ctx context.Context, name string, read func(io.Reader) error) error {
	contents, err := r.Store.Get(ctx, name)
	if err == nil {
		defer contents.Close()
		err = read(contents)
	}
	if err != nil {
		return fmt.Errorf("read backup object=%s: %w", name, err)
	}
	return nil
}
