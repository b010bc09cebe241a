package simulator

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// syncMarker is the magic number that follows each fsync in a segment file.
var syncMarker = []byte("CSCDSYNC")

// diskImage is a block-level copy of a running node's disk.
type diskImage struct {
	root    *inode
	state   shard.DurableState
	history gtid.Set
}

func (n *node) captureImage() {
	// While the state is being saved, the disk may be ahead of Directory.State.
	if p := n.getRunningProcess(); p != nil && p.stateWorker.isIdle() && p.logWorker.isIdle() {
		n.image = &diskImage{n.disk.root.clone(), p.directory.State(), p.log.History()}
	}
}

// guardDataLoss wraps a fault that may destroy an incarnation, and that reports
// whether it did. It mostly spares a node that a failover would need, so that
// few runs end without a check of P4. Safety must hold in the others too.
func guardDataLoss(destroy func(*node, time.Duration) bool) func(*node, time.Duration) {
	return func(n *node, duration time.Duration) {
		if n.store.isRecovering() || !n.isRevocableWithout(n) && !n.drawChance(0.05) {
			return
		}
		if destroy(n, duration) {
			n.destroyedIncarnation = n.incarnation
		}
	}
}

func (n *node) replaceDisk(root *inode, duration time.Duration) {
	n.losePower(duration)
	n.disk.replaceContents(root)
}

func (n *node) emptyDisk(duration time.Duration) bool {
	n.replaceDisk(newDirectory(), duration)
	return true
}

// restoreOldDisk rolls the disk back, if the store has the evidence that D2 needs.
func (n *node) restoreOldDisk(duration time.Duration) bool {
	if n.image == nil {
		return false
	}
	watermark := n.store.watermarks[n.id]
	isBehindWatermark := watermark.Incarnation == n.image.state.Incarnation &&
		!n.image.history.Contains(gtid.GTID{Epoch: watermark.Epoch, Sequence: watermark.Sequence})
	if !isBehindWatermark && n.image.state.BootCounter >= n.store.boots[n.index].BootCounter {
		return false
	}
	n.hasOldDisk = isBehindWatermark
	n.replaceDisk(n.image.root, duration)
	return true
}

// cloneDisk moves the node to another machine with a copy of any node's disk.
func (n *node) cloneDisk(duration time.Duration) bool {
	image := drawElement(n.random, n, n.drawNode()).image
	if image == nil {
		return false
	}
	n.replaceDisk(image.root, duration)
	n.machineID = fmt.Sprint("machine-", n.now)
	return true
}

// flipBit damages a segment before a durable sync marker, which is what makes a
// frame "known to be synced" in D2. The process may keep running.
func (n *node) flipBit(duration time.Duration) bool {
	directory := n.disk.find(n.getLayout().LogPath())
	if directory == nil || len(directory.entries) == 0 {
		return false
	}
	names := directory.listNames()
	segment := directory.entries[drawElement(n.random, names[max(len(names)-3, 0):]...)]
	if segment.durableMarkerOffset == 0 {
		return false
	}
	offset, mask := n.random.IntN(segment.durableMarkerOffset), byte(1)<<n.random.IntN(8)
	n.hasFlippedBit = true
	segment.data[offset] ^= mask
	segment.durableData[offset] ^= mask
	if n.drawChance(0.7) {
		n.kill()
		n.schedule(duration, n.start)
	}
	return true
}

// forgeFrames mostly leaves it at one voter, since several often block a failover for good.
func (n *node) forgeFrames(duration time.Duration) bool {
	if n.hasOldDisk {
		return false // Frames forged up to the watermark would hide an old disk from D2.
	}
	if slices.ContainsFunc(n.listVoters(), func(voter *node) bool { return voter.hasForgedDisk }) && !n.drawChance(0.1) {
		return false
	}
	n.kill()
	n.schedule(duration, n.start)
	return n.appendForgedFrames(1+n.random.IntN(8), n.drawChance(0.5))
}

// appendForgedFrames extends a stopped node's log with frames that no primary
// built, and with isApplied also puts them into its storage (T4).
func (n *node) appendForgedFrames(frameCount int, isApplied bool) bool {
	options := n.config.getLogOptions()
	options.FS, options.Directory, options.DiscardDirectory = n.disk, n.getLayout().LogPath(), n.getLayout().DiscardPath()
	options.OnDamage = func() error { return wal.ErrCorrupt }
	log, err := wal.Open(options)
	if err != nil || log.Last().Sequence == 0 {
		return false
	}
	n.hasForgedDisk = true
	for range frameCount {
		last := log.Last()
		header := frame.Header{Kind: frame.KindTransactions, Epoch: last.Epoch, Count: 1 + n.random.IntN(3), Time: n.getWallTime()}
		forged := frame.Build(last, header, []byte("forged by "+n.id))
		n.checker.previous[forged.Position()], n.checker.isForged[forged.Position()] = last, true
		if log.Append(forged) != nil {
			return false
		}
	}
	if log.Close() == nil && isApplied {
		// On a full disk the frames stay in the log alone.
		_ = writeStorage(n.disk, n.getLayout().StoragePath(), gtid.Checkpoint{History: log.History(), Hash: log.Last().Hash})
	}
	return true
}
