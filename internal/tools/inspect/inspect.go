// Package inspect reads the transactions in a node's data directory: its log,
// its final discards (F6) and its errant transactions (T4). It takes no lock
// and changes nothing, so the node may be running.
package inspect

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sort"

	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

const readSize = 1 << 20

// Summary describes a data directory.
type Summary struct {
	ClusterID string             `json:"cluster_id"`
	Shard     int                `json:"shard"`
	NodeID    string             `json:"node_id"`
	State     shard.DurableState `json:"state"`
	History   gtid.Set           `json:"gtid_set"`
	// Base is the sequence after which the log holds transactions.
	Base    gtid.Sequence `json:"base_sequence"`
	LogSize int64         `json:"log_size"`
	// Damaged is set if the log ends at a synced frame that fails validation.
	Damaged bool `json:"damaged"`
	// ErrantLogs lists the logs that were kept when the node was found errant.
	ErrantLogs []string `json:"errant_logs,omitempty"`
}

// Directory is a data directory as it was at Open.
type Directory struct {
	Summary Summary
	layout  datadir.Layout
	log     *wal.Log
}

// Open reads a data directory, or an entry of its quarantine.
func Open(layout datadir.Layout) (*Directory, error) {
	log, err := openLog(layout, layout.LogPath())
	if err != nil {
		return nil, err
	}
	identity, identityErr := layout.ReadIdentity()
	state, stateErr := layout.ReadState()
	errantLogs, errantErr := layout.ListErrantLogs()
	for _, err := range []error{identityErr, stateErr, errantErr} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return &Directory{layout: layout, log: log, Summary: Summary{
		ClusterID: identity.ClusterID, Shard: identity.Shard, NodeID: identity.NodeID, State: state,
		History: log.History(), Base: log.Base(), LogSize: log.Size(), Damaged: log.Damaged(), ErrantLogs: errantLogs,
	}}, nil
}

func openLog(layout datadir.Layout, path string) (*wal.Log, error) {
	return wal.OpenReadOnly(wal.Options{FS: layout.FS, Directory: path, VerifyAfter: math.MaxUint64})
}

// Visit calls visit with each transaction of source that matches filter, in
// order. The transaction is valid only until visit returns.
func (d *Directory) Visit(source Source, filter Filter, visit func(Transaction) error) error {
	visitFrame := func(f frame.Frame) error { return visitTransactions(f, source, filter, visit) }
	switch source {
	case SourceLog:
		return visitLog(d.log, max(filter.First, 1)-1, filter.getLast(), visitFrame)
	case SourceDiscarded:
		return wal.ReadFinalDiscards(d.layout.FS, d.layout.DiscardPath(), visitFrame)
	case SourceErrant:
		for _, path := range d.Summary.ErrantLogs {
			if err := d.visitErrantLog(path, visitFrame); err != nil {
				return fmt.Errorf("read errant log in directory=%s: %w", path, err)
			}
		}
		return nil
	}
	return fmt.Errorf("unknown source=%q, expected one of %v", source, Sources)
}

// visitLog visits the retained frames that have a sequence in (after, last].
func visitLog(log *wal.Log, after, last gtid.Sequence, visit func(frame.Frame) error) error {
	cursor, err := log.NewCursorNear(max(after, log.Base()))
	if err != nil {
		return err
	}
	defer cursor.Close()
	for cursor.Position().Sequence < min(last, log.Last().Sequence) {
		frames, err := cursor.Next(math.MaxUint64, readSize)
		if err != nil {
			return err
		}
		for _, f := range frames {
			if err := visit(f); err != nil {
				return err
			}
		}
	}
	return nil
}

// visitErrantLog visits the frames of a kept log from the first that provably
// differs from the node's current log. If both logs have the same GTIDs and the
// current one no longer has the hashes, only the last frame is known to differ.
func (d *Directory) visitErrantLog(path string, visit func(frame.Frame) error) error {
	errant, err := openLog(d.layout, path)
	if err != nil || errant.Base() == errant.Last().Sequence {
		return err
	}
	base, last := errant.Base(), errant.Last().Sequence
	// The hash chain makes every frame after an errant one errant too.
	sharedCount := sort.Search(int(last-base-1), func(index int) bool {
		isErrant, searchErr := d.isErrant(errant, base+gtid.Sequence(index)+1)
		err = errors.Join(err, searchErr)
		return isErrant
	})
	if err != nil {
		return err
	}
	return visitLog(errant, base+gtid.Sequence(sharedCount), last, visit)
}

// isErrant reports whether the current log contradicts the last frame of errant
// that ends at or before sequence.
func (d *Directory) isErrant(errant *wal.Log, sequence gtid.Sequence) (bool, error) {
	cursor, err := errant.NewCursorNear(sequence)
	if err != nil {
		return false, err
	}
	defer cursor.Close()
	isContained, err := d.log.Contains(cursor.Position())
	if errors.Is(err, wal.ErrPurged) {
		return false, nil
	}
	return !isContained, err
}
