package inspect

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// Source is where a transaction was found.
type Source string

const (
	// SourceLog is the replication log. A voter's last transactions may be uncommitted.
	SourceLog Source = "log"
	// SourceDiscarded holds transactions that a failover excluded before the node
	// applied them. Only after a forced failover can they have been acknowledged.
	SourceDiscarded Source = "discarded"
	// SourceErrant holds transactions that the node had applied, but that are
	// not in the shard's history.
	SourceErrant Source = "errant"
	// SourceUndecided holds transactions that the node has dropped, and can no longer compare
	// with the history. Each is either in the history, or was never acknowledged.
	SourceUndecided Source = "undecided"
	// SourceExcluded is the union of the discarded and errant transactions of a shard's nodes.
	SourceExcluded Source = "excluded"
)

// Sources lists the sources in a data directory.
var Sources = []Source{SourceLog, SourceDiscarded, SourceErrant, SourceUndecided}

var kindNames = map[frame.Kind]string{
	frame.KindTransactions:  "transaction",
	frame.KindEpochStart:    "epoch_start",
	frame.KindConfiguration: "configuration",
	frame.KindChecksum:      "checksum",
}

// Transaction is what one GTID names.
type Transaction struct {
	Source Source
	GTID   gtid.GTID
	// Time is the primary's clock when it built the transaction's frame.
	Time time.Time
	Kind string
	// Primary is set for the start of an epoch.
	Primary []byte
	Writes  []writeset.Write
}

// Filter selects transactions. The zero Filter selects all.
type Filter struct {
	// First and Last bound the sequence. A zero Last does not.
	First, Last gtid.Sequence
	// Key, unless empty, selects transactions that write a key containing it.
	Key []byte
}

func (f Filter) getLast() gtid.Sequence { return cmp.Or(f.Last, math.MaxUint64) }

func (f Filter) matches(transaction Transaction) bool {
	hasKey := func(write writeset.Write) bool { return bytes.Contains(write.Key, f.Key) }
	return transaction.GTID.Sequence >= f.First && transaction.GTID.Sequence <= f.getLast() &&
		(len(f.Key) == 0 || slices.ContainsFunc(transaction.Writes, hasKey))
}

// visitTransactions takes consecutive frames with the same assembler.
func visitTransactions(assembler *writeset.Assembler, f frame.Frame, source Source, filter Filter, visit func(Transaction) error) error {
	transaction := Transaction{
		Source: source, GTID: gtid.GTID{Epoch: f.Epoch(), Sequence: f.FirstSequence()}, Time: f.Time().UTC(), Kind: kindNames[f.Kind()],
	}
	if f.Kind() == frame.KindEpochStart || f.Kind() == frame.KindConfiguration {
		transaction.Primary = f.Payload()
	}
	if f.Kind() != frame.KindTransactions {
		if !filter.matches(transaction) {
			return nil
		}
		return visit(transaction)
	}
	payload, _ := assembler.Expand(f.Payload()) // Without its parts, an ApplyStaged still shows where they start.
	writes := writeset.NewIterator(payload)
	for writes.Next() {
		if writes.Kind != writeset.EndTransaction {
			transaction.Writes = append(transaction.Writes, writes.Write)
			continue
		}
		if filter.matches(transaction) {
			if err := visit(transaction); err != nil {
				return err
			}
		}
		transaction.Writes = transaction.Writes[:0]
		transaction.GTID.Sequence++
	}
	if err := writes.Err(); err != nil {
		return fmt.Errorf("decode transaction at gtid=%s: %w", transaction.GTID, err)
	}
	return nil
}
