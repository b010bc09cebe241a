package simulator

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor"
)

const (
	// sizeDivisor leaves a frame 64 KiB, a transaction 512 KiB of reads, and a group 1 KiB of legs.
	sizeDivisor = 512
	// The largest group of three legs is about the largest that a shard accepts, and the release of 16 would exceed a frame.
	accountPaddingSize = 140
	largeValueSize     = frame.MaxPayloadSize / sizeDivisor / 2
	// The dispatcher's queues hold a few large entries, and so bound a delivery.
	smallQueueSize = 8 << 10
	// spareRecordCount further payment records fill a disk, which a node measures every spaceCheckInterval.
	spareRecordCount   = 20
	spaceCheckInterval = 250 * time.Millisecond
)

// limitTester brings a cluster to its limits on frames, reads, memory and disk space.
type limitTester struct {
	*cluster
	// largeValues has a key of each shard that holds no balance. The ledger does not read their writes.
	largeValues []*account
	// capacities is indexed by shard, and counts payment records. It is empty while no disk is limited.
	capacities []int
}

// RunLimits is RunCluster with small limits, long keys, large values as payees, and disks that only expiry frees.
func RunLimits(seed uint64, trace io.Writer) (Statistics, error) {
	c := newCluster(newEnvironment(newRandom(seed), trace))
	l := &limitTester{cluster: c}
	c.sizeDivisor, c.queueSize, c.afterFaults = sizeDivisor, smallQueueSize, l.checkRecoveryFromFullDisks
	c.payers.retention, c.payers.keepsJournals = drawMilliseconds(c.random, 2000, 4000), true
	c.payers.atomicShare, c.payers.hasFullAccounts, c.payers.accountPadding = 0.5, false, strings.Repeat("x", accountPaddingSize)
	c.schedule(time.Second, l.start)
	return c.runShards(drawElement(c.random, 2, 2, 3), func(config config) func() {
		if config.formatVersion = shard.MaxFormatVersion; c.drawChance(0.5) {
			return c.addShard(config).stopFaults
		}
		return c.addShard(config).runFaultScript
	})
}

func (l *limitTester) start() {
	for shardIndex := range l.shards {
		large := &account{key: l.findTag(shardIndex) + "large", holdsText: true}
		l.largeValues = append(l.largeValues, large)
		l.payers.sendWithRetries(large.key, fmt.Sprintf("SET %s %s NX", large.key, strings.Repeat("x", largeValueSize)), math.MaxInt, func(reply) {})
	}
	for range 3 {
		l.schedule(l.drawDuration(0, 5*time.Second), l.payLargeValue)
		l.schedule(l.drawDuration(0, 5*time.Second), func() {
			source, destination := l.drawChannel()
			l.sendLegs(drawElement(l.random, 3, 4, command.MaxCrossSlotLegCount), l.findRichAccount(source), l.findRichAccount(destination))
		})
	}
}

func (l *limitTester) drawChannel() (source, destination int) {
	order := l.random.Perm(len(l.shards))
	return order[0], order[1]
}

// findRichAccount returns the first account of the shard, which addAccounts makes a rich payer.
func (l *limitTester) findRichAccount(shardIndex int) *account {
	return l.payers.accounts[slices.IndexFunc(l.payers.accounts, func(a *account) bool { return l.slots.GetKeyOwner(a.key) == shardIndex })]
}

// payLargeValue sends more payments to one than a transaction can read. They wait behind a cut link, and so arrive together.
func (l *limitTester) payLargeValue() {
	source, destination := l.drawChannel()
	if !l.links.isHealed {
		l.links.cutUntil[[2]int{source, destination}] = l.now + time.Second
	}
	for range 24 {
		l.sendLegs(1, l.findRichAccount(source), l.largeValues[destination])
	}
}

func (l *limitTester) sendLegs(count int, from, to *account) {
	p := &l.payers
	if p.isStopped {
		return
	}
	sent, prefix := &payment{isAtomic: count > 1, sentAt: l.now}, ""
	if sent.isAtomic {
		sent.text, prefix = p.formatAtomicHeader(from.tag), " DO 5 "
	}
	for range count {
		added := &leg{key: from.tag + p.formatPaymentID(), from: from, to: to, amount: int64(firstAmount + len(p.legs)), drawnAt: l.now}
		p.legs, sent.legs = append(p.legs, added), append(sent.legs, added)
		sent.text += fmt.Sprintf("%sTRANSFER %s %s %s %d", prefix, added.key, from.key, to.key, added.amount)
	}
	p.payments = append(p.payments, sent)
	p.sendPayment(sent, retryCount)
}

// listStoredLegs returns those whose records the shards have committed, and not expired.
func (l *limitTester) listStoredLegs(shards ...*simulation) (stored []*leg) {
	for _, s := range shards {
		contents := s.findDatabase(s.checker.getLastCommitted())
		for _, moved := range l.payers.legs {
			if value, isFound, _ := contents.Get([]byte(moved.key), nil); isFound && string(value) != writeset.ExpiredValue {
				stored = append(stored, moved)
			}
		}
	}
	return stored
}

func (l *limitTester) measureDisks() {
	for shardIndex, capacity := range l.capacities {
		if s := l.shards[shardIndex]; len(l.listStoredLegs(s)) >= capacity {
			s.clusterShard.lowSpaceUntil, s.clusterShard.spaceError = l.now+2*spaceCheckInterval, errLowSpace
			l.statistics["full_disk"]++
		}
	}
	if len(l.capacities) > 0 {
		l.schedule(spaceCheckInterval, l.measureDisks)
	}
}

// checkRecoveryFromFullDisks fills all disks while each shard has payments in transit to the next. They must settle, and then expire.
func (l *limitTester) checkRecoveryFromFullDisks() {
	if !l.waitForWrites() {
		return
	}
	l.payers.isPaused = true
	l.waitForExpiry()
	l.links.cutUntil = map[[2]int]time.Duration{}
	for source := range l.shards {
		destination := (source + 1) % len(l.shards)
		l.capacities, l.links.cutUntil[[2]int{source, destination}] = append(l.capacities, spareRecordCount), l.now+time.Second
		for range spareRecordCount + 4 {
			l.sendLegs(drawElement(l.random, 1, 1, 2), l.findRichAccount(source), l.findRichAccount(destination))
		}
	}
	l.measureDisks()
	l.runFor(time.Second)
	l.waitForExpiry()
	l.capacities = nil
	l.statistics["resumed_expiry"]++
}

// waitForExpiry requires that every record of the present expires, and that every debit is settled.
func (l *limitTester) waitForExpiry() {
	stored, timeout := l.listStoredLegs(l.shards...), l.payers.retention+settlementTimeout
	for deadline := l.now + timeout; len(stored) > 0; l.runFor(time.Second) {
		remaining := l.listStoredLegs(l.shards...)
		if stored = slices.DeleteFunc(stored, func(moved *leg) bool { return !slices.Contains(remaining, moved) }); len(stored) > 0 && l.now >= deadline {
			l.failf("expiry", "a record has not expired within timeout=%s: %s has %s", timeout, stored[0], l.readLedger().getMovements(stored[0]))
		}
	}
	l.waitForSettlement()
}

// checkOwnCall takes the result of a call that finishes payments which are already debited.
func (s *server) checkOwnCall(call *command.Call, err error) {
	switch executor.NewFailure(call, err).Reason {
	case executor.ReasonDiskFull:
		s.failf("X7", "a full disk has refused call=%s, which finishes payments that are already debited", call.Name())
	case executor.ReasonLimit:
		s.failf("X17", "call=%s, which finishes payments that are already debited, exceeds a limit: %v", call.Name(), err)
	}
}
