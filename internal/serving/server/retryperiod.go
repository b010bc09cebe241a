package server

import (
	"context"
	"errors"
	"io"
	"sync"
	"syscall"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/command"
)

const (
	// voterProbeInterval is both the timeout of a probe and the delay before the next.
	voterProbeInterval = time.Second
	// maxRetransmissionInterval is Linux's. A client notices a rebooted host only at its next retransmission.
	maxRetransmissionInterval = 2 * time.Minute
)

// retryPeriod is the time in which libraries may repeat here what they had sent to a former primary. A hung one holds its clients
// for any time, so the period ends only after every other voter has answered, or refused a connection. It is safe for concurrent use.
type retryPeriod struct {
	ctx     context.Context
	options *Options

	mutex  sync.Mutex
	epoch  gtid.Epoch
	cancel context.CancelFunc
	// endsAt is zero while the probes of epoch run.
	endsAt time.Time
}

// IsOpen implements command.RetryPeriod. The first call of an epoch starts the probes, so a shard without such clients sends none.
func (p *retryPeriod) IsOpen(epoch gtid.Epoch, promotedAt time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if epoch != p.epoch {
		if p.cancel != nil {
			p.cancel()
		}
		var ctx context.Context
		ctx, p.cancel = context.WithDeadline(p.ctx, promotedAt.Add(command.DetachedWatchLifetime))
		p.epoch, p.endsAt = epoch, time.Time{}
		go p.waitForVoters(ctx, promotedAt)
	}
	return p.endsAt.IsZero() || time.Now().Before(p.endsAt)
}

func (p *retryPeriod) waitForVoters(ctx context.Context, promotedAt time.Time) {
	for _, node := range p.options.Routes().Shards[p.options.Shard].Nodes {
		if node.Role != shard.RoleVoter || node.ID == p.options.NodeID || p.options.Dial == nil {
			continue
		}
		for !p.probeVoter(ctx, node.ClientAddress) && wakeup.Sleep(ctx, voterProbeInterval) {
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if ctx.Err() == nil {
		p.endsAt = time.Now().Add(min(time.Since(promotedAt), maxRetransmissionInterval) + command.PooledRetryDuration)
	}
}

// probeVoter reports whether the process at address runs or has ended. Any reply will do, so it needs no account.
func (p *retryPeriod) probeVoter(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, voterProbeInterval)
	defer cancel()
	socket, err := p.options.Dial(ctx, address)
	if err != nil {
		return errors.Is(err, syscall.ECONNREFUSED)
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() }) // The probe has its result.
	if _, err = io.WriteString(socket, "*1\r\n$4\r\nPING\r\n"); err == nil {
		_, err = socket.Read(make([]byte, 256))
	}
	return err == nil
}
