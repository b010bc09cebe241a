package simulator

import (
	"github.com/tidwall/btree"

	diskstorage "example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// database is the contents of storage after some frame. It never changes, and is a storage.Reader.
type database struct {
	keys     *btree.Map[string, storedValue]
	elements *btree.Map[string, string]
	horizons writeset.Horizons
}

// storedValue is a value and the kind of write that has stored it, which decides how it expires.
type storedValue struct {
	kind  writeset.Kind
	value string
}

func newDatabase() *database {
	return &database{keys: btree.NewMap[string, storedValue](4), elements: btree.NewMap[string, string](4)}
}

// findDatabase returns the contents of every storage that ends at position. A chain hash identifies them,
// so they follow each checkpoint through crashes, snapshots and copied disks.
func (s *simulation) findDatabase(position gtid.Position) *database {
	found := s.clusterShard.databases[position]
	if found == nil {
		found = s.findDatabase(s.checker.previous[position])
		if f := s.clusterShard.frames[position].Frame; f != nil && f.Kind() == frame.KindTransactions {
			found = found.applyPayload(f.Payload())
		}
		s.clusterShard.databases[position] = found
	}
	return found
}

func (d *database) applyPayload(payload []byte) *database {
	next := &database{d.keys.Copy(), d.elements.Copy(), d.horizons}
	writes := writeset.NewIterator(payload)
	for writes.Next() {
		next.applyWrite(writes.Write)
	}
	if err := writes.Err(); err != nil {
		panic(err)
	}
	return next
}

func (d *database) applyWrite(write writeset.Write) {
	key, value := string(write.Key), string(write.Value)
	switch write.Kind {
	case writeset.EndTransaction:
	case writeset.Put, writeset.PutRecord, writeset.PutTimedRecord:
		d.keys.Set(key, storedValue{write.Kind, value})
	case writeset.ExpireRecord:
		d.keys.Set(key, storedValue{writeset.Put, writeset.ExpiredValue})
	case writeset.ExpireTimedRecord:
		d.keys.Set(key, storedValue{writeset.PutTimedRecord, writeset.ExpiredValue})
	case writeset.Delete:
		d.keys.Delete(key)
	case writeset.PutElement:
		d.elements.Set(key, value)
	case writeset.DeleteElement:
		d.elements.Delete(key)
	case writeset.DeleteElementRange:
		var deletedKeys []string
		_ = d.IterateElements(write.Key, write.Value, false, func(key, _ []byte) bool {
			deletedKeys = append(deletedKeys, string(key))
			return true
		})
		for _, deleted := range deletedKeys {
			d.elements.Delete(deleted)
		}
	case writeset.AdvanceHorizon, writeset.AdvanceTimeHorizon:
		if err := d.horizons.Advance(&write); err != nil {
			panic(err)
		}
	default:
		panic("the simulator's storage cannot apply a write of kind=" + write.Kind.String())
	}
}

// Get implements storage.Reader.
func (d *database) Get(key, buffer []byte) ([]byte, bool, error) {
	stored, isFound := d.keys.Get(string(key))
	if keyTime, _ := writeset.ParseKeyTime(key); stored.kind == writeset.PutTimedRecord && keyTime < d.horizons.Time {
		return buffer, false, nil
	}
	if stored.kind == writeset.PutRecord && writeset.DecodeRecordSequence([]byte(stored.value)) <= d.horizons.Sequence {
		stored.value = writeset.ExpiredValue
	}
	return append(buffer, stored.value...), isFound, nil
}

// GetElement implements storage.Reader.
func (d *database) GetElement(key, buffer []byte) ([]byte, bool, error) {
	value, isFound := d.elements.Get(string(key))
	return append(buffer, value...), isFound, nil
}

// IterateElements implements storage.Reader.
func (d *database) IterateElements(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	isBelowUpper := func(key string) bool { return upper == nil || key < string(upper) }
	visitDescending := func(key, value string) bool {
		return !isBelowUpper(key) || key >= string(lower) && visit([]byte(key), []byte(value))
	}
	switch {
	case !reverse:
		d.elements.Ascend(string(lower), func(key, value string) bool { return isBelowUpper(key) && visit([]byte(key), []byte(value)) })
	case upper == nil:
		d.elements.Reverse(visitDescending)
	default:
		d.elements.Descend(string(upper), visitDescending)
	}
	return nil
}

// ScanKeys implements storage.Reader. It visits every key in one call.
func (d *database) ScanKeys(_ uint64, _ int, visit func(key, value []byte)) (uint64, error) {
	for _, key := range d.keys.Keys() {
		if value, isFound, _ := d.Get([]byte(key), nil); isFound && string(value) != writeset.ExpiredValue {
			visit([]byte(key), value)
		}
	}
	return 0, nil
}

// engine is the executor.Engine of a process: the database at the checkpoint that it has applied.
type engine struct {
	*database
	checkpoint gtid.Checkpoint
}

// Applied implements executor.Engine.
func (e *engine) Applied() gtid.Checkpoint { return e.checkpoint }

// AppliedSequence implements executor.Engine.
func (e *engine) AppliedSequence() gtid.Sequence { return e.checkpoint.Position().Sequence }

// Horizon implements executor.Engine.
func (e *engine) Horizon() gtid.Sequence { return e.horizons.Sequence }

// TimeHorizon implements executor.Engine.
func (e *engine) TimeHorizon() writeset.KeyTime { return e.horizons.Time }

// View implements executor.Engine.
func (e *engine) View(read func(diskstorage.Reader) error) error { return read(e.database) }

// GetResident implements executor.Engine. Every key is in memory.
func (e *engine) GetResident(keys [][]byte, visit func(index int, value []byte, found bool)) {
	for index, key := range keys {
		value, isFound, _ := e.Get(key, nil)
		visit(index, value, isFound)
	}
}

// ReadAhead implements executor.Engine.
func (*engine) ReadAhead([]byte) {}
