// Package executortest provides a node whose replication and storage advance
// only when a test says so.
package executortest

import (
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
)

// NodeID is the ID of the node under test.
const NodeID = "self"

// Observer is the part of executor.Executor that a node reports to.
type Observer interface {
	Observe(shard.Progress)
	ObserveApplied()
}

// Node is an executor.Replicator with an Engine. Set Observer before use.
type Node struct {
	Engine   Engine
	Observer Observer

	mutex    sync.Mutex
	progress shard.Progress
	// unapplied holds the frames after the engine's applied sequence, and applied the others.
	applied, unapplied []logFrame
	lastRound          uint64
	frameCount         int
	behavior           Behavior
	fork               split.Fork
}

// Behavior selects how a Node answers the executor.
type Behavior struct {
	// IsAutomatic commits, confirms and applies everything at once.
	IsAutomatic bool
	// Err, if not nil, is returned by every method of the Replicator.
	Err error
}

type logFrame struct {
	last    gtid.GTID
	payload []byte
}

// SetBehavior replaces the node's behavior.
func (n *Node) SetBehavior(behavior Behavior) {
	n.Update(func(*shard.Progress) { n.behavior = behavior })
}

// Update changes the node's progress and reports it.
func (n *Node) Update(change func(*shard.Progress)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change(&n.progress)
	n.report()
}

func (n *Node) report() {
	if n.behavior.IsAutomatic {
		n.progress.Commit, n.progress.ConfirmedRound = n.progress.Last, n.lastRound
	}
	if n.progress.Ownership != nil && n.progress.Commit >= n.fork.Last.Sequence {
		n.progress.CommittedOwnership = n.progress.Ownership
	}
	n.Observer.Observe(n.progress)
	if n.behavior.IsAutomatic {
		n.applyFrames(len(n.unapplied))
	}
}

// Promote publishes the node as the primary of epoch, which commits its whole log.
func (n *Node) Promote(epoch gtid.Epoch) {
	n.Update(func(progress *shard.Progress) {
		n.startEpoch(epoch, NodeID)
		progress.LeaderEpoch, progress.Accepting = epoch, true
	})
}

// StartLeading is Promote, except that nothing more is known to be committed.
func (n *Node) StartLeading(epoch gtid.Epoch) {
	n.Update(func(progress *shard.Progress) {
		commit := progress.Commit
		n.startEpoch(epoch, NodeID)
		progress.LeaderEpoch, progress.Accepting, progress.Commit = epoch, true, commit
	})
}

// Follow makes the node a current replica of primary, whose history holds the node's whole log.
func (n *Node) Follow(epoch gtid.Epoch, primary string) {
	n.Update(func(*shard.Progress) { n.startEpoch(epoch, primary) })
}

func (n *Node) startEpoch(epoch gtid.Epoch, primary string) {
	last := n.progress.Last + 1
	n.unapplied = append(n.unapplied, logFrame{last: gtid.GTID{Epoch: epoch, Sequence: last}})
	n.progress = shard.Progress{
		FormatVersion: shard.MaxFormatVersion,
		Primary:       primary, PrimaryEpoch: epoch, Last: last, LastEpoch: epoch, Commit: last, Readable: true, CurrentAt: time.Now()}
}

// Depose fences the node before any successor is published.
func (n *Node) Depose() {
	n.Update(func(progress *shard.Progress) {
		progress.LeaderEpoch, progress.Accepting, progress.PrimaryLost = 0, false, true
	})
}

// Commit commits the whole log.
func (n *Node) Commit() {
	n.Update(func(progress *shard.Progress) { progress.Commit = progress.Last })
}

// Confirm confirms every round requested so far.
func (n *Node) Confirm() {
	n.Update(func(progress *shard.Progress) { progress.ConfirmedRound = n.lastRound })
}

// Apply applies every committed frame.
func (n *Node) Apply() { n.ApplySome(1 << 30) }

// ApplySome applies up to count committed frames.
func (n *Node) ApplySome(count int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.applyFrames(count)
}

func (n *Node) applyFrames(count int) {
	for ; count > 0 && len(n.unapplied) > 0 && n.unapplied[0].last.Sequence <= n.progress.Commit; count-- {
		n.Engine.Apply(n.unapplied[0].last, n.unapplied[0].payload)
		n.applied = append(n.applied, n.unapplied[0])
		n.unapplied = slices.Delete(n.unapplied, 0, 1)
	}
	n.Observer.ObserveApplied()
}

// GetFrameCount returns the number of frames that the executor has proposed.
func (n *Node) GetFrameCount() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.frameCount
}

// Propose implements executor.Replicator.
func (n *Node) Propose(epoch gtid.Epoch, first gtid.Sequence, count int, payload []byte) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := n.checkEpoch(epoch); err != nil {
		return err
	}
	if first != n.progress.Last+1 || len(payload) > frame.MaxPayloadSize {
		panic("executortest: the proposed frame does not follow the log, or is too large")
	}
	n.progress.Last += gtid.Sequence(count)
	n.unapplied = append(n.unapplied, logFrame{gtid.GTID{Epoch: epoch, Sequence: n.progress.Last}, slices.Clone(payload)})
	n.frameCount++
	n.report()
	return nil
}

// ProposeChecksum implements executor.Replicator.
func (n *Node) ProposeChecksum(epoch gtid.Epoch, first gtid.Sequence) error {
	return n.Propose(epoch, first, 1, nil)
}

// RequestFork asks for the frame with which the shard source gives the slot of key to child.
func (n *Node) RequestFork(source, child int, key string) {
	slot := hashslot.Compute([]byte(key))
	n.Update(func(progress *shard.Progress) {
		n.fork, progress.NeedsFork = split.Fork{Split: split.Split{Source: source, Child: child, Slots: hashslot.Ranges{{First: slot, Last: slot}}}}, true
	})
}

// ProposeFork implements executor.Replicator.
func (n *Node) ProposeFork(epoch gtid.Epoch, first gtid.Sequence, refusal error) error {
	if refusal != nil {
		return refusal
	}
	n.Update(func(progress *shard.Progress) {
		n.fork.Last = gtid.GTID{Epoch: epoch, Sequence: first}
		progress.NeedsFork, progress.Ownership = false, split.NewOwnership(n.fork.Source, 1, []split.Fork{n.fork})
	})
	return n.Propose(epoch, first, 1, nil)
}

// ProposeControlFrame implements executor.Replicator.
func (n *Node) ProposeControlFrame(epoch gtid.Epoch, first gtid.Sequence) error {
	n.Update(func(progress *shard.Progress) { progress.NeedsControlFrame = false })
	return n.Propose(epoch, first, 1, nil)
}

// RequestConfirmation implements executor.Replicator.
func (n *Node) RequestConfirmation(epoch gtid.Epoch) (uint64, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := n.checkEpoch(epoch); err != nil {
		return 0, err
	}
	n.lastRound++
	n.report()
	return n.lastRound, nil
}

// ReadPayloads implements executor.Replicator.
func (n *Node) ReadPayloads(after, last gtid.Sequence, maxSize int) (payloads [][]byte, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, logged := range slices.Concat(n.applied, n.unapplied) {
		if logged.last.Sequence > after && logged.last.Sequence <= last {
			payloads, maxSize = append(payloads, logged.payload), maxSize-len(logged.payload)
		}
	}
	if maxSize < 0 {
		return nil, errors.New("the frames exceed max_size")
	}
	return payloads, nil
}

// DiscardFrames removes the last count frames, as a successor that lacks them would.
func (n *Node) DiscardFrames(count int) {
	n.Update(func(progress *shard.Progress) {
		n.unapplied = n.unapplied[:len(n.unapplied)-count]
		frames := slices.Concat(n.applied, n.unapplied)
		progress.Last = frames[len(frames)-1].last.Sequence
	})
}

func (n *Node) checkEpoch(epoch gtid.Epoch) error {
	if n.behavior.Err == nil && (epoch != n.progress.LeaderEpoch || !n.progress.Accepting) {
		return shard.ErrNotPrimary
	}
	return n.behavior.Err
}
