package executortest

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// UnreadableKey is a key for which Engine.Get fails.
const UnreadableKey = "{a}unreadable"

// Engine is an in-memory executor.Engine. It starts no goroutine, so it works
// under testing/synctest. The zero Engine is empty.
type Engine struct {
	// ReadDelay is the duration of each Get.
	ReadDelay      time.Duration
	ReadAheadCount atomic.Int64
	assembler      writeset.Assembler
	current        atomic.Pointer[state]
}

// state is immutable, and a storage.Reader.
type state struct {
	keys, elements map[string]string
	checkpoint     gtid.Checkpoint
}

func (e *Engine) getState() *state {
	if current := e.current.Load(); current != nil {
		return current
	}
	return &state{keys: map[string]string{}, elements: map[string]string{}}
}

// Apply applies the payload of a frame that ends at last.
func (e *Engine) Apply(last gtid.GTID, payload []byte) {
	payload, err := e.assembler.Expand(payload)
	if err != nil {
		panic(err)
	}
	previous := e.getState()
	next := &state{maps.Clone(previous.keys), maps.Clone(previous.elements), gtid.Checkpoint{History: previous.checkpoint.History.Extend(last)}}
	for writes := writeset.NewIterator(payload); writes.Next(); {
		key, value := string(writes.Key), string(writes.Value)
		switch writes.Kind {
		case writeset.Put, writeset.PutRecord, writeset.PutTimedRecord:
			next.keys[key] = value
		case writeset.ExpireRecord:
			next.keys[key] = writeset.ExpiredValue
		case writeset.Delete:
			delete(next.keys, key)
		case writeset.PutElement:
			next.elements[key] = value
		case writeset.DeleteElement:
			delete(next.elements, key)
		case writeset.DeleteElementRange:
			maps.DeleteFunc(next.elements, func(element, _ string) bool { return key <= element && element < value })
		}
	}
	e.current.Store(next)
}

// Applied implements executor.Engine.
func (e *Engine) Applied() gtid.Checkpoint { return e.getState().checkpoint }

// AppliedSequence implements executor.Engine.
func (e *Engine) AppliedSequence() gtid.Sequence { return e.Applied().Position().Sequence }

// Horizon implements executor.Engine. Tests of expiry use real storage.
func (e *Engine) Horizon() gtid.Sequence { return 0 }

// TimeHorizon implements executor.Engine.
func (e *Engine) TimeHorizon() writeset.KeyTime { return 0 }

// View implements executor.Engine.
func (e *Engine) View(read func(storage.Reader) error) error { return read(e.getState()) }

// GetResident implements executor.Engine. With a ReadDelay, no key is resident.
func (e *Engine) GetResident(keys [][]byte, visit func(index int, value []byte, found bool)) {
	for index, key := range keys {
		if value, found, err := e.getState().Get(key, nil); err == nil && e.ReadDelay == 0 {
			visit(index, value, found)
		}
	}
}

// ReadAhead implements executor.Engine. It only counts its calls.
func (e *Engine) ReadAhead([]byte) { e.ReadAheadCount.Add(1) }

// Get implements storage.Reader.
func (e *Engine) Get(key, buffer []byte) ([]byte, bool, error) {
	time.Sleep(e.ReadDelay)
	return e.getState().Get(key, buffer)
}

// GetElement implements storage.Reader.
func (e *Engine) GetElement(key, buffer []byte) ([]byte, bool, error) {
	return e.getState().GetElement(key, buffer)
}

// IterateElements implements storage.Reader.
func (e *Engine) IterateElements(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	return e.getState().IterateElements(lower, upper, reverse, visit)
}

// ScanKeys implements storage.Reader.
func (e *Engine) ScanKeys(cursor uint64, count int, visit func(key, value []byte)) (uint64, error) {
	return e.getState().ScanKeys(cursor, count, visit)
}

func (s *state) Get(key, buffer []byte) ([]byte, bool, error) {
	if string(key) == UnreadableKey {
		return buffer, false, errors.New("injected read error")
	}
	value, found := s.keys[string(key)]
	return append(buffer, value...), found, nil
}

func (s *state) GetElement(key, buffer []byte) ([]byte, bool, error) {
	value, found := s.elements[string(key)]
	return append(buffer, value...), found, nil
}

func (s *state) IterateElements(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	keys := slices.Sorted(maps.Keys(s.elements))
	if reverse {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		if key >= string(lower) && (upper == nil || key < string(upper)) && !visit([]byte(key), []byte(s.elements[key])) {
			break
		}
	}
	return nil
}

// ScanKeys visits every key in one call.
func (s *state) ScanKeys(_ uint64, _ int, visit func(key, value []byte)) (uint64, error) {
	for _, key := range slices.Sorted(maps.Keys(s.keys)) {
		visit([]byte(key), []byte(s.keys[key]))
	}
	return 0, nil
}
