package simulator

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

// clients send writes and reads to every node that acts as a primary, deposed
// ones included, and get their replies when the executor would release them (C5).
type clients struct {
	*simulation
	// isStopped ends the load.
	isStopped  bool
	writeCount int
	// lastWriteSentAt is when the newest acknowledged write of the last branch was sent.
	lastWriteSentAt time.Duration
	maxWriteLatency time.Duration
}

// request is a write or a read that awaits its reply.
type request struct {
	epoch  gtid.Epoch
	sentAt time.Duration
	// position is the frame of a write, or the state that a read saw.
	position gtid.Position
	// round is the confirmation round of a read, and 0 for a write.
	round uint64
	// acknowledged is the highest sequence that a reply had shown at sentAt.
	acknowledged gtid.Sequence
}

func (c *clients) sendRequests() {
	if c.isStopped {
		return
	}
	for _, n := range c.nodes {
		p := n.getRunningProcess()
		if p == nil || !p.progress.Accepting {
			continue
		}
		if c.drawChance(0.7) {
			p.step(func() { c.sendWrite(p) })
		} else {
			p.step(func() { c.sendRead(p) })
		}
	}
	// Bursts keep several frames in flight.
	c.schedule(c.drawDuration(0, drawElement(c.random, c.config.syncLatency, 2*c.config.requestInterval)), c.sendRequests)
}

func (c *clients) sendWrite(p *process) {
	if p.server != nil {
		p.server.sendProbe()
		return
	}
	c.writeCount++
	header := frame.Header{Kind: frame.KindTransactions, Epoch: p.progress.LeaderEpoch, Count: 1 + c.random.IntN(3), Time: p.getWallTime()}
	if header.Epoch != 0 && p.replica.Propose(frame.Build(p.log.Last(), header, fmt.Append(nil, "write ", c.writeCount))) == nil {
		p.requests = append(p.requests, request{epoch: header.Epoch, sentAt: c.now, position: p.log.Last()})
	}
}

func (c *clients) sendRead(p *process) {
	read := request{epoch: p.progress.LeaderEpoch, sentAt: c.now, position: p.log.Last(), acknowledged: c.checker.findBranch(p.progress.LeaderEpoch).acknowledged}
	var err error
	if read.round, err = p.replica.RequestConfirmation(read.epoch); err == nil {
		p.requests = append(p.requests, read)
	}
}

func (c *clients) releaseReplies(p *process) {
	p.requests = slices.DeleteFunc(p.requests, func(r request) bool {
		if r.epoch != p.progress.LeaderEpoch {
			if r.round == 0 {
				c.statistics["uncertain_write"]++
			}
			return true
		}
		if r.position.Sequence > p.progress.Commit || r.round > p.progress.ConfirmedRound || p.progress.WithholdsReplies {
			return false
		}
		c.checker.checkReply(p, r)
		c.checker.checkRegionLag(p, r)
		b := c.checker.findBranch(r.epoch)
		if b.acknowledged = max(b.acknowledged, r.position.Sequence); b != c.checker.branch {
			c.statistics["reply_of_old_voters"]++
			return true
		}
		if r.round > 0 {
			c.statistics["confirmed_read"]++
			return true
		}
		c.statistics["acknowledged_write"]++
		if c.trace != nil {
			c.tracef(p.id, "  acknowledge write=%s latency=%s", r.position, c.now-r.sentAt)
		}
		c.lastWriteSentAt, c.maxWriteLatency = max(c.lastWriteSentAt, r.sentAt), max(c.maxWriteLatency, c.now-r.sentAt)
		return true
	})
}
