package executor

import (
	"bufio"
	"bytes"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/executor/executortest"
)

// The times of keys, clocks and horizons are modelTimeCount steps, so that they often coincide.
const (
	modelTimeCount = 8
	modelTimeStep  = 5 * time.Minute
)

func getModelTime(step int) time.Time {
	return time.UnixMilli(1_800_000_000_000).Add(time.Duration(step) * modelTimeStep)
}

// modelKey is a payment key. It ends in a UUIDv7 unless timeStep is 0.
type modelKey struct{ timeStep, index int }

var modelKeys = func() (keys []modelKey) {
	for index := range 2 * modelTimeCount {
		keys = append(keys, modelKey{index % modelTimeCount, index})
	}
	return keys
}()

func (k modelKey) String() string {
	if timeMs := getModelTime(k.timeStep).UnixMilli(); k.timeStep > 0 {
		return fmt.Sprintf("{a}p:%08x-%04x-7000-8000-%012x", timeMs>>16, timeMs&0xffff, k.index)
	}
	return fmt.Sprint("{a}p:", k.index)
}

// formatAccount names the account whose balance counts the payment's executions.
func (k modelKey) formatAccount() string { return fmt.Sprint("{a}to:", k.index) }

// modelEntry remembers every payment for ever, unlike the product.
type modelEntry struct {
	isPaid, isTimed, isDigest, isString bool
	// A payment that was refused because its key held a string, or was in the future, never pays.
	wasOccupied, wasInFuture bool
}

// ledgerModel states docs/commands.md. It shares no code with the product, and reads nothing from it.
type ledgerModel struct {
	entries     map[modelKey]modelEntry
	horizonStep int
}

func (m ledgerModel) isBeforeHorizon(key modelKey) bool {
	return key.timeStep > 0 && key.timeStep < m.horizonStep
}

func (m ledgerModel) isStored(key modelKey) bool {
	entry := m.entries[key]
	return (entry.isPaid || entry.wasInFuture) && (!entry.isTimed || !m.isBeforeHorizon(key))
}

// modelShard steps an executor on real storage. It is its own Replicator.
type modelShard struct {
	Replicator
	fs             vfs.FS
	directoryCount int
	directory      string
	engine         *storage.Engine
	pipeline       *pipeline
	progress       shard.Progress
	log            []frame.Frame
	// history holds the model as of each frame of log.
	history []ledgerModel
	model   ledgerModel

	requiresTimedKeys bool
	clockStep         int
	backupDirectory   string
	// delayed holds attempts whose keys were prefetched some steps ago.
	delayed []func(*rapid.T)
}

func startModelShard(t *rapid.T) *modelShard {
	s := &modelShard{fs: vfs.NewMem(), directory: "/0", model: ledgerModel{entries: map[modelKey]modelEntry{}}}
	s.progress.FormatVersion = shard.MinFormatVersion
	s.openEngine(t)
	t.Cleanup(func() { requireNoError(t, s.engine.Close()) })
	s.startPrimary(t, 0)
	accounts := "MSET {a}from 1000"
	for _, key := range modelKeys {
		accounts += " " + key.formatAccount() + " 0"
	}
	s.expectReply(t, s.prefetch(t, accounts), "OK")
	s.progress.Commit = s.progress.Last
	return s
}

func TestNoPaymentExecutesTwice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := startModelShard(t)
		for range 2 {
			t.Repeat(map[string]func(*rapid.T){
				"pay": s.sendPayments, "delay": s.delayPayment, "deliver": s.deliverPayment, "delete": s.deleteKey, "set": s.setKey,
				"time horizon": s.advanceTimeHorizon, "sequence horizon": s.advanceSequenceHorizon,
				"apply": s.applySomeFrames, "failover": s.failOver, "restart": s.restartEngine, "backup or restore": s.backUpOrRestore,
			})
		}
		for _, key := range modelKeys {
			s.expectPayment(t, key, s.prefetchPayment(t, key))
			s.expectReply(t, s.prefetch(t, "INCRBY "+key.formatAccount()+" 0"), map[bool]string{false: "0", true: "1"}[s.model.entries[key].isPaid])
		}
	})
}

func requireNoError(t *rapid.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func drawKey(t *rapid.T) modelKey { return rapid.SampledFrom(modelKeys).Draw(t, "key") }

func drawTimeStep(t *rapid.T) int { return rapid.IntRange(0, modelTimeCount).Draw(t, "time_step") }

func (s *modelShard) sendPayments(t *rapid.T) {
	for range 3 {
		key := drawKey(t)
		s.expectPayment(t, key, s.prefetchPayment(t, key))
	}
}

func (s *modelShard) delayPayment(t *rapid.T) {
	key := drawKey(t)
	group := s.prefetchPayment(t, key)
	s.delayed = append(s.delayed, func(t *rapid.T) { s.expectPayment(t, key, group) })
}

func (s *modelShard) deliverPayment(t *rapid.T) {
	if len(s.delayed) > 0 {
		s.delayed[0](t)
		s.delayed = s.delayed[1:]
	}
}

func (s *modelShard) prefetchPayment(t *rapid.T, key modelKey) *Group {
	return s.prefetch(t, fmt.Sprintf("TRANSFER %s {a}from %s 1", key, key.formatAccount()))
}

func (s *modelShard) expectPayment(t *rapid.T, key modelKey, group *Group) {
	expected := "[ok"
	switch entry := s.model.entries[key]; {
	case entry.isString && !s.model.isBeforeHorizon(key):
		entry.wasOccupied, expected = true, "-WRONGTYPE"
		s.model.entries[key] = entry
	case s.model.isStored(key) && !entry.isDigest && entry.wasInFuture:
		expected = "-ERR the UUIDv7"
	case s.model.isStored(key) && !entry.isDigest:
		expected = "[duplicate"
	case entry.isPaid || entry.wasInFuture || s.model.isBeforeHorizon(key):
		expected = "-EXPIRED"
	case s.requiresTimedKeys && key.timeStep == 0:
		expected = "-ERR payment_key"
	case entry.wasOccupied:
		expected = "-WRONGTYPE"
	case s.requiresTimedKeys && key.timeStep > s.clockStep+2:
		s.model.entries[key], expected = modelEntry{wasInFuture: true}, "-ERR the UUIDv7"
	default:
		s.model.entries[key] = modelEntry{isPaid: true, isTimed: s.requiresTimedKeys}
	}
	s.expectReply(t, group, expected)
}

func (s *modelShard) deleteKey(t *rapid.T) {
	key, expected := drawKey(t), "1"
	entry := s.model.entries[key]
	switch {
	case entry.isString:
		entry.isString = false
	case s.model.isStored(key) && !entry.isDigest:
		entry.isDigest = true
	default:
		expected = "0"
	}
	s.model.entries[key] = entry
	s.expectReply(t, s.prefetch(t, "DEL "+key.String()), expected)
}

func (s *modelShard) setKey(t *rapid.T) {
	key, expected := drawKey(t), "-IMMUTABLE"
	if entry := s.model.entries[key]; !s.model.isStored(key) {
		if entry.isDigest {
			t.Skip("a deleted payment's key may stay immutable until storage has dropped its digest")
		}
		entry.isString, expected = true, "OK"
		s.model.entries[key] = entry
	}
	s.expectReply(t, s.prefetch(t, "SET "+key.String()+" text"), expected)
}

// advanceTimeHorizon stands for a primary with any clock and any retention.
func (s *modelShard) advanceTimeHorizon(t *rapid.T) {
	step := min(drawTimeStep(t), s.model.horizonStep+1)
	s.model.horizonStep = max(s.model.horizonStep, step)
	s.pipeline.AdvanceHorizons(writeset.Horizons{Time: writeset.KeyTime(getModelTime(step).UnixMilli())}, s.progress.Last)
	s.stepExecutor()
}

func (s *modelShard) advanceSequenceHorizon(*rapid.T) {
	for key, entry := range s.model.entries {
		entry.isDigest = entry.isDigest || (entry.isPaid || entry.wasInFuture) && !entry.isTimed
		s.model.entries[key] = entry
	}
	s.pipeline.AdvanceHorizons(writeset.Horizons{Sequence: s.progress.Last}, s.progress.Last)
	s.stepExecutor()
}

// Every frame holds one transaction, so a sequence is also a count of frames.
func (s *modelShard) applySomeFrames(t *rapid.T) {
	s.applyFrames(t, rapid.IntRange(int(s.engine.AppliedSequence()), len(s.log)).Draw(t, "applied_count"))
	if applied := s.engine.AppliedSequence(); s.pipeline.overlay != nil && rapid.Bool().Draw(t, "trims_overlay") {
		s.pipeline.overlay.raiseFloor(applied, applied)
	}
}

func (s *modelShard) applyFrames(t *rapid.T, count int) {
	s.progress.Commit = max(s.progress.Commit, gtid.Sequence(count))
	requireNoError(t, s.engine.Apply(s.log[s.engine.AppliedSequence():count]))
}

func (s *modelShard) failOver(t *rapid.T) {
	s.startPrimary(t, len(s.log)-rapid.IntRange(0, len(s.log)-int(s.progress.Commit)).Draw(t, "discarded_count"))
}

func (s *modelShard) restartEngine(t *rapid.T) {
	requireNoError(t, s.engine.Close())
	s.openEngine(t)
	s.failOver(t)
}

func (s *modelShard) backUpOrRestore(t *rapid.T) {
	if s.backupDirectory == "" {
		s.directoryCount++
		s.backupDirectory = fmt.Sprint("/", s.directoryCount)
		s.applyFrames(t, int(s.progress.Commit))
		_, err := s.engine.Export(s.backupDirectory)
		requireNoError(t, err)
		return
	}
	requireNoError(t, s.engine.Close())
	s.directory, s.backupDirectory, s.delayed = s.backupDirectory, "", nil
	s.openEngine(t)
	s.progress.Commit = s.engine.AppliedSequence()
	s.startPrimary(t, int(s.progress.Commit))
}

func (s *modelShard) openEngine(t *rapid.T) {
	var err error
	s.engine, err = storage.Open(storage.Options{FS: s.fs, Directory: s.directory, MemoryBudget: storage.MinMemoryBudget})
	requireNoError(t, err)
}

// startPrimary starts an epoch after frameCount frames, with its own clock and setting.
func (s *modelShard) startPrimary(t *rapid.T, frameCount int) {
	if s.log, s.history = s.log[:frameCount], s.history[:frameCount]; frameCount > 0 {
		s.model = s.history[frameCount-1]
		s.model.entries = maps.Clone(s.model.entries)
	}
	s.requiresTimedKeys, s.clockStep = !rapid.Bool().Draw(t, "accepts_any_key"), modelTimeCount-drawTimeStep(t)
	if !rapid.Bool().Draw(t, "holds_format") {
		s.progress.FormatVersion = shard.MaxFormatVersion
	}
	s.progress.LeaderEpoch, s.progress.Accepting = s.progress.LeaderEpoch+1, true
	requireNoError(t, s.Propose(s.progress.LeaderEpoch, 0, 1, nil))
	executor := New(Options{
		Engine: s.engine, Replicator: s, RequiresTimedKeys: s.requiresTimedKeys,
		ShardClock: shardclock.New(func() time.Time { return getModelTime(s.clockStep) }, time.Time{}),
	})
	executor.limits = getUnpacedLimits()
	executor.limits.holdTimeout, executor.limits.commitTimeout = time.Hour, time.Hour
	s.pipeline = newPipeline(executor)
}

func (s *modelShard) prefetch(t *rapid.T, request string) *Group {
	group := &Group{Stream: new(Stream), OnComplete: func() {}}
	group.Memory.Account = memorybudget.NewBudget(1 << 20).NewAccount()
	_, err := s.pipeline.Add(group, new(client).prepareCall(request))
	requireNoError(t, err)
	for s.pipeline.TryPrefetch(group); !group.collectDiskReads(); {
		<-s.pipeline.monitor.wake
	}
	return group
}

// executeGroup returns the reply before its commit, which a failover may still prevent.
func (s *modelShard) executeGroup(t *rapid.T, group *Group) string {
	s.pipeline.Submit(group)
	s.stepExecutor()
	reply, err := executortest.ReadReply(bufio.NewReader(bytes.NewReader(group.Replies.Buffer)))
	requireNoError(t, err)
	return reply
}

func (s *modelShard) expectReply(t *rapid.T, group *Group, expectedPrefix string) {
	if reply := s.executeGroup(t, group); !strings.HasPrefix(reply, expectedPrefix) {
		t.Fatalf("request=%q: reply=%q, expected %q", group.requests[0].call.Arguments, reply, expectedPrefix)
	}
}

func (s *modelShard) stepExecutor() {
	for s.pipeline.Observe(s.progress); s.pipeline.step(); {
	}
}

func (s *modelShard) Propose(epoch gtid.Epoch, _ gtid.Sequence, count int, payload []byte) error {
	var previous gtid.Position
	if len(s.log) > 0 {
		previous = s.log[len(s.log)-1].Position()
	}
	s.log = append(s.log, frame.Build(previous, frame.Header{Kind: frame.KindTransactions, Epoch: epoch, Count: count}, payload))
	s.history = append(s.history, ledgerModel{maps.Clone(s.model.entries), s.model.horizonStep})
	s.progress.Last = gtid.Sequence(len(s.log))
	return nil
}

func (s *modelShard) RequestConfirmation(gtid.Epoch) (uint64, error) { return 0, nil }

func (s *modelShard) ReadPayloads(after, last gtid.Sequence, _ int) (payloads [][]byte, err error) {
	for _, logged := range s.log[after:last] {
		payloads = append(payloads, logged.Payload())
	}
	return payloads, nil
}
