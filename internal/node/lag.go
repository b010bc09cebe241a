package node

import (
	"time"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
)

const (
	// idleAfter is how long after its last frame a replica counts as idle.
	idleAfter = time.Second
	// notableLag is the lag from which the status names a link that causes it.
	notableLag = time.Second
)

func (r *ReplicaRuntime) describeLag(status *nodeapi.NodeStatus) {
	lag := r.getLag(status.Status)
	status.LagMs = float64(lag) / float64(time.Millisecond)
	status.IsLagUnknown = lag > 0 && r.executor.Progress().CurrentAt.IsZero() && r.applier.frameTime.Load() == 0
	if lag >= notableLag && status.Detail == "" {
		status.Detail = r.transport.DescribeBottleneck(status.Parent)
		status.IsLinkLimited = status.Detail != ""
	}
}

// getLag returns how far the stored state trails the primary: the same bound, on
// this node's monotonic clock, that decides whether a read is stale (T7).
func (r *ReplicaRuntime) getLag(status shard.Status) time.Duration {
	if status.Role == shard.RolePrimary {
		return 0
	}
	currentAt, uptime := r.executor.Progress().CurrentAt, time.Since(r.host.startedAt)
	if currentAt.IsZero() {
		// The state is older than the process, so only its last frame's time tells its age.
		if frameTime := r.applier.frameTime.Load(); frameTime != 0 {
			return max(uptime, time.Since(time.Unix(0, frameTime))+status.PrimaryClockOffset)
		}
		return uptime
	}
	lag := time.Since(currentAt)
	isIdle := r.engine.AppliedSequence() >= status.Commit && uptime-time.Duration(r.applier.appliedAt.Load()) >= idleAfter
	if isIdle && lag < idleAfter {
		return 0 // Without writes, the bound only measures the interval between heartbeats.
	}
	return lag
}
