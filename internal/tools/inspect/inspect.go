// Package inspect reads the transactions in a node's data directory: its log,
// its final discards (F6) and its errant transactions (T4). It takes no lock
// and changes nothing, so the node may be running.
package inspect

import (
	"errors"
	"fmt"
	"io/fs"

	"example.com/cascade/internal/disk/audit"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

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
	log, err := audit.OpenLog(layout, layout.LogPath())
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

// Visit calls visit with each transaction of source that matches filter, in
// order. The transaction is valid only until visit returns.
func (d *Directory) Visit(source Source, filter Filter, visit func(Transaction) error) error {
	var assembler writeset.Assembler
	visitFrame := func(f frame.Frame) error { return visitTransactions(&assembler, f, source, filter, visit) }
	switch source {
	case SourceLog:
		after := max(filter.First, 1) - 1
		return audit.VisitLog(d.log, after, filter.getLast(), func(f frame.Frame) error {
			if err := d.addEarlierParts(&assembler, f, after); err != nil {
				return err
			}
			return visitFrame(f)
		})
	case SourceDiscarded:
		return wal.ReadFinalDiscards(d.layout.FS, d.layout.DiscardPath(), visitFrame)
	case SourceErrant:
		return audit.VisitErrant(d.layout, audit.NewHistory(d.log, nil), visitFrame)
	case SourceUndecided:
		return wal.ReadUndecidedDiscards(d.layout.FS, d.layout.DiscardPath(), visitFrame)
	}
	return fmt.Errorf("unknown source=%q, expected one of %v", source, Sources)
}

// addEarlierParts gives assembler the retained parts of f's staged writes, if they start by sequence after.
func (d *Directory) addEarlierParts(assembler *writeset.Assembler, f frame.Frame, after gtid.Sequence) error {
	first := writeset.DecodeFirst(f.Payload())
	if f.Kind() != frame.KindTransactions || first.Kind != writeset.ApplyStaged || first.StagedSequence() > after {
		return nil
	}
	*assembler = writeset.Assembler{}
	return audit.VisitLog(d.log, max(first.StagedSequence(), 1)-1, f.Previous().Sequence, func(earlier frame.Frame) error {
		part := writeset.DecodeFirst(earlier.Payload())
		if earlier.Kind() == frame.KindTransactions && part.Kind == writeset.Stage && earlier.FirstSequence() < f.FirstSequence() {
			assembler.AddPart(part)
		}
		return nil
	})
}
