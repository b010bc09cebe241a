// Package commandtest runs commands on an in-memory store, for tests.
package commandtest

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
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
	// Version is the active format version.
	Version shard.FormatVersion
	// Now is the time, which only a test advances.
	Now shardclock.Interval
	// TimeHorizon is that of Horizons. It removes no record.
	TimeHorizon writeset.KeyTime
	// IsPrecomputing treats every call as a large one.
	IsPrecomputing bool
	// Writes holds the write set of the latest call.
	Writes writeset.Builder

	// ReadSize counts the bytes that the latest ExecuteCall has read with Get and GetElement.
	ReadSize int

	// UnpredictedReadCount counts the GetElement calls that Call.ListElementKeys did not announce.
	UnpredictedReadCount int
	// VisitedCount counts the elements that iterations have visited.
	VisitedCount int
	// SkippedTombstoneCount counts the deleted elements that iterations have passed.
	SkippedTombstoneCount int

	// undo restores what the latest call has changed, when run in reverse.
	undo        []func()
	tombstones  map[string]bool
	predicted   [][]byte
	records     map[string]bool
	borrowed    [][]byte
	interpreter *command.Interpreter
	shard       int
}

// NewStore returns an empty store of shard 0 whose first transaction is 1:2.
func NewStore() *Store {
	store := &Store{
		Keys: map[string][]byte{}, Elements: map[string][]byte{}, records: map[string]bool{}, tombstones: map[string]bool{},
		Version: shard.MaxFormatVersion, Next: gtid.GTID{Epoch: 1, Sequence: 2}, interpreter: command.NewInterpreter(command.Settings{}),
	}
	store.SetTime(time.UnixMilli(1_800_000_000_000))
	return store
}

// Configure replaces the interpreter, as a restart with other settings does.
func (s *Store) Configure(settings command.Settings) {
	s.shard = settings.Shard
	s.interpreter = command.NewInterpreter(settings)
}

// Clone returns a copy of the data, which needs a call of Configure.
func (s *Store) Clone() *Store {
	return &Store{
		Keys: maps.Clone(s.Keys), Elements: maps.Clone(s.Elements), records: maps.Clone(s.records), tombstones: maps.Clone(s.tombstones),
		Version: s.Version, Next: s.Next, Now: s.Now,
	}
}

// GetInterpreter returns the one that has executed the latest write.
func (s *Store) GetInterpreter() *command.Interpreter { return s.interpreter }

// ExecuteCall runs a call that no client sends.
func (s *Store) ExecuteCall(call *command.Call) error {
	s.Writes.Reset()
	s.undo, s.ReadSize = nil, 0
	if !call.IsWrite() {
		return command.ExecuteRead(call, s.shard, s, new(resp.Writer))
	}
	defer s.finishFrame()
	return s.interpreter.Execute(call, nil, s, new(resp.Writer))
}

func (s *Store) finishFrame() {
	if s.interpreter.GetUnflushedSize() > 0 {
		s.interpreter.FlushOutbox(s)
	}
	if s.Writes.Size() > 0 {
		s.Next.Sequence++
	}
}

// Connection is one client of a Store.
type Connection struct {
	Store           *Store
	Version         resp.Version
	HasPaymentsRole bool
	Account         string
	session         command.Session
	call            command.Call
}

// InTransaction reports whether the connection is between MULTI and EXEC.
func (c *Connection) InTransaction() bool { return c.session.InTransaction() }

// Execute runs one request and returns the encoded reply.
func (c *Connection) Execute(arguments ...string) (string, error) {
	c.call.Reset()
	c.call.Request.Reset()
	for _, argument := range arguments {
		c.call.AppendArgument([]byte(argument))
	}
	store, reply := c.Store, resp.Writer{Version: c.Version}
	store.Writes.Reset()
	store.undo = nil
	if !c.session.Prepare(&c.call, &reply) {
		return string(reply.Buffer), nil
	}
	if c.call.SetAccount(c.Account); c.HasPaymentsRole {
		if err := c.session.RestrictToPayments(&c.call, store.FormatVersion); err != nil {
			reply.WriteError(err.Error())
			return string(reply.Buffer), nil
		}
	}
	store.predicted = c.call.ListElementKeys(func(keyIndex int) []byte { return store.Keys[string(c.call.Keys()[keyIndex])] })
	var err error
	switch {
	case store.IsPrecomputing:
		err = store.executePrecomputed(&c.call, &reply)
	case c.call.RequiresPrimary():
		err = store.interpreter.Execute(&c.call, nil, store, &reply)
	default:
		err = command.ExecuteRead(&c.call, store.shard, store, &reply)
	}
	store.finishFrame()
	return string(reply.Buffer), err
}

func (s *Store) executePrecomputed(call *command.Call, reply *resp.Writer) error {
	precomputation := command.NewPrecomputation(call)
	if precomputation != nil {
		if err := precomputation.Run(s, reply.Version); err != nil {
			return err
		}
		s.Rollback()
	}
	err := s.interpreter.Execute(call, precomputation, s, reply)
	if !precomputation.HasUsedWrites() {
		return err
	}
	for writes := writeset.NewIterator(precomputation.Writes()); writes.Next(); {
		s.applyWrite(writes.Write)
	}
	return err
}

func (s *Store) applyWrite(write writeset.Write) {
	switch write.Kind {
	case writeset.Put:
		s.Put(write.Key, write.Value)
	case writeset.Delete:
		s.Delete(write.Key)
	case writeset.ExpireRecord:
		s.ExpireRecord(write.Key)
	case writeset.PutElement:
		s.PutElement(write.Key, write.Value)
	case writeset.DeleteElement:
		s.DeleteElement(write.Key)
	case writeset.DeleteElementRange:
		s.DeleteElementRange(write.Key, write.Value)
	default:
		panic("a write of kind=" + write.Kind.String() + " was precomputed")
	}
}

// Pending implements command.Transaction.
func (s *Store) Pending() []byte { return s.Writes.Pending() }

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
	s.ReadSize += len(value)
	s.invalidateBorrowed()
	return s.borrow(value), found, nil
}

func (s *Store) put(space map[string][]byte, key, value []byte) {
	saveEntry(s, space, string(key))
	space[string(key)] = bytes.Clone(value)
	s.invalidateBorrowed()
}

// GTID implements command.Transaction.
func (s *Store) GTID() gtid.GTID { return s.Next }

// StateEnd implements command.Transaction.
func (s *Store) StateEnd() gtid.Sequence { return s.Next.Sequence - 1 }

// Clock implements command.Transaction.
func (s *Store) Clock() shardclock.Interval { return s.Now }

// SetTime makes every clock show now.
func (s *Store) SetTime(now time.Time) { s.Now = shardclock.Interval{Earliest: now, Latest: now} }

// Horizons implements command.Transaction. Nothing expires.
func (s *Store) Horizons() writeset.Horizons { return writeset.Horizons{Time: s.TimeHorizon} }

// FormatVersion implements command.Transaction.
func (s *Store) FormatVersion() shard.FormatVersion { return s.Version }

func saveEntry[V any](s *Store, space map[string]V, key string) {
	previous, found := space[key]
	s.undo = append(s.undo, func() {
		if space[key] = previous; !found {
			delete(space, key)
		}
	})
}

// Rollback implements command.Transaction.
func (s *Store) Rollback() {
	for _, restore := range slices.Backward(s.undo) {
		restore()
	}
	s.undo = nil
	s.Writes.Reset()
}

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
		default:
			if s.VisitedCount++; !visit(s.borrow([]byte(key)), s.borrow(s.Elements[key])) {
				return nil
			}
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
	saveEntry(s, s.records, string(key))
	s.records[string(key)] = true
	s.Writes.PutRecord(key, value)
	s.put(s.Keys, key, value)
}

// ExpireRecord implements command.Transaction.
func (s *Store) ExpireRecord(key []byte) {
	s.Writes.ExpireRecord(key)
	s.put(s.Keys, key, []byte(writeset.ExpiredValue))
}

// PutTimedRecord implements command.Transaction.
func (s *Store) PutTimedRecord(key, value []byte) { s.PutRecord(key, value) }

// ExpireTimedRecord implements command.Transaction.
func (s *Store) ExpireTimedRecord(key []byte) { s.ExpireRecord(key) }

// Delete implements command.Transaction.
func (s *Store) Delete(key []byte) {
	if string(s.Keys[string(key)]) == writeset.ExpiredValue {
		panic("Delete removes the digest of key=" + string(key))
	}
	s.Writes.Delete(key)
	saveEntry(s, s.Keys, string(key))
	saveEntry(s, s.records, string(key))
	delete(s.Keys, string(key))
	delete(s.records, string(key))
	s.invalidateBorrowed()
}

// PutElement implements command.Transaction.
func (s *Store) PutElement(key, value []byte) {
	s.Writes.PutElement(key, value)
	saveEntry(s, s.tombstones, string(key))
	delete(s.tombstones, string(key))
	s.put(s.Elements, key, value)
}

// DeleteElement implements command.Transaction.
func (s *Store) DeleteElement(key []byte) {
	s.Writes.DeleteElement(key)
	saveEntry(s, s.tombstones, string(key))
	s.tombstones[string(key)] = true
	saveEntry(s, s.Elements, string(key))
	delete(s.Elements, string(key))
	s.invalidateBorrowed()
}

// DeleteElementRange implements command.Transaction.
func (s *Store) DeleteElementRange(start, end []byte) {
	s.Writes.DeleteElementRange(start, end)
	for key := range s.Elements {
		if string(start) <= key && key < string(end) {
			saveEntry(s, s.Elements, key)
			delete(s.Elements, key)
		}
	}
	s.invalidateBorrowed()
}

// ExecuteRead runs one read on reader, and returns the encoded reply or error.
func ExecuteRead(reader command.Reader, arguments ...string) string {
	var (
		call  command.Call
		reply resp.Writer
	)
	for _, argument := range arguments {
		call.AppendArgument([]byte(argument))
	}
	if new(command.Session).Prepare(&call, &reply) {
		if err := command.ExecuteRead(&call, 0, reader, &reply); err != nil {
			reply.WriteError(err.Error())
		}
	}
	return string(reply.Buffer)
}
