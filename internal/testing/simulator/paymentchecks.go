package simulator

import (
	"bytes"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/model/gtid"
)

// settlementTimeout is how long after the last fault a payment may stay in transit.
const settlementTimeout = 30 * time.Second

// finalErrorPattern matches the refusals of a node whose clock is far behind, and of a shard that awaits its upgrade.
var finalErrorPattern = regexp.MustCompile(`in the future|after server_time_ms|needs format_version`)

// checkPayments follows the faults. It stops the payers, waits for the cluster to finish their
// payments by itself, and then repeats every request and compares all replies with the ledger.
func (c *cluster) checkPayments() {
	c.payers.isStopped = true
	// The last retries, and the duplicates of messages, are still on their way.
	c.runFor(maxMessageDelay)
	hasGap := c.excludeUnsharedPayments()
	if c.readLedger().checkHistory(math.MaxInt64); !c.waitForWrites() {
		c.statistics["blocked_cluster"]++
		return
	}
	if !c.reconcileAfterFaults() {
		return
	}
	c.waitForSettlement()
	c.waitForOldVoters()
	settledAt := c.now
	for _, p := range c.payers.payments {
		c.schedule(c.drawDuration(0, 100*time.Millisecond), func() { c.payers.sendPayment(p, math.MaxInt) })
	}
	blocked := c.readLedger().findBlockedPayments()
	isUnanswered := func(p *payment) bool {
		return !blocked[p] && !slices.ContainsFunc(p.replies, func(r reply) bool { return r.sentAt >= settledAt && r.isFinal() })
	}
	isAnswered := func() bool { return !slices.ContainsFunc(c.payers.payments, isUnanswered) }
	if !c.runUntil(settlementTimeout, isAnswered) {
		maps.Copy(blocked, c.readLedger().findBlockedPayments()) // A repeated request may have been the first to execute.
	}
	if !isAnswered() {
		p := c.payers.payments[slices.IndexFunc(c.payers.payments, isUnanswered)]
		c.failf("settlement", "request=%q has no final reply within timeout=%s: %v", p.text, settlementTimeout, p.replies[max(len(p.replies)-3, 0):])
	}
	c.waitForSettlement()
	l := c.readLedger()
	l.checkHistory(settledAt)
	if !hasGap { // The sum has the halves of the excluded payments.
		l.checkCut("conservation", l.readLastCut())
	}
	l.checkAccounts()
	l.countOutcomes()
	l.countSplitLegs()
}

// waitForWrites reports whether every shard accepts writes. The checks of each shard have shown why one need not.
func (c *cluster) waitForWrites() bool {
	startedAt := c.now
	return c.runUntil(resumeTimeout, func() bool {
		return !slices.ContainsFunc(c.shards, func(s *simulation) bool { return s.hasSlots() && s.clients.lastWriteSentAt <= startedAt })
	})
}

// waitForOldVoters waits until no node leads a history that a forced failover has replaced. The operator has confirmed that those are stopped.
func (c *cluster) waitForOldVoters() {
	hasOldPrimary := func(s *simulation) bool {
		return slices.ContainsFunc(s.nodes, func(n *node) bool {
			p := n.getRunningProcess()
			return p != nil && p.progress.LeaderEpoch != 0 && s.checker.findBranch(p.progress.LeaderEpoch) != s.checker.branch
		})
	}
	if !c.runUntil(settlementTimeout, func() bool { return !slices.ContainsFunc(c.shards, hasOldPrimary) }) {
		c.failf("settlement", "a replaced history still has a primary after timeout=%s", settlementTimeout)
	}
}

func (c *cluster) waitForSettlement() {
	for deadline := c.now + settlementTimeout; ; c.runFor(time.Second) {
		l := c.readLedger()
		if moved := l.findLegInTransit(); moved == nil {
			return
		} else if m := l.getMovements(moved); c.now >= deadline {
			c.failf("settlement", "%s has debit_count=%d credit_count=%d refund_count=%d after timeout=%s",
				moved, len(m.debits), len(m.credits), len(m.refunds), settlementTimeout)
		}
	}
}

// checkHistory checks what must hold at all times. Where a forced failover has lost writes, it
// checks only the replies to the attempts from repairedAt on.
func (l *ledger) checkHistory(repairedAt time.Duration) {
	for _, p := range l.payers.payments {
		isAffected := l.isAffectedByLoss(p)
		for _, moved := range p.legs {
			if l.checkCounts(moved, repairedAt <= l.now); !isAffected {
				l.checkOrder(moved)
			}
		}
		if !isAffected || repairedAt <= l.now {
			l.checkAllOrNothing(p)
		}
		if !isAffected {
			l.checkRejection(p)
		}
		for _, r := range p.replies {
			if !isAffected || r.sentAt >= repairedAt {
				l.checkReply(p, r)
			}
		}
		if !isAffected {
			l.checkStaysPaid(p)
		}
	}
	l.checkFrameTimes()
	l.checkCuts()
	for _, a := range l.payers.accounts {
		if !l.hasOwnerLostWrites(a.key) && slices.ContainsFunc(l.balances[a], func(b balance) bool { return b.value < a.floor }) {
			l.failf("overdraft", "account=%s has had a balance below floor=%d", a.key, a.floor)
		}
	}
}

func (l *ledger) checkCounts(moved *leg, isRepaired bool) {
	if m := l.getMovements(moved); len(m.debits) > 1 || len(m.credits) > 1 || len(m.refunds) > 1 || len(m.credits) > 0 && len(m.refunds) > 0 && (isRepaired || !l.awaitsReversal(m.credits[0])) {
		l.failf("exactly-once", "%s has debit_count=%d credit_count=%d refund_count=%d", moved, len(m.debits), len(m.credits), len(m.refunds))
	}
}

// checkOrder checks that the debit precedes the credit or refund. Each causally consistent cut then conserves money.
func (l *ledger) checkOrder(moved *leg) {
	m := l.getMovements(moved)
	for _, effect := range slices.Concat(m.credits, m.refunds) {
		if len(m.debits) == 0 || !m.debits[0].precedes(effect) {
			l.failf("conservation", "%s is paid at gtid=%s of shard=%d before any debit has committed", moved, effect.id, effect.shardIndex)
		}
		if debit := m.debits[0]; l.hasOrderedFrameTimes() && debit.shardIndex != effect.shardIndex && !debit.frame.Time().Before(effect.frame.Time()) && !l.isUnordered(effect.frame.Time()) {
			l.failf("time-cut", "a restore to time=%s has the credit of %s without its debit", effect.frame.Time().Sub(startTime), moved)
		}
	}
}

// precedes reports whether each cut that is closed under causality and has later also has t.
func (t transaction) precedes(later transaction) bool {
	if t.shardIndex == later.shardIndex {
		return t.id.Sequence <= later.id.Sequence
	}
	return t.committedAt <= later.frame.builtAt
}

// checkAllOrNothing checks that all legs are debited or none, by one transaction unless a client has sent one alone, and that none is refunded if another is credited.
func (l *ledger) checkAllOrNothing(p *payment) {
	first := l.getMovements(p.legs[max(slices.IndexFunc(p.legs, func(moved *leg) bool { return !moved.isRetriedAlone }), 0)])
	var creditCount, refundCount int
	for _, moved := range p.legs {
		m := l.getMovements(moved)
		if !slices.EqualFunc(m.debits, first.debits, func(a, b transaction) bool { return a.id == b.id || moved.isRetriedAlone }) {
			l.failf("all-or-nothing", "no single transaction has every debit of request=%q", p.text)
		}
		creditCount, refundCount = creditCount+len(m.credits), refundCount+len(m.refunds)
	}
	if creditCount > 0 && refundCount > 0 {
		l.failf("all-or-nothing", "request=%q has credit_count=%d and refund_count=%d", p.text, creditCount, refundCount)
	}
}

// checkRejection checks that a refund follows a committed transaction of a destination, which has
// recorded a payment_key of the request while that payee was absent or had no room for the amount.
// For a group's payee in the source shard, that transaction is the debit.
func (l *ledger) checkRejection(p *payment) {
	for _, moved := range p.legs {
		m := l.getMovements(moved)
		if len(m.refunds) > 0 && !slices.ContainsFunc(p.legs, func(rejected *leg) bool { return l.isRejected(p, rejected, m.debits[0], m.refunds[0]) }) {
			l.failf("refund", "%s of request=%q is refunded without a committed rejection: %s", moved, p.text, m)
		}
	}
}

func (l *ledger) isRejected(p *payment, rejected *leg, debit, refund transaction) bool {
	var amount int64
	for _, moved := range p.legs {
		if moved.to == rejected.to {
			amount += moved.amount
		}
	}
	balances := l.balances[rejected.to]
	couldRefuse := func(t transaction) bool {
		return len(balances) == 0 || balances[0].id.Sequence > t.id.Sequence || l.wouldOverflow(rejected.to, amount, t.committedAt, t.committedAt) || l.breaksRule(rejected, t)
	}
	if l.isOwner(debit, rejected.to.key) {
		return len(p.legs) > 1 && couldRefuse(debit)
	}
	return slices.ContainsFunc(l.listOwners(rejected.to.key), func(owner int) bool {
		return slices.ContainsFunc(l.records[owner], func(r record) bool {
			return debit.precedes(r.transaction) && r.precedes(refund) && bytes.Contains(r.value, []byte(rejected.key)) &&
				l.isOwner(r.transaction, rejected.to.key) && couldRefuse(r.transaction)
		})
	})
}

// checkStaysPaid checks that neither a read nor an attempt finds p pending after a node has reported it as paid.
func (l *ledger) checkStaysPaid(p *payment) {
	for _, r := range p.earlyReplies {
		l.failf("reply", "request=%q got reply=%q at time=%s, while its stored status was pending", p.text, r.text, r.answeredAt)
	}
	index := slices.IndexFunc(p.replies, func(r reply) bool { return hasReply([]reply{r}, "[ok", "[duplicate") })
	for _, r := range p.replies {
		if index >= 0 && r.sentAt > p.replies[index].answeredAt && strings.HasPrefix(r.text, "[pending") {
			l.failf("reply", "request=%q got reply=%q at time=%s, after reply=%q at time=%s", p.text, r.text, r.answeredAt, p.replies[index].text, p.replies[index].answeredAt)
		}
	}
}

// checkReply checks that a reply was true when it was sent, and has stayed true.
func (l *ledger) checkReply(p *payment, r reply) {
	words := strings.Fields(strings.NewReplacer("[", "", "]", "").Replace(r.text))
	hasCommitted := func(transactions []transaction) bool {
		return len(transactions) > 0 && transactions[0].committedAt <= r.answeredAt
	}
	for _, moved := range p.legs {
		m, isTrue := l.getMovements(moved), false
		// Only a repair can block the amount of a payment that has been reported.
		isBlocked := l.isAffectedByLoss(p) && hasCommitted(m.debits) && l.mayBeBlocked(p, moved, m.debits[0].committedAt, r.answeredAt)
		isDeclined := len(m.credits) == 0 && (len(m.debits) == 0 || hasCommitted(m.refunds) || isBlocked)
		switch words[0] {
		case "ok", "duplicate":
			hasCreditToken := !p.isAtomic || words[0] == "ok"
			isCredited := hasCommitted(m.credits) && (!hasCreditToken || l.isCovered(m.credits[0], words[1:]))
			isTrue = hasCommitted(m.debits) && l.isCovered(m.debits[0], words[1:2]) && len(m.refunds) == 0 && (isCredited || isBlocked && !l.couldKnowOfBlock(moved, r.sentAt))
		case "pending":
			isTrue = hasCommitted(m.debits) && l.isCovered(m.debits[0], words[1:2])
		case "-INSUFFICIENT", "-NOACCOUNT", "-OVERFLOW", "-EXECABORT", "-ABORTED", "-CURRENCY", "-FROZEN", "-NOHOLD", "-HOLDENDED", "-EXCEEDSHOLD":
			isTrue = isDeclined || strings.Contains(r.text, "EXPIRED")
		case "-EXPIRED", "-FAILURE", "-UNCERTAIN":
			isTrue = true
		case "-ERR":
			isTrue = len(m.debits) == 0 && finalErrorPattern.MatchString(r.text) ||
				isDeclined && moved.to.holdsText && strings.HasPrefix(r.text, "-ERR value is not an integer")
		}
		if !isTrue {
			l.failf("reply", "request=%q got reply=%q at time=%s, but %s has %s", p.text, r.text, r.answeredAt, moved, m)
		}
	}
}

// settlementLag bounds how long a dispatcher keeps a receipt before it starts the settlement that compares the ends.
const settlementLag = time.Second

// couldKnowOfBlock reports whether the payer's shard has had, before sentAt, a receipt from the present history of the payee's.
func (l *ledger) couldKnowOfBlock(moved *leg, sentAt time.Duration) bool {
	source := l.slots.GetKeyOwner(moved.from.key)
	return !slices.ContainsFunc(l.listOwners(moved.to.key), func(destination int) bool {
		for heard, heardAt := range l.firstReceiptAt {
			if heard.shardIndex == source && heard.senderIndex == destination && heard.senderEpoch >= l.shards[destination].checker.firstEpoch && heardAt+settlementLag < sentAt {
				return false
			}
		}
		return destination != source
	})
}

// isCovered reports whether a read after one of tokens would see t.
func (l *ledger) isCovered(t transaction, tokens []string) bool {
	return slices.ContainsFunc(tokens, func(text string) bool {
		token, err := gtid.ParseToken(text)
		return err == nil && l.shards[token.Shard].checker.contains(t.frame.Position()) && token.Compare(t.id) >= 0
	})
}

func (l *ledger) countOutcomes() {
	for _, p := range l.payers.payments {
		for _, r := range p.replies {
			word, _, _ := strings.Cut(strings.ToLower(r.text[1:]), " ")
			l.statistics["reply_"+word]++
		}
	}
	for _, m := range l.movements {
		l.statistics["refunded_leg"] += len(m.refunds)
		if len(m.credits) > 0 && m.credits[0].shardIndex != m.debits[0].shardIndex {
			l.statistics["credited_leg_between_shards"]++
		} else {
			l.statistics["credited_leg_within_shard"] += len(m.credits)
		}
	}
}
