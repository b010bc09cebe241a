package simulator

import (
	"time"

	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
	"example.com/cascade/internal/replication/lineage"
)

var startTime = time.Unix(1_800_000_000, 0)

// node is a machine with its disk. It outlives the processes that run on it.
type node struct {
	*simulation
	index      int
	id, region string
	machineID  string
	disk       *fileSystem

	// confirmsMoves makes each start confirm that the machines which the disk has left are stopped (D12).
	confirmsMoves bool
	// clockIndex selects the monotonic clock. Unlike index, it never changes.
	clockIndex int
	// isClone is true for a result of startClone, whose index is that of its neighbor.
	isClone bool

	// process is nil while the node is down.
	process *process
	// isPoweredOff makes the node silent, where a dead process refuses connections.
	// isDead keeps it from starting.
	isPoweredOff, isDead bool
	diskStalledUntil     time.Duration
	// syncDelay is added to each fsync.
	syncDelay time.Duration
	// applyStalledUntil keeps storage from applying committed frames.
	applyStalledUntil time.Duration
	// Until slowLinkUntil the node's downstreams share a link that is next idle at linkIdleAt.
	slowLinkUntil, linkIdleAt time.Duration
	slowProcessorUntil        time.Duration
	clockOffset               time.Duration
	service                   election.Service

	forgesReportsUntil time.Duration
	// isSnapshotStalled keeps the transfer of a snapshot to this node from ending.
	isSnapshotStalled bool
	// savedPlan and savedRecord stand for the view that a node keeps in its data directory (D1).
	savedPlan   shard.Plan
	savedRecord shard.Record
	// viewFilter is the whole of that view, under a controller.
	viewFilter lineage.ViewFilter

	// savedSteadyTime stands for the clock's file.
	savedSteadyTime time.Time

	// hostMarks is in the machine's memory (D11).
	hostMarks shard.Marks

	// incarnation is that of the last process to boot. destroyedIncarnation is
	// the last one whose data a fault has removed or changed.
	incarnation, destroyedIncarnation string
	// incarnations lists all of the node's, and lastBooted is the process of the last.
	incarnations []string
	lastBooted   *process
	// rollbacks lists those of the disk since the shard has had an origin.
	rollbacks []rollback
	// These faults can stay hidden through a change of incarnation.
	hasLostData, hasForgedDisk, hasDamagedLog bool
	// hasDiskFault is hasLostData without the loss of an errant log.
	hasDiskFault bool
	// leavesSeal makes appendForgedFrames act as another program would. Otherwise it forges the node's seal too (D6).
	leavesSeal bool
	// wasErrant is true once the log has been found errant (T4).
	wasErrant bool
	// syncedFrames holds each frame that the log has synced under a controller.
	syncedFrames map[gtid.Position]bool
	// unsyncedEnds holds the end of the log of each process that ended with unsynced frames.
	unsyncedEnds []gtid.GTID
	// image is an earlier copy of the disk.
	image *diskImage
	// hasOldDisk is true from a rollback behind the watermark until the node has booted.
	hasOldDisk bool

	openedStreamCount int
}

func newNode(s *simulation, index int, peer shard.Peer) *node {
	n := &node{simulation: s, index: index, clockIndex: index, id: peer.ID, region: peer.Region, machineID: "machine", syncedFrames: map[gtid.Position]bool{}}
	n.disk = &fileSystem{root: newDirectory(), random: s.random, waitForSync: n.waitForSync}
	return n
}

// waitForSync takes no time outside a worker, where a fault edits a stopped node's disk.
func (n *node) waitForSync() {
	if w := n.runningWorker; w != nil {
		w.sleep(n.syncDelay + n.drawDuration(n.config.syncLatency/10, n.config.syncLatency))
		for n.now < n.diskStalledUntil {
			w.sleep(min(n.diskStalledUntil-n.now, retransmitInterval))
		}
	}
}

func (n *node) getLayout() datadir.Layout { return datadir.Layout{FS: n.disk, Path: "/data"} }

func (n *node) getWallTime() time.Time { return startTime.Add(n.now + n.clockOffset) }

// getRunningProcess returns the node's process if that has opened its data, or nil.
func (n *node) getRunningProcess() *process {
	if n.process == nil || n.process.replica == nil {
		return nil
	}
	return n.process
}

// start does nothing if the node is up or dead.
func (n *node) start() {
	if n.process == nil && !n.isDead {
		n.tracef(n.id, "start")
		n.isPoweredOff = false
		n.process = startProcess(n, nil)
	}
}

// kill ends the process. Its connections close, and its unsynced writes stay in the page cache.
func (n *node) kill() {
	if p := n.process; p != nil {
		for _, c := range p.streams {
			c.child.close()
		}
		for _, c := range p.downstreams {
			c.parent.close()
		}
		n.endProcess()
	}
}

// powerOff ends the process without closing its connections, and tears its unsynced writes.
func (n *node) powerOff() {
	n.endProcess()
	n.isPoweredOff, n.hostMarks = true, nil
	n.disk.losePower()
}

// powerOffIndefinitely keeps the node off until restorePower.
func (n *node) powerOffIndefinitely() {
	n.powerOff()
	n.isDead = true
}

func (n *node) restorePower() {
	n.isDead = false
	n.start()
}

func (n *node) endProcess() {
	if n.process != nil {
		n.tracef(n.id, "stop")
		n.recordUnsyncedEnd(n.process)
		n.process.stopWorkers()
		n.process = nil
	}
}

// pause freezes the process, if any, for duration.
func (n *node) pause(duration time.Duration) {
	if p := n.process; p != nil {
		p.pausedUntil = n.now + duration
		n.schedule(duration, p.resume)
	}
}
