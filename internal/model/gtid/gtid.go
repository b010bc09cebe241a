// Package gtid defines global transaction identifiers, the sets that describe
// a shard's history, and the tokens that clients use to read their own writes.
package gtid

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// ErrSyntax marks text that is not a valid GTID, GTID set or token.
var ErrSyntax = errors.New("invalid syntax")

// Sequence numbers transactions densely over a shard's whole history, from 1.
type Sequence uint64

// GTID identifies one transaction. The zero GTID precedes all transactions.
type GTID struct {
	Epoch    Epoch    `json:"epoch"`
	Sequence Sequence `json:"sequence"`
}

// Parse reads a GTID in the form "epoch:sequence".
func Parse(text string) (GTID, error) {
	epochText, sequenceText, _ := strings.Cut(text, ":")
	epoch, epochErr := strconv.ParseUint(epochText, 10, 64)
	sequence, sequenceErr := strconv.ParseUint(sequenceText, 10, 64)
	if epochErr != nil || sequenceErr != nil {
		return GTID{}, fmt.Errorf("parse gtid=%.64q: %w: expected epoch:sequence", text, ErrSyntax)
	}
	return GTID{Epoch(epoch), Sequence(sequence)}, nil
}

// Compare orders logs by their last GTID: epoch first, then sequence.
func (g GTID) Compare(other GTID) int {
	return cmp.Or(cmp.Compare(g.Epoch, other.Epoch), cmp.Compare(g.Sequence, other.Sequence))
}

// Append appends "epoch:sequence" to buffer.
func (g GTID) Append(buffer []byte) []byte {
	buffer = strconv.AppendUint(buffer, uint64(g.Epoch), 10)
	return strconv.AppendUint(append(buffer, ':'), uint64(g.Sequence), 10)
}

func (g GTID) String() string { return string(g.Append(nil)) }

// Position is the end of a frame: its last GTID and its chain hash. Two logs
// that share a Position are identical up to it. The zero Position is the end
// of an empty log.
type Position struct {
	GTID
	Hash uint64 `json:"hash,string"`
}

func (p Position) String() string { return fmt.Sprintf("%s#%016x", p.GTID, p.Hash) }

// Checkpoint describes a log up to the end of a frame, without its contents.
type Checkpoint struct {
	History Set    `json:"gtid_set"`
	Hash    uint64 `json:"hash,string"`
	// Configuration is the payload of the log's last configuration frame, if any (A3).
	Configuration string `json:"configuration,omitempty"`
}

// Position returns the end of the checkpoint's last frame.
func (c Checkpoint) Position() Position { return Position{c.History.Last(), c.Hash} }

// Max returns the later of two GTIDs.
func Max(a, b GTID) GTID {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}
