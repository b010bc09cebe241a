package simulator

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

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
		if n.store.isRecovering() || !n.canElectWithout(n) && !n.drawChance(0.05) {
			return
		}
		if destroy(n, duration) {
			n.hasDiskFault = true
			n.destroyIncarnation()
		}
	}
}

func (n *node) destroyIncarnation() { n.destroyedIncarnation, n.hasLostData = n.incarnation, true }

func (n *node) replaceDisk(root *inode, duration time.Duration) {
	n.losePower(duration)
	n.disk.replaceContents(root)
	n.hasDiskFault = true
	n.destroyIncarnation()
}

func (n *node) emptyDisk(duration time.Duration) bool {
	n.replaceDisk(newDirectory(), duration)
	return true
}

func (n *node) restoreOldDisk(duration time.Duration) bool {
	return n.image != nil && n.store.record.Origin != nil && n.rollBack(duration)
}

// copyDisk gives the node a copy of the files of any node's disk.
func (n *node) copyDisk(duration time.Duration) bool {
	image := drawElement(n.random, n, n.drawNode()).image
	if image == nil {
		return false
	}
	n.replaceDisk(image.root, duration)
	n.markAsCopy(n.disk.root)
	return true
}

// markAsCopy makes the identity file below root that of another node, since simulated files have no fingerprint.
func (n *node) markAsCopy(root *inode) {
	source := &fileSystem{root: newDirectory(), waitForSync: func() {}}
	path := n.getLayout().Path
	if _, err := datadir.Open(datadir.Options{FS: source, Path: path, ClusterID: clusterID, NodeID: "source"}); err != nil {
		panic(err)
	}
	(&fileSystem{root: root}).find(path).entries["identity"] = source.find(path + "/identity")
}

// moveDisk starts the node's disk on another machine, which takes over the address. The operator confirms that the old one is stopped.
func (n *node) moveDisk(duration time.Duration) {
	n.losePower(duration)
	n.machineID, n.confirmsMoves = fmt.Sprint("machine-", n.now), true
}

// drawLogFile returns one of the newest files of the log that have synced
// contents, and the size of those, or nil.
func (n *node) drawLogFile() (file *inode, syncedSize int) {
	directory := n.disk.find(n.getLayout().LogPath())
	if directory == nil {
		return nil, 0
	}
	getSyncedSize := func(name string) int { return len(bytes.TrimRight(directory.entries[name].durableData, "\x00")) }
	names := slices.DeleteFunc(directory.listNames(), func(name string) bool { return getSyncedSize(name) == 0 })
	if len(names) == 0 {
		return nil, 0
	}
	name := drawElement(n.random, names[max(len(names)-4, 0):]...)
	return directory.entries[name], getSyncedSize(name)
}

// zeroLogTail erases the end of a log file after a power loss, or a shutdown that has flushed the page cache.
func (n *node) zeroLogTail(duration time.Duration) bool {
	if n.drawChance(0.5) {
		n.losePower(duration)
	} else {
		n.kill()
		n.schedule(duration, n.start)
	}
	n.disk.replaceContents(n.disk.root)
	file, syncedSize := n.drawLogFile()
	if file == nil {
		return false
	}
	offset := n.random.IntN(syncedSize)
	n.hasDamagedLog = true
	clear(file.data[offset:])
	clear(file.durableData[offset:])
	return true
}

// flipBit damages a synced byte of the log. The process may keep running.
func (n *node) flipBit(duration time.Duration) bool {
	file, syncedSize := n.drawLogFile()
	if file == nil {
		return false
	}
	offset, mask := n.random.IntN(syncedSize), byte(1)<<n.random.IntN(8)
	n.hasDamagedLog = true
	file.data[offset] ^= mask
	file.durableData[offset] ^= mask
	if n.drawChance(0.7) {
		n.kill()
		n.schedule(duration, n.start)
	}
	return true
}

// forgeFrames mostly leaves it at one voter, since several often block a failover for good.
func (n *node) forgeFrames(duration time.Duration, leavesSeal bool) bool {
	if n.hasOldDisk {
		return false // Frames forged up to the watermark would hide an old disk from D2.
	}
	if slices.ContainsFunc(n.listVoters(), func(voter *node) bool { return voter.hasForgedDisk }) && !n.drawChance(0.1) {
		return false
	}
	n.kill()
	n.schedule(duration, n.start)
	n.leavesSeal = leavesSeal
	return n.appendForgedFrames(1+n.random.IntN(8), n.drawChance(0.5))
}

// appendForgedFrames extends a stopped node's log with frames that no primary
// built, and with isApplied also puts them into its storage (T4).
func (n *node) appendForgedFrames(frameCount int, isApplied bool) bool {
	return n.appendForgedFramesInEpoch(0, frameCount, isApplied)
}

// appendForgedFramesInEpoch uses minEpoch if that is above the log's last epoch.
func (n *node) appendForgedFramesInEpoch(minEpoch gtid.Epoch, frameCount int, isApplied bool) bool {
	options := n.config.getLogOptions()
	options.FS, options.Directory, options.DiscardDirectory = n.disk, n.getLayout().LogPath(), n.getLayout().DiscardPath()
	options.OnDamage = func(gtid.GTID, bool) error { return wal.ErrCorrupt }
	options.OnTornBatch = func(gtid.GTID) error { return wal.ErrCorrupt }
	if !n.leavesSeal {
		options.OnUnsealed = func(gtid.Sequence, bool) error { return nil }
	}
	log, err := wal.Open(options)
	if err != nil || log.Last().Sequence == 0 {
		return false
	}
	n.hasForgedDisk = true
	for range frameCount {
		last := log.Last()
		header := frame.Header{Kind: frame.KindTransactions, Epoch: max(last.Epoch, minEpoch), Count: 1 + n.random.IntN(3), Time: n.getWallTime()}
		forged := frame.Build(last, header, []byte("forged by "+n.id))
		n.checker.previous[forged.Position()], n.checker.isForged[forged.Position()] = last, true
		if log.Append(forged) != nil {
			return false
		}
		if log.Sync() != nil { // One batch would fill a single segment.
			break
		}
	}
	if log.Close() == nil && isApplied {
		// On a full disk the frames stay in the log alone.
		_ = writeStorage(n.disk, n.getLayout().StoragePath(), log.Checkpoint())
	}
	return true
}

// recordDamagedLog follows a start that finds damage. P4 does not count on the vote that D7 leaves to the node.
func (n *node) recordDamagedLog() {
	if n.statistics["damaged_log"]++; n.hasDamagedLog {
		n.destroyIncarnation() // An earlier fault may have come to light.
	}
}
