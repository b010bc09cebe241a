package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// model is the reference implementation of the state after a prefix of the log.
type model struct {
	keys     map[string]string
	elements map[string]string
	// expired holds the keys that read as ExpiredValue.
	expired     map[string]bool
	isRecord    map[string]bool
	isTimed     map[string]bool
	horizon     gtid.Sequence
	timeHorizon writeset.KeyTime
	checkpoint  gtid.Checkpoint
}

func newModel() *model {
	return &model{keys: map[string]string{}, elements: map[string]string{}, expired: map[string]bool{}, isRecord: map[string]bool{}, isTimed: map[string]bool{}}
}

// replayModel returns the model after the frames of log that end at or before sequence.
func replayModel(log []frame.Frame, sequence gtid.Sequence) *model {
	state := newModel()
	for _, next := range log {
		if next.Position().Sequence <= sequence {
			state.applyFrame(next)
		}
	}
	return state
}

func (m *model) applyFrame(next frame.Frame) {
	m.checkpoint = next.Extend(m.checkpoint)
	if next.Kind() != frame.KindTransactions {
		return
	}
	for writes := writeset.NewIterator(next.Payload()); writes.Next(); {
		key, value := string(writes.Key), string(writes.Value)
		switch writes.Kind {
		case writeset.Put, writeset.PutRecord:
			m.keys[key], m.isRecord[key] = value, writes.Kind == writeset.PutRecord
			delete(m.expired, key)
		case writeset.Delete:
			delete(m.keys, key)
			delete(m.expired, key)
		case writeset.ExpireRecord, writeset.ExpireTimedRecord:
			m.expireKey(key)
		case writeset.AdvanceHorizon:
			horizon, _ := writes.Horizon()
			m.horizon = max(m.horizon, horizon)
			for key, value := range m.keys {
				if m.isRecord[key] && writeset.DecodeRecordSequence([]byte(value)) <= m.horizon {
					m.expireKey(key)
				}
			}
		case writeset.PutTimedRecord:
			m.keys[key], m.isRecord[key], m.isTimed[key] = value, false, true
		case writeset.AdvanceTimeHorizon:
			horizon, _ := writes.TimeHorizon()
			m.advanceTimeHorizon(horizon)
		case writeset.PutElement:
			m.elements[key] = value
		case writeset.DeleteElement:
			delete(m.elements, key)
		case writeset.DeleteElementRange:
			maps.DeleteFunc(m.elements, func(element, _ string) bool { return key <= element && element < value })
		case writeset.EndTransaction:
		}
	}
}

func (m *model) advanceTimeHorizon(horizon writeset.KeyTime) {
	m.timeHorizon = max(m.timeHorizon, horizon)
	for key := range m.isTimed {
		if keyTime, _ := writeset.ParseKeyTime([]byte(key)); keyTime < m.timeHorizon {
			delete(m.keys, key)
			delete(m.expired, key)
			delete(m.isTimed, key)
		}
	}
}

func (m *model) expireKey(key string) {
	delete(m.keys, key)
	m.expired[key] = true
}

func (m *model) computeChecksum(hasher keyHasher) Checksum {
	sum := hashSum{High: uint64(m.horizon), Low: uint64(m.timeHorizon)}
	for key, value := range m.keys {
		if sum.addKey([]byte(key), []byte(value)); m.isRecord[key] && m.horizon > 0 || m.isTimed[key] {
			sum.add(hashSum{Low: hasher.hashKey([]byte(key))})
		}
	}
	for key := range m.expired {
		fingerprint := sha256.Sum256([]byte(key))
		sum.add(hashPair(fingerprint[:8], nil, 'f', 0))
		sum.add(hashSum{Low: hasher.hashKey([]byte(key))})
	}
	for key, value := range m.elements {
		sum.addElement([]byte(key), []byte(value))
	}
	return sum.getChecksum()
}

// workload generates a log of random writes over a small key space.
type workload struct {
	random   *rand.Rand
	keyCount int
	// hasExpiry adds the writes of format version 2.
	hasExpiry bool
	// isFixture repeats the logs of the first fixtures, whose records may replace values.
	isFixture bool
	// timed, unless nil, generates the writes of format version 3 instead.
	timed    *timedWorkload
	log      []frame.Frame
	position gtid.Position
}

func newWorkload(seed uint64, keyCount int) *workload {
	return &workload{random: rand.New(rand.NewPCG(seed, 0)), keyCount: keyCount}
}

// formatKey returns the key with the given index. Key 0 is empty.
func formatKey(index int) []byte {
	if index == 0 {
		return []byte{}
	}
	return fmt.Appendf(nil, "key:%04d", index)
}

// listKeys returns the keys that the workload may have written, and some others.
func (w *workload) listKeys() (keys [][]byte) {
	for index := range w.keyCount + 10 {
		keys = append(keys, formatKey(index))
	}
	for keyTime := writeset.KeyTime(0); w.timed != nil && keyTime < w.timed.now+10; keyTime++ {
		keys = append(keys, formatTimedKey(keyTime))
	}
	return keys
}

func (w *workload) generateValue() []byte {
	size := w.random.IntN(20)
	if w.random.IntN(10) == 0 {
		size = w.random.IntN(1 << w.random.IntN(14))
	}
	return []byte(strings.Repeat(fmt.Sprintf("%08x", w.random.Uint32()), size/8+1)[:size])
}

// formatRecord returns a record value that the horizon expires at sequence.
func formatRecord(sequence gtid.Sequence, terms []byte) []byte {
	return append(binary.AppendUvarint([]byte{2, 0, 1}, uint64(sequence)), terms...)
}

func (w *workload) addWrite(builder *writeset.Builder) {
	write, sequence := w.generateWrite(), w.position.Sequence+gtid.Sequence(builder.Count())+1
	if !w.isFixture && w.timed == nil && (write.Kind == writeset.PutRecord || write.Kind == writeset.Delete) {
		builder.Delete(write.Key) // Only an absent key becomes a record.
	}
	switch {
	case w.timed != nil && write.Kind < writeset.PutElement:
		w.timed.addWrite(builder, sequence)
	case w.hasExpiry && write.Kind == writeset.PutRecord:
		builder.PutRecord(write.Key, formatRecord(sequence, write.Value))
	case w.hasExpiry && write.Kind == writeset.Delete && w.random.IntN(2) == 0:
		builder.ExpireRecord(write.Key)
	case w.hasExpiry && w.random.IntN(300) == 0:
		builder.AdvanceHorizon(sequence - 1 - min(sequence-1, gtid.Sequence(w.random.IntN(600))))
	default:
		builder.Add(write)
	}
}

func (w *workload) generateWrite() writeset.Write {
	kinds := []writeset.Kind{
		writeset.Put, writeset.Put, writeset.Put, writeset.PutRecord, writeset.PutRecord, writeset.Delete,
		writeset.PutElement, writeset.PutElement, writeset.DeleteElement,
	}
	index := w.random.IntN(w.keyCount)
	if w.random.IntN(40) == 0 {
		end := max(index+w.random.IntN(40)-5, 0)
		return writeset.Write{Kind: writeset.DeleteElementRange, Key: formatKey(index), Value: formatKey(end)}
	}
	return writeset.Write{Kind: kinds[w.random.IntN(len(kinds))], Key: formatKey(index), Value: w.generateValue()}
}

// generateFrame appends a random frame to the log and returns it.
func (w *workload) generateFrame() frame.Frame {
	if w.position.Epoch == 0 || w.random.IntN(50) == 0 {
		return w.appendFrame(frame.Header{Kind: frame.KindEpochStart, Epoch: w.position.Epoch + 1, Count: 1}, []byte("primary"))
	}
	var builder writeset.Builder
	for range 1 + w.random.IntN(20) {
		for range w.random.IntN(5) {
			w.addWrite(&builder)
		}
		builder.EndTransaction()
	}
	return w.appendTransactions(&builder)
}

func (w *workload) appendTransactions(builder *writeset.Builder) frame.Frame {
	header := frame.Header{Kind: frame.KindTransactions, Epoch: max(w.position.Epoch, 1), Count: builder.Count()}
	return w.appendFrame(header, builder.Bytes())
}

func (w *workload) appendFrame(header frame.Header, payload []byte) frame.Frame {
	next := frame.Build(w.position, header, payload)
	w.log, w.position = append(w.log, next), next.Position()
	return next
}

// mismatchError reports a wrong answer, as opposed to a failed read.
type mismatchError struct{ string }

func (e mismatchError) Error() string { return e.string }

func newMismatchError(format string, args ...any) error {
	return mismatchError{fmt.Sprintf(format, args...)}
}

// listValues returns what Get finds for each key.
func (m *model) listValues() map[string]string {
	values := maps.Clone(m.keys)
	for key := range m.expired {
		values[key] = writeset.ExpiredValue
	}
	return values
}

func (w *workload) compareResident(engine *Engine, expected *model) (err error) {
	keys, values := w.listKeys(), expected.listValues()
	engine.GetResident(keys, func(index int, actual []byte, found bool) {
		if value, exists := values[string(keys[index])]; found != exists || string(actual) != value {
			err = newMismatchError("GetResident(%q) = %.40q, %t; expected %.40q, %t", keys[index], actual, found, value, exists)
		}
	})
	return err
}

// compareReader checks every method of reader against expected.
func (w *workload) compareReader(reader Reader, expected *model) error {
	values := expected.listValues()
	for _, key := range w.listKeys() {
		if err := comparePoint("Get", reader.Get, key, values); err != nil {
			return err
		}
	}
	for index := range w.keyCount + 10 {
		if err := comparePoint("GetElement", reader.GetElement, formatKey(index), expected.elements); err != nil {
			return err
		}
	}
	if err := compareScan(reader, 1+w.random.IntN(50), expected.keys); err != nil {
		return err
	}
	for _, reverse := range []bool{false, true} {
		if err := compareRange(reader, nil, nil, reverse, w.keyCount, expected.elements); err != nil {
			return err
		}
		for range 8 {
			lower, upper := formatKey(w.random.IntN(w.keyCount)), formatKey(w.random.IntN(w.keyCount))
			if err := compareRange(reader, lower, upper, reverse, 1+w.random.IntN(60), expected.elements); err != nil {
				return err
			}
		}
	}
	return nil
}

func comparePoint(name string, get func(key, buffer []byte) ([]byte, bool, error), key []byte, expected map[string]string) error {
	actual, found, err := get(key, []byte("prefix"))
	if value, exists := expected[string(key)]; err == nil && (found != exists || string(actual) != "prefix"+value) {
		return newMismatchError("%s(%q) = %.40q, %t; expected %.40q, %t", name, key, actual, found, "prefix"+value, exists)
	}
	return err
}

func compareScan(reader Reader, count int, expected map[string]string) (err error) {
	actual, visitCount := map[string]string{}, 0
	for cursor := uint64(0); ; {
		cursor, err = reader.ScanKeys(cursor, count, func(key, value []byte) {
			actual[string(key)] = string(value)
			visitCount++
		})
		if err != nil {
			return err
		}
		if cursor == 0 {
			break
		}
	}
	if visitCount != len(expected) || !maps.Equal(actual, expected) {
		return newMismatchError("ScanKeys made %d visits to %d keys, expected the model's %d", visitCount, len(actual), len(expected))
	}
	return nil
}

func compareRange(reader Reader, lower, upper []byte, reverse bool, limit int, elements map[string]string) error {
	var actual, expected []string
	for _, key := range slices.Sorted(maps.Keys(elements)) {
		if key >= string(lower) && (upper == nil || key < string(upper)) {
			expected = append(expected, key+"="+elements[key])
		}
	}
	if reverse {
		slices.Reverse(expected)
	}
	expected = expected[:min(limit, len(expected))]
	err := reader.IterateElements(lower, upper, reverse, func(key, value []byte) bool {
		actual = append(actual, string(key)+"="+string(value))
		return len(actual) < limit
	})
	if err == nil && !slices.Equal(actual, expected) {
		return newMismatchError("IterateElements(%q, %q, reverse=%t) = %.12q, expected %.12q", lower, upper, reverse, actual, expected)
	}
	return err
}

// compareEngine checks the position, contents and checksum of an idle engine.
func (w *workload) compareEngine(t *testing.T, engine *Engine, expected *model) error {
	t.Helper()
	if actual := engine.Applied(); actual.Hash != expected.checkpoint.Hash || !actual.History.Equal(expected.checkpoint.History) {
		return newMismatchError("Applied() = %v, expected %v", actual, expected.checkpoint)
	}
	if err := w.compareResident(engine, expected); err != nil {
		return err
	}
	if err := w.compareReader(engine, expected); err != nil {
		return err
	}
	snapshot, err := engine.NewSnapshot()
	if err != nil {
		return err
	}
	return compareAndCloseSnapshot(t, snapshot, expected)
}

func compareAndCloseSnapshot(t *testing.T, snapshot *Snapshot, expected *model) error {
	t.Helper()
	checksum := expected.computeChecksum(snapshot.view.hasher)
	actual, err := snapshot.Checksum(t.Context())
	requireNoError(t, snapshot.Close())
	if err == nil && actual != checksum {
		return newMismatchError("Checksum() = %v, expected %v", actual, checksum)
	}
	return err
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openEngine(t testing.TB, options Options) *Engine {
	t.Helper()
	engine, err := Open(options)
	requireNoError(t, err)
	return engine
}

// applyFrames applies frameCount new frames to engine and to expected.
func (w *workload) applyFrames(t *testing.T, engine *Engine, expected *model, frameCount int) {
	t.Helper()
	frames := make([]frame.Frame, frameCount)
	for index := range frames {
		frames[index] = w.generateFrame()
		expected.applyFrame(frames[index])
	}
	requireNoError(t, engine.Apply(frames))
}
