package node

import (
	"time"

	"golang.org/x/sys/unix"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/election"
	"example.com/cascade/internal/replication/protocol"
)

// This file gives the election what it cannot see in the log (F7, F8).

func (r *ReplicaRuntime) getService() election.Service {
	var processorTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &processorTime) // It fails only for an unknown clock.
	channelCount, hasChannelBacklog := r.channelMeter.poll(time.Now())
	return election.Service{
		ReadLatency:   r.engine.GetReadLatency(),
		ProcessorTime: time.Duration(processorTime.Nano()),
		IsCold:        !r.engine.IsWarm(),
		HasBulkLoad:   r.server.PollBulkLoad() || hasChannelBacklog,
		ChannelCount:  channelCount,
		WaitPercent:   int(r.waitPercent.Load()),
		StolenPercent: int(r.stolenPercent.Load()),
		IsUnusable:    r.isDiskFull.Load() || r.isLeaving.Load() || r.admissionHealth.cause.Load() != nil,
	}
}

func (r *ReplicaRuntime) reportUnreachable(epoch gtid.Epoch, isWriter bool) {
	r.step(func(replica *protocol.Replica) { replica.ReportUnreachable(epoch, isWriter) })
}
