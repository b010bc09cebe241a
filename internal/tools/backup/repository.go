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
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/replication/snapshot"
)

const (
	// streamCount is how many parts of a snapshot are stored or read at once.
	streamCount = 8

	generationsDirectory = "generations"
	logDirectory         = "log"
	snapshotsDirectory   = "snapshots"
	filesDirectory       = "files"
	generationNameFormat = "%06d.json"
)

// Generation describes an unbroken stretch of archived log.
type Generation struct {
	Number int `json:"number"`
	// ShardCount is the cluster's before any split. With the forks in the log it decides which keys the shard holds.
	ShardCount int `json:"shard_count"`
	// Start is the sequence after which the log is archived, and End its end.
	Start gtid.Sequence   `json:"start"`
	End   gtid.Checkpoint `json:"end"`
	// CurrentAt is a time at which End included every committed transaction.
	CurrentAt time.Time `json:"current_at"`
	// FormatVersion is the highest that the shard has had.
	FormatVersion shard.FormatVersion `json:"format_version,omitempty"`
	// Fork, unless nil, has created the shard at Start.
	Fork *split.Fork `json:"fork,omitempty"`
	// Audit is the repository's last one while this generation was the newest.
	Audit Audit `json:"audit,omitzero"`
}

// Audit is the result of a search for damage.
type Audit struct {
	// StoreTime is a time before its listings, by the store's clock.
	StoreTime time.Time `json:"store_time"`
	// FullStoreTime is the StoreTime of the last audit that covered the whole repository.
	FullStoreTime time.Time `json:"full_store_time,omitzero"`
	// SnapshotID names the newest snapshot, all of whose parts an audit has read.
	SnapshotID string `json:"snapshot_id,omitempty"`
	// DamagedNames names the parts and chunks that were unreadable or failed their checksums. A restore reads them again.
	DamagedNames []string `json:"damaged_names,omitempty"`
}

// Snapshot describes a stored copy of a replica's storage.
type Snapshot struct {
	ID         string          `json:"id"`
	Generation int             `json:"generation"`
	Checkpoint gtid.Checkpoint `json:"checkpoint"`
	// Time is no earlier than the snapshot's last transaction.
	Time time.Time `json:"time"`
	// LastFrameTime is the time of that transaction, or zero if the donor did not know it.
	LastFrameTime time.Time       `json:"last_frame_time,omitzero"`
	Files         []snapshot.File `json:"files"`
	Parts         []StoredPart    `json:"parts"`
	// IsVerified is set if the donor has checked the files. The first release did not.
	IsVerified bool `json:"is_verified"`
	// DonorURL names the node on which Files had their modification times.
	DonorURL string `json:"donor_url,omitempty"`
	// storedAt is when this description was written, by the store's clock.
	storedAt time.Time
}

// StoredPart is a range of a snapshot's file.
type StoredPart struct {
	snapshot.Part
	// Object is the name of its contents in the shard's files directory.
	Object string `json:"object"`
	SHA256 string `json:"sha256"`
}

func (s Snapshot) getSequence() gtid.Sequence { return s.Checkpoint.Position().Sequence }

func (g Generation) getSequence() gtid.Sequence { return g.End.Position().Sequence }

// Repository is the part of an object store that holds one shard's backups.
type Repository struct {
	Store     objectstore.Store
	ClusterID string
	Shard     int
}

// ListRepositories returns the shards that store has generations or snapshots of, in order.
func ListRepositories(ctx context.Context, store objectstore.Store) ([]Repository, error) {
	var repositories []Repository
	for directory, pattern := range documentNamePatterns {
		objects, err := store.List(ctx, directory, "")
		if err != nil {
			return nil, err
		}
		for _, object := range objects {
			if parts := strings.Split(object.Name, "/"); len(parts) == 4 && pattern.MatchString(parts[3]) {
				if number, err := strconv.Atoi(parts[2]); err == nil {
					repositories = append(repositories, Repository{store, parts[1], number})
				}
			}
		}
	}
	slices.SortFunc(repositories, func(a, b Repository) int {
		return cmp.Or(cmp.Compare(a.ClusterID, b.ClusterID), cmp.Compare(a.Shard, b.Shard))
	})
	return slices.Compact(repositories), nil
}

func (r Repository) formatName(directory string, names ...string) string {
	return path.Join(directory, r.ClusterID, strconv.Itoa(r.Shard), path.Join(names...))
}

func (r Repository) formatGenerationName(number int) string {
	return r.formatName(generationsDirectory, fmt.Sprintf(generationNameFormat, number))
}

func (r Repository) formatSnapshotName(id string) string {
	return r.formatName(snapshotsDirectory, id+".json")
}

func (r Repository) formatLogName(generation int, names ...string) string {
	return r.formatName(logDirectory, fmt.Sprintf("%06d", generation), path.Join(names...))
}
