package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/gtid"
)

const (
	primaryProbeInterval = 200 * time.Millisecond
	replicaProbeInterval = time.Second
	probeTimeout         = time.Second
	// A node counts as unusable after failedProbeCount failures in a row, and
	// until it has had none for clientRecoveryDuration.
	failedProbeCount       = 3
	clientRecoveryDuration = 3 * time.Second
	// Clients leave 1/descriptorReserveDivisor of the file descriptors unused.
	descriptorReserveDivisor = 8
	// A node that was a full primary within fullnessMemory before its election keeps the role for minFullTenure.
	fullnessMemory = 10 * time.Minute
	minFullTenure  = time.Minute
)

// clientHealth decides from probes whether clients can use the node.
type clientHealth struct {
	// cause is nil while they can.
	cause        atomic.Pointer[error]
	failureCount int
	failedAt     time.Time
}

func (h *clientHealth) getError() string {
	if cause := h.cause.Load(); cause != nil {
		return (*cause).Error()
	}
	return ""
}

// recordProbe reports whether the probe's result changes the verdict.
func (h *clientHealth) recordProbe(now time.Time, err error) (hasChanged bool) {
	if err == nil {
		h.failureCount = 0
		return now.Sub(h.failedAt) >= clientRecoveryDuration && h.cause.Swap(nil) != nil
	}
	h.failureCount, h.failedAt = h.failureCount+1, now
	return h.failureCount >= failedProbeCount && h.cause.Swap(&err) == nil
}

// fullnessHistory paces the handovers of a shard in which every primary becomes full.
type fullnessHistory struct {
	// epoch is the one that the node leads, or 0.
	epoch               gtid.Epoch
	fullAt, exemptUntil time.Time
}

// recordFullness reports whether the node should count as unusable.
func (h *fullnessHistory) recordFullness(now time.Time, leaderEpoch gtid.Epoch, isFull bool) bool {
	if leaderEpoch != h.epoch {
		h.epoch, h.exemptUntil = leaderEpoch, time.Time{}
		if leaderEpoch != 0 && now.Sub(h.fullAt) < fullnessMemory {
			h.exemptUntil = now.Add(minFullTenure)
		}
	}
	if isFull && leaderEpoch != 0 {
		h.fullAt = now
	}
	return isFull && !now.Before(h.exemptUntil)
}

// watchClientHealth probes the node as a client would use it.
func (r *ReplicaRuntime) watchClientHealth(ctx context.Context) error {
	var history fullnessHistory
	for ctx.Err() == nil {
		limitErr, portErr := r.limitConnections(), errors.Join(r.probeClientPort(ctx), r.executor.CheckProgress())
		now := time.Now()
		if r.clientHealth.recordProbe(now, errors.Join(portErr, limitErr)) {
			if cause := r.clientHealth.getError(); cause != "" {
				r.host.Logger.Error("clients cannot connect", "error", cause)
			} else {
				r.host.Logger.Info("clients can connect again")
			}
		}
		// Connections that a new client can replace, or that would follow the role, deserve a warning, but no handover.
		leaderEpoch := r.executor.Progress().LeaderEpoch
		if !history.recordFullness(now, leaderEpoch, r.server.NeedsHandover()) {
			limitErr = nil
		}
		r.admissionHealth.recordProbe(now, errors.Join(portErr, limitErr))
		if leaderEpoch != 0 {
			wakeup.Sleep(ctx, primaryProbeInterval)
		} else {
			r.waitForElection(ctx, replicaProbeInterval)
		}
	}
	return nil
}

func (r *ReplicaRuntime) waitForElection(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	r.executor.WaitForPrimary(ctx, r.executor.Progress().PrimaryEpoch)
}

// limitConnections keeps clients from the file descriptors that the log and storage
// need. It returns an error if there is no room for another client.
func (r *ReplicaRuntime) limitConnections() error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read the limit on open files: %w", err)
	}
	fileLimit, socketCount := int(min(limit.Cur, math.MaxInt32)), r.server.CountSockets()
	otherCount := max(0, countOpenFiles()-socketCount)
	if connectionLimit := r.server.LimitSockets(fileLimit - fileLimit/descriptorReserveDivisor - otherCount); socketCount >= connectionLimit {
		return fmt.Errorf("connection_count=%d has reached the limit that max_connections=%d and open_file_limit=%d set",
			socketCount, r.host.Cluster.Settings.MaxConnections, fileLimit)
	}
	return nil
}

// countOpenFiles returns 0 on a system without /proc.
func countOpenFiles() int {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	count, _ := process.FileDescriptorsLen()
	return count
}

// probeClientPort connects to the node's advertised address and sends nothing. The
// server closes such a connection as soon as it has accepted it.
func (r *ReplicaRuntime) probeClientPort(ctx context.Context) error {
	acceptedCount, dialer := r.server.CountAccepted(), net.Dialer{Deadline: time.Now().Add(probeTimeout)}
	socket, err := dialer.DialContext(ctx, "tcp", r.host.spec.Client.Address)
	if err == nil {
		defer socket.Close()
		if err = errors.Join(socket.SetDeadline(dialer.Deadline), socket.(*net.TCPConn).CloseWrite()); err == nil {
			_, err = io.Copy(io.Discard, socket)
		}
	}
	// A listener that accepts others meanwhile is only busy.
	if err == nil || (socket != nil || os.IsTimeout(err)) && r.server.CountAccepted() != acceptedCount {
		return nil
	}
	return fmt.Errorf("client address=%s accepts no connection: %w", r.host.spec.Client.Address, err)
}
