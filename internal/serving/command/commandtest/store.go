// Package commandtest runs commands on an in-memory store, for tests.
package commandtest

import (
	"bytes"
	"maps"
	"slices"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
)

// Store is a command.Transaction that gives no more than the interface promises:
// it overwrites each slice that it has returned as soon as it may, and panics
// on a write that breaks the rules for payment records.
type Store struct {
	Keys, Elements map[string][]byte
	// Next is the GTID of the next transaction.
	Next gtid.GTID
	// Writes holds the write set of the latest call.
	Writes writeset.Builder

	// UnpredictedReadCount counts the GetElement calls that Call.ListElementKeys did not announce.
	UnpredictedReadCount int
	// SkippedTombstoneCount counts the deleted elements that iterations have passed.
	SkippedTombstoneCount int

	tombstones  map[string]bool
	predicted   [][]byte
	records     map[string]bool
	borrowed    [][]byte
	interpreter *command.Interpreter
}

// NewStore returns an empty store of shard 0 whose first transaction is 1:2.
func NewStore() *Store {
	return &Store{
		Keys: map[string][]byte{}, Elements: map[string][]byte{}, records: map[string]bool{}, tombstones: map[string]bool{},
		Next: gtid.GTID{Epoch: 1, Sequence: 2}, interpreter: command.NewInterpreter(0),
	}
}

// Connection is one client of a Store.
type Connection struct {
	Store   *Store
	Version resp.Version
	session command.Session
	call    command.Call
}

// Execute runs one request and returns the encoded reply.
func (c *Connection) Execute(arguments ...string) (string, error) {
	c.call.Reset()
	c.call.Request.Reset()
	for _, argument := range arguments {
		c.call.AppendArgument([]byte(argument))
	}
	store, reply := c.Store, resp.Writer{Version: c.Version}
	store.Writes.Reset()
	if !c.session.Prepare(&c.call, &reply) {
		return string(reply.Buffer), nil
	}
	store.predicted = c.call.ListElementKeys(func(keyIndex int) []byte { return store.Keys[string(c.call.Keys()[keyIndex])] })
	var err error
	if c.call.RequiresPrimary() {
		err = store.interpreter.Execute(&c.call, store, &reply)
	} else {
		err = command.ExecuteRead(&c.call, store, &reply)
	}
	if store.Writes.Size() > 0 {
		store.Next.Sequence++
	}
	return string(reply.Buffer), err
}

func (s *Store) invalidateBorrowed() {
	for _, slice := range s.borrowed {
		for index := range slice {
			slice[index] = '!'
		}
	}
	s.borrowed = nil
}

func (s *Store) borrow(value []byte) []byte {
	value = bytes.Clone(value)
	s.borrowed = append(s.borrowed, value)
	return value
}

func (s *Store) get(space map[string][]byte, key []byte) ([]byte, bool, error) {
	value, found := space[string(key)]
	s.invalidateBorrowed()
	return s.borrow(value), found, nil
}

func (s *Store) put(space map[string][]byte, key, value []byte) {
	space[string(key)] = bytes.Clone(value)
	s.invalidateBorrowed()
}

// GTID implements command.Transaction.
func (s *Store) GTID() gtid.GTID { return s.Next }

// Get implements command.Reader.
func (s *Store) Get(key, _ []byte) ([]byte, bool, error) { return s.get(s.Keys, key) }

// GetElement implements command.Reader.
func (s *Store) GetElement(key, _ []byte) ([]byte, bool, error) {
	if !slices.ContainsFunc(s.predicted, func(predicted []byte) bool { return bytes.Equal(predicted, key) }) {
		s.UnpredictedReadCount++
	}
	return s.get(s.Elements, key)
}

// IterateElements implements command.Reader.
func (s *Store) IterateElements(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(s.Elements)), maps.Keys(s.tombstones))
	slices.Sort(keys)
	if reverse {
		slices.Reverse(keys)
	}
	defer s.invalidateBorrowed()
	for _, key := range keys {
		s.invalidateBorrowed()
		switch {
		case key < string(lower) || key >= string(upper):
		case s.tombstones[key]:
			s.SkippedTombstoneCount++
		case !visit(s.borrow([]byte(key)), s.borrow(s.Elements[key])):
			return nil
		}
	}
	return nil
}

// ScanKeys implements command.Reader. The cursor is an index into the sorted keys.
func (s *Store) ScanKeys(cursor uint64, count int, visit func(key, value []byte)) (uint64, error) {
	keys := slices.Sorted(maps.Keys(s.Keys))
	for ; cursor < uint64(len(keys)); cursor++ {
		if count--; count < 0 {
			return cursor, nil
		}
		visit(s.borrow([]byte(keys[cursor])), s.borrow(s.Keys[keys[cursor]]))
		s.invalidateBorrowed()
	}
	return 0, nil
}

// Put implements command.Transaction.
func (s *Store) Put(key, value []byte) {
	if s.records[string(key)] {
		panic("Put overwrites the record at key=" + string(key))
	}
	s.Writes.Put(key, value)
	s.put(s.Keys, key, value)
}

// PutRecord implements command.Transaction.
func (s *Store) PutRecord(key, value []byte) {
	if _, exists := s.Keys[string(key)]; exists {
		panic("PutRecord overwrites key=" + string(key))
	}
	s.records[string(key)] = true
	s.Writes.PutRecord(key, value)
	s.put(s.Keys, key, value)
}

// Delete implements command.Transaction.
func (s *Store) Delete(key []byte) {
	s.Writes.Delete(key)
	delete(s.Keys, string(key))
	delete(s.records, string(key))
	s.invalidateBorrowed()
}

// PutElement implements command.Transaction.
func (s *Store) PutElement(key, value []byte) {
	s.Writes.PutElement(key, value)
	delete(s.tombstones, string(key))
	s.put(s.Elements, key, value)
}

// DeleteElement implements command.Transaction.
func (s *Store) DeleteElement(key []byte) {
	s.Writes.DeleteElement(key)
	s.tombstones[string(key)] = true
	delete(s.Elements, string(key))
	s.invalidateBorrowed()
}

// DeleteElementRange implements command.Transaction.
func (s *Store) DeleteElementRange(start, end []byte) {
	s.Writes.DeleteElementRange(start, end)
	maps.DeleteFunc(s.Elements, func(key string, _ []byte) bool { return string(start) <= key && key < string(end) })
	s.invalidateBorrowed()
}
