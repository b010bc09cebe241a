package simulator

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/model/timeouts"
	"example.com/cascade/internal/replication/election"
	"example.com/cascade/internal/replication/lineage"
	"example.com/cascade/internal/replication/protocol"
	"example.com/cascade/internal/replication/tree"
)

const (
	clusterID           = "simulated"
	maintenanceInterval = time.Second
	// restartDelay is the longest that a supervisor takes to restart a process that exits.
	restartDelay = 500 * time.Millisecond
)

// process is one run of a node. It does for a protocol.Replica what package
// node does in production, and implements protocol.Effects.
type process struct {
	*node
	directory *datadir.Directory
	log       *wal.Log
	storage   storage
	// replica is nil until the data directory is open.
	replica     *protocol.Replica
	progress    shard.Progress
	parentState tree.ParentState

	evidence lineage.Evidence
	// server and shardClock are nil unless the shard is part of a cluster.
	server     *server
	shardClock *shardclock.Clock

	logWorker, stateWorker, maintenanceWorker *worker

	streams, downstreams          []*connection
	lastDownstreamID              tree.DownstreamID
	isWatchDue, isControlFrameDue bool
	requests                      []request

	tickedAt, maintainedAt time.Duration
	pausedUntil            time.Duration
	// deferred holds the steps that were due during a pause.
	deferred []func()

	// committedConfiguration is the payload of the configuration by which this process last committed.
	committedConfiguration string
	// answeredMarks holds every mark that the store or a MarkReport has shown this process, or should have.
	answeredMarks shard.Marks
	// expectedMarks are those of checker.recordAck.
	expectedMarks shard.Marks
	// lowestParentCommit is the lowest commit sequence in any append message received.
	lowestParentCommit gtid.Sequence
}

// startProcess opens the node's data, after the change of restart if that is not nil.
func startProcess(n *node, restart *lifecycle.RestartError) *process {
	p := &process{node: n, lowestParentCommit: math.MaxUint64}
	p.loadRecovery()
	p.logWorker, p.stateWorker, p.maintenanceWorker = newWorker(p), newWorker(p), newWorker(p)
	p.logWorker.submit(func() error { return p.openData(restart) }, func() { p.startReplica(cmp.Or(restart, &lifecycle.RestartError{})) })
	return p
}

func (p *process) stopWorkers() {
	p.logWorker.stop()
	p.stateWorker.stop()
	p.maintenanceWorker.stop()
}

// stop ends the replica, and the process too unless cause calls for a restart (D5).
func (p *process) stop(cause error) {
	p.tracef(p.id, "exit: %v", cause)
	p.kill()
	if restart := lifecycle.FindRestart(cause); restart != nil {
		p.process = startProcess(p.node, restart)
		return
	}
	p.statistics["exit"]++
	p.simulation.schedule(p.drawDuration(0, restartDelay), p.start)
}

func (p *process) schedule(delay time.Duration, action func()) {
	p.events.push(event{time: p.now + delay, process: p, action: action})
}

func (p *process) isAlive() bool { return p.process == p }

func (p *process) isPaused() bool { return p.now < p.pausedUntil }

// step runs action, and then the goroutines that its effects would wake.
func (p *process) step(action func()) {
	if !p.isAlive() {
		return
	}
	if p.isPaused() {
		p.deferred = append(p.deferred, action)
		return
	}
	action()
	if !p.isAlive() || p.replica == nil {
		return
	}
	if p.server != nil {
		p.server.wakeGoroutines()
	} else if p.progress.NeedsControlFrame && !p.isControlFrameDue {
		p.isControlFrameDue = true
		p.schedule(p.drawDuration(0, time.Millisecond), func() {
			p.isControlFrameDue = false
			_ = p.replica.ProposeControlFrame(p.progress.LeaderEpoch, p.progress.Last+1)
		})
	}
	for _, c := range p.downstreams {
		p.ship(c)
	}
	if p.progress.IsVoter || p.progress.IsSyncAwaited {
		p.syncLog()
	}
}

func (p *process) syncLog() {
	if p.logWorker.isIdle() && p.progress.Synced < p.progress.Last && p.log.UnsyncedSize() > 0 {
		p.logWorker.submit(p.log.Sync, p.replica.HandleSynced)
	}
}

// resume runs the deferred steps in a random order.
func (p *process) resume() {
	for _, action := range p.deferred {
		p.schedule(p.drawDuration(0, time.Millisecond), action)
	}
	p.deferred = nil
}

func (c config) getLogOptions() wal.Options {
	return wal.Options{
		SegmentSize: c.segmentSize, CacheSize: c.cacheSize, RetentionSize: c.retentionSize, SectorSize: sectorSize,
		UsesSingleSync: func() bool { return c.usesSingleFsync },
	}
}

func (p *process) openData(restart *lifecycle.RestartError) (err error) {
	options := datadir.Options{FS: p.disk, Path: p.getLayout().Path, ClusterID: clusterID, NodeID: p.id, MachineID: p.machineID}
	if p.directory, err = datadir.Open(options); err == nil && p.confirmsMoves && p.directory.State().MovedFrom != "" {
		options.StoppedMachineIDs = p.directory.State().MovedFrom
		if err = p.directory.Close(); err == nil {
			p.directory, err = datadir.Open(options)
		}
	}
	if err != nil {
		return err
	}
	if restart != nil {
		if err := restart.Change(p.directory); err != nil {
			return err
		}
	}
	applied, err := readStorage(p.disk, p.directory.StoragePath())
	if err != nil {
		return err
	}
	p.storage = storage{applied: applied, durable: applied.History.Last().Sequence}
	p.log, err = lifecycle.OpenLog(p.directory, applied, p.config.getLogOptions(), p.recordDamagedLog)
	if err != nil {
		return err
	}
	p.storage.cursor, err = p.log.NewCursor(p.storage.durable)
	return err
}

func (p *process) startReplica(restart *lifecycle.RestartError) {
	shardIndex := 0
	if p.clusterShard != nil {
		shardIndex = p.clusterShard.shardIndex
		p.startServer()
	}
	p.replica = protocol.New(protocol.Options{
		ID: p.id, Shard: shardIndex, Identity: clusterID, Log: checkedLog{p.log, p}, Effects: p, SkipsSharedEpochs: p.config.skipsSharedEpochs,
		ReadClock:  func() time.Duration { return p.convertToClock(p.now) },
		GetService: func() election.Service { return p.service },
		GetApplied: p.storage.getApplied, State: p.directory.State(), HostMarks: p.hostMarks, Random: p.random,
		Location: p.getLocation(), OwnsIncarnation: restart.KeepsIncarnation, FenceEvidence: restart.FenceEvidence,
		Timeouts: timeouts.Default, MinAckSetSize: p.config.minAckSetSize, MaxTailBacklog: maxTailBacklog, MaxRegionLag: p.config.maxRegionLag, ShardClock: p.shardClock,
	})
	p.tickedAt, p.maintainedAt = p.now, p.now
	p.replica.HandleEvidence(p.evidence)
	if p.directory.State().Election != nil {
		p.replica.HandleRecord(p.savedRecord)
		p.replica.HandlePlan(p.addSplitPlan(p.savedPlan))
	}
	p.watchStore()
	p.watchPeerViews(0)
	var tick func()
	tick = func() {
		p.tick()
		interval := p.replica.TickInterval()
		p.schedule(p.drawDuration(interval, 2*interval), tick)
	}
	tick()
}

func (p *process) tick() {
	p.replica.Tick(p.now-p.tickedAt, p.getWallTime())
	p.tickedAt = p.now
	p.syncLog()
	if p.now >= p.applyStalledUntil {
		p.applyCommitted()
	}
	if p.now-p.maintainedAt >= maintenanceInterval && p.maintenanceWorker.isIdle() {
		p.maintainedAt = p.now
		p.maintenanceWorker.submit(p.maintainData, nil)
	}
}

// maintainData flushes storage and purges the log.
func (p *process) maintainData() error {
	if err := lifecycle.CheckUnappliedLog(p.log, p.storage.getApplied()); err != nil {
		return err
	}
	if applied := p.storage.applied; applied.History.Last().Sequence > p.storage.durable {
		if err := writeStorage(p.disk, p.directory.StoragePath(), applied); err != nil {
			return err
		}
		p.storage.durable = applied.History.Last().Sequence
	}
	if err := lifecycle.MaintainLog(p.log, p.progress, p.storage.durable); err != nil {
		p.tracef(p.id, "maintenance: %v", err)
	}
	if base := p.log.Base(); base > p.storage.durable {
		p.failf("T6", "node=%s purged its log up to sequence=%d, but storage is durable only up to sequence=%d", p.id, base, p.storage.durable)
	}
	return nil
}

// SaveState implements protocol.Effects.
func (p *process) SaveState(state shard.DurableState) {
	p.stateWorker.submit(func() error { return p.directory.SaveState(state) }, func() { p.replica.HandleStateSaved(state) })
}

// SaveHostMark implements protocol.Effects.
func (p *process) SaveHostMark(mark shard.Mark) { p.hostMarks = shard.Marks{mark} }

// TruncateLog implements protocol.Effects.
func (p *process) TruncateLog(sequence gtid.Sequence) {
	p.logWorker.submit(func() error { return p.log.Truncate(sequence) }, func() {
		p.checker.checkDurability()
		p.checker.checkConfiguration(p)
		p.replica.HandleTruncated()
	})
}

// CompareLog implements protocol.Effects.
func (p *process) CompareLog(candidate string, query protocol.LogQuery) {
	p.schedule(p.drawDuration(0, p.config.syncLatency), func() {
		report := query.Compare(p.id, p.log)
		if p.hasDamagedLog && p.log.IsCorruptAfter(0) && slices.Contains(report.Conflicts, p.id) {
			p.destroyIncarnation() // An earlier fault has come to light.
		}
		p.replica.HandleLogCompared(candidate, report)
	})
}

// Publish implements protocol.Effects.
func (p *process) Publish(progress shard.Progress, state tree.ParentState) {
	p.checker.checkProgress(p, &progress)
	p.checker.checkSplitProgress(p, &progress)
	p.checker.checkCurrentAt(p, &state)
	p.progress, p.parentState = progress, state
	if p.server != nil {
		p.server.executor.Observe(progress)
	}
	if len(p.requests) > 0 {
		p.clients.releaseReplies(p)
	}
}

// Report implements protocol.Effects.
func (p *process) Report(event shard.Event) {
	p.tracef(p.id, "%s epoch=%d %s", event.Kind, event.Epoch, event.Detail)
	p.statistics[string(event.Kind)]++
	if event.Kind == shard.EventBooted {
		p.incarnation, p.hasOldDisk = p.directory.State().Incarnation, false
		p.incarnations, p.lastBooted = append(p.incarnations, p.incarnation), p
	}
	if event.Kind == shard.EventErrant {
		p.wasErrant = true
		p.destroyIncarnation() // It answers no more fences (T4).
	}
	p.checker.checkEvent(p, event)
	if event.Kind == shard.EventFork || event.Kind == shard.EventEstablished {
		p.observeSplitEvent()
	}
	if p.observeEvent != nil && !p.isClone {
		p.observeEvent(p.node, event)
	}
}

// checkedLog shows each appended frame to the checker, and summarizes epochs as early as the seed says.
type checkedLog struct {
	*wal.Log
	process *process
}

func (l checkedLog) Append(f frame.Frame) error {
	l.process.checker.checkAppend(l.process, f)
	if l.process.clusterShard != nil {
		l.process.recordFrame(f)
	}
	return l.Log.Append(f)
}

func (l checkedLog) History() gtid.Set {
	return l.Log.History().Compact(l.process.config.recentEpochCount)
}

func (l checkedLog) Checkpoint() gtid.Checkpoint {
	checkpoint := l.Log.Checkpoint()
	checkpoint.History = l.History()
	return checkpoint
}

func (l checkedLog) FindPosition(sequence gtid.Sequence) (gtid.Position, error) {
	l.process.statistics["fork_search_step"]++
	return l.Log.FindPosition(sequence)
}
