package simulator

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/serving/command/commandtest"
)

// These checks replay each account's committed transactions on a model of its holds, in simulated real time. From the log they take
// only balances, freezes, and which transaction has written a key. No held amount, deadline or clock of the product counts.

// docs/formats.md states these.
const (
	accountPrefix = 8
	frozenDebit   = 1
	frozenCredit  = 2
	heldStatus    = 18
	holdEndPrefix = "\xff\x00cascadeh"
	holdEndOffset = 22
)

// maxHoldDelay is how long after its timeout a hold may still count.
const maxHoldDelay = 2 * time.Second

// decodeBalance returns the balance in the stored value of a string or an account, and the account's freeze.
func decodeBalance(value []byte) (balance int64, freeze byte, ok bool) {
	if len(value) > 2 && value[0] == accountPrefix {
		balance, size := binary.Varint(value[2:])
		return balance, value[1] & (frozenDebit | frozenCredit), size > 0
	}
	balance, err := strconv.ParseInt(string(value[min(1, len(value)):]), 10, 64)
	return balance, 0, err == nil && value[0] == stringPrefix
}

// holdHistory is what the log has of one hold.
type holdHistory struct {
	*hold
	// placement is nil unless it was accepted.
	placement *transaction
	ends      []transaction
	// isMonotonic is false if the voters' clocks may have set its deadline, as before format version 6.
	isMonotonic bool
}

// accountChecker holds the records of a ledger by key.
type accountChecker struct {
	*ledger
	recordsByKey map[string][]record
	histories    map[*hold]*holdHistory
}

func (l *ledger) checkAccounts() {
	if l.payers.holders == nil {
		return
	}
	c := &accountChecker{l, map[string][]record{}, map[*hold]*holdHistory{}}
	for _, r := range slices.Concat(l.records...) {
		if strings.HasPrefix(r.key, holdEndPrefix) {
			r.key = holdEndPrefix + r.key[holdEndOffset:]
		}
		c.recordsByKey[r.key] = append(c.recordsByKey[r.key], r)
	}
	for _, h := range l.payers.holders.holds {
		history := &holdHistory{hold: h}
		if records := c.recordsByKey[h.key]; len(records) > 1 {
			l.failf("hold-once", "hold_key=%s has record_count=%d", h.key, len(records))
		} else if len(records) == 1 && records[0].value[1] == heldStatus {
			history.placement, history.isMonotonic = &records[0].transaction, c.hasMonotonicHolds(records[0].transaction)
		}
		for _, r := range c.recordsByKey[holdEndPrefix+h.key] {
			history.ends = append(history.ends, r.transaction)
		}
		c.histories[h] = history
	}
	for _, h := range l.payers.holders.holds {
		c.checkHold(c.histories[h])
	}
	for _, p := range l.payers.payments {
		for _, moved := range p.legs {
			c.checkLeg(p, moved)
		}
	}
	for _, a := range l.payers.accounts {
		if len(l.balances[a]) > 0 {
			c.checkStatement(a)
		}
	}
}

// findState returns the account as the transaction at sequence finds it, or with isAfter as it leaves it.
func (l *ledger) findState(a *account, t transaction, isAfter bool) (state balance, exists bool) {
	for _, b := range l.balances[a] {
		if b.id.Sequence < t.id.Sequence || isAfter && b.id.Sequence == t.id.Sequence {
			state, exists = b, true
		}
	}
	return state, exists
}

// breaksRule reports whether the payee of moved has another currency, or is frozen for credits at t.
func (l *ledger) breaksRule(moved *leg, t transaction) bool {
	payee, _ := l.findState(moved.to, t, false)
	return moved.from.currency != moved.to.currency || payee.freeze&frozenCredit != 0
}

// awaitsReversal reports whether credit is one that a forced failover has kept from before it, although another history of its shard has
// committed other frames in its place. That one may have refused the payment, which no survivor can know. Only the repair takes the credit back.
func (l *ledger) awaitsReversal(credit transaction) bool {
	checker, position := &l.shards[credit.shardIndex].checker, credit.frame.Position()
	return credit.id.Epoch.Generation() < checker.getLastCommitted().Epoch.Generation() && slices.ContainsFunc(checker.branches, func(b *branch) bool {
		last := b.getLastCommitted()
		return last.Epoch.Generation() >= credit.id.Epoch.Generation() && !b.contains(position) && checker.findAncestor(position, last.Sequence) != last
	})
}

func (c *accountChecker) getClockSpread() time.Duration { return c.maxClockOffset - c.minClockOffset }

// isSurelyActive reports whether the timeout of h cannot have passed when t was built. No wrong clock
// changes that, or before format version 6 no single one among three voters or more.
func (c *accountChecker) isSurelyActive(h *holdHistory, t transaction) bool {
	if h.isMonotonic {
		return t.frame.builtAt < h.sentAt+h.timeout
	}
	s, wrongCount, slack := c.shards[t.shardIndex], 0, c.getClockSpread()
	for _, n := range s.nodes {
		if c.payers.holders.wrongClocks[n] {
			wrongCount++
		}
	}
	if len(c.splits) == 0 && s.controller == nil && wrongCount <= min(1, (s.config.voterCount-1)/2) {
		slack = min(slack, 2*maxRightClockOffset)
	}
	return t.frame.builtAt < h.sentAt+h.timeout-slack
}

// isSurelyOver reports whether h must count as timed out in t, whose request was first sent at sentAt.
// Before format version 6, a stop of voters delays holds by its duration.
func (c *accountChecker) isSurelyOver(h *holdHistory, sentAt time.Duration, t transaction) bool {
	return h.isMonotonic && sentAt > h.placement.frame.builtAt+h.timeout+maxHoldDelay+c.sumPauses(h, t)
}

// computeHeldRange returns the least and the most that a's holds reserve after t.
func (c *accountChecker) computeHeldRange(a *account, sentAt time.Duration, t transaction) (least, most int64) {
	isReached := func(other transaction) bool { return other.id.Sequence <= t.id.Sequence }
	for _, h := range c.histories {
		if h.from != a || h.placement == nil || !isReached(*h.placement) || slices.ContainsFunc(h.ends, isReached) {
			continue
		}
		if c.isSurelyActive(h, t) {
			least += h.amount
		}
		if !c.isSurelyOver(h, sentAt, t) {
			most += h.amount
		}
	}
	return least, most
}

// checkSpending checks the transaction in which a request has debited or reserved an amount of a.
func (c *accountChecker) checkSpending(text string, a *account, t transaction, isCapture bool) {
	before, _ := c.findState(a, t, false)
	after, _ := c.findState(a, t, true)
	if before.freeze&frozenDebit != 0 {
		c.failf("freeze", "request=%q was accepted in transaction=%s, while account=%s was frozen", text, t, a.key)
	}
	if held, _ := c.computeHeldRange(a, 0, t); !isCapture && after.value-held < a.floor {
		c.failf("floor", "request=%q leaves account=%s with balance=%d and held=%d in transaction=%s", text, a.key, after.value, held, t)
	}
}

// checkInsufficient checks that the decline of a request for amount was due.
func (c *accountChecker) checkInsufficient(text, key string, a *account, amount int64, sentAt time.Duration, replies []reply) {
	if records := c.recordsByKey[key]; len(records) > 0 && hasReply(replies, "-INSUFFICIENT") {
		state, _ := c.findState(a, records[0].transaction, false)
		if _, held := c.computeHeldRange(a, sentAt, records[0].transaction); state.value-held-amount >= a.floor {
			c.failf("hold-timeout", "request=%q was declined in transaction=%s, with balance=%d and at most held=%d", text, records[0].transaction, state.value, held)
		}
		c.statistics["checked_insufficient"]++
	}
}

func hasReply(replies []reply, prefixes ...string) bool {
	return slices.ContainsFunc(replies, func(r reply) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(r.text, prefix) })
	})
}

func (c *accountChecker) checkHold(h *holdHistory) {
	if len(h.ends) > 1 {
		c.failf("hold-once", "hold_key=%s has ends=%v", h.key, h.ends)
	}
	if c.hasOwnerLostWrites(h.key) {
		return
	}
	if isPlaced := h.placement != nil; hasReply(h.replies, "[") && !isPlaced || hasReply(h.replies, "-INSUFFICIENT", "-FROZEN", "-NOACCOUNT") && isPlaced {
		c.failf("reply", "request=%q has replies=%v and placement=%v", h.text, h.replies, h.placement)
	}
	if c.checkInsufficient(h.text, h.key, h.from, h.amount, h.sentAt, h.replies); h.placement == nil {
		return
	}
	c.statistics["placed_hold"]++
	c.checkSpending(h.text, h.from, *h.placement, false)
	if hasReply(h.releaseReplies, "[") {
		if c.statistics["released_hold"]++; len(h.ends) == 0 || c.isSurelyOver(h, h.releaseSentAt, h.ends[0]) {
			c.failf("hold-timeout", "request=%q, placed in %s, was released in %v by a request from time=%s", h.text, h.placement, h.ends, h.releaseSentAt)
		}
	}
	// Once a client has heard of the timeout, nothing else may end the hold.
	for _, r := range h.releaseReplies {
		if !strings.Contains(r.text, "status=expired") {
			continue
		}
		if c.statistics["expired_hold"]++; len(h.ends) > 0 {
			c.failf("hold-once", "request=%q had timed out at time=%s, and has ends=%v", h.text, r.answeredAt, h.ends)
		}
		if c.isSurelyActive(h, transaction{shardIndex: h.placement.shardIndex, frame: builtFrame{builtAt: r.answeredAt}}) {
			c.failf("hold-timeout", "request=%q from time=%s had timed out at time=%s", h.text, h.sentAt, r.answeredAt)
		}
	}
}

func (c *accountChecker) checkLeg(p *payment, moved *leg) {
	m, h := c.getMovements(moved), c.histories[moved.hold]
	if len(m.credits) > 0 && moved.from.currency != moved.to.currency {
		c.failf("currency", "%s is credited: %s", moved, m)
	}
	// A repair restores a capture even if the hold has ended again. Nothing may end it after that.
	if h != nil && len(m.debits) > 0 && slices.ContainsFunc(h.ends, func(end transaction) bool { return end.id.Sequence > m.debits[0].id.Sequence }) {
		c.failf("hold-once", "hold_key=%s has ends=%v after its capture: %s", h.key, h.ends, m)
	}
	if c.isAffectedByLoss(p) {
		return
	}
	if len(p.legs) == 1 && len(m.credits) > 0 && c.breaksRule(moved, m.credits[0]) {
		c.failf("freeze", "%s is credited while its payee is frozen: %s", moved, m)
	}
	if len(m.debits) > 0 {
		c.checkSpending(p.text, moved.from, m.debits[0], h != nil)
	}
	switch {
	case h == nil && !p.isAtomic:
		c.checkInsufficient(p.text, moved.key, moved.from, moved.amount, p.sentAt, p.replies)
	case h != nil && len(m.debits) > 0:
		c.checkCapture(p, moved, h, m.debits[0])
	case h != nil && !p.isAtomic && len(h.ends) == 0 && hasReply(p.replies, "-CURRENCY", "-NOACCOUNT", "-FROZEN to_key", "-OVERFLOW"):
		c.failf("hold-once", "the payee has refused request=%q, and its hold has not ended", p.text)
	}
}

func (c *accountChecker) checkCapture(p *payment, moved *leg, h *holdHistory, debit transaction) {
	c.statistics["captured_hold"]++
	isAlsoCaptured := slices.ContainsFunc(c.payers.legs, func(other *leg) bool {
		return other != moved && other.hold == moved.hold && len(c.getMovements(other).debits) > 0
	})
	switch {
	case h.placement == nil || moved.amount > h.amount:
		c.failf("hold-amount", "%s captures request=%q, whose placement=%v", moved, h.text, h.placement)
	case isAlsoCaptured || hasReply(h.releaseReplies, "[") || len(h.ends) == 0:
		c.failf("hold-once", "%s captures request=%q, which has ends=%v and release_replies=%v", moved, h.text, h.ends, h.releaseReplies)
	case c.isSurelyOver(h, p.sentAt, debit):
		c.failf("hold-timeout", "%s, sent at time=%s, captures request=%q, placed in %s", moved, p.sentAt, h.text, h.placement)
	}
}

// readWords runs a read on contents, and returns the words of its reply.
func readWords(contents *database, format string, values ...any) []string {
	reply := formatReply([]byte(commandtest.ExecuteRead(contents, strings.Fields(fmt.Sprintf(format, values...))...)))
	return strings.Fields(strings.NewReplacer("[", "", "]", "").Replace(reply))
}

// mayBeExpired reports whether the simulator has asked an owner of a to expire the line that t has written for moved.
// A time-ordered record expires by the time in its key, and a copy by the clock that has stamped it.
func (c *accountChecker) mayBeExpired(a *account, moved *leg, t transaction) bool {
	lineTime := t.committedAt
	if c.requiresTimedKeys {
		lineTime = min(moved.drawnAt, t.frame.builtAt+c.minClockOffset)
	}
	return slices.ContainsFunc(c.listOwners(a.key), func(owner int) bool {
		horizon, isRequested := c.payers.expiryHorizons[owner]
		return isRequested && lineTime <= horizon
	})
}

// checkStatement compares what the last committed state shows of a with the changes of its balance in the log.
func (c *accountChecker) checkStatement(a *account) {
	const fieldCount = 5 // The memos are empty.
	s := c.shards[c.listOwners(a.key)[0]]
	for _, owner := range c.listOwners(a.key) {
		if c.shards[owner].hasSlots() {
			s = c.shards[owner]
		}
	}
	last := s.checker.getLastCommitted()
	contents, previous := s.findDatabase(last), c.balances[a][0].value
	if previous != a.openingBalance {
		previous = 0
	}
	var expected, actual []string
	mayBeExpired := map[string]bool{}
	for _, b := range c.balances[a] {
		if amount := b.value - previous; amount != 0 {
			moved := c.payers.legs[max(amount, -amount)-firstAmount]
			counterparty := moved.from
			if counterparty == a {
				counterparty = moved.to
			}
			line := fmt.Sprint(moved.key, " ", counterparty.key, " ", amount, " ", b.value)
			expected, previous, mayBeExpired[line] = append(expected, line), b.value, c.mayBeExpired(a, moved, b.transaction)
		}
	}
	for cursor := ""; cursor != "0"; {
		words := readWords(contents, "STATEMENT %s BEFORE 0%s COUNT 7", a.key, cursor)
		if cursor = words[0]; cursor[0] == '-' {
			c.failf("statement", "account=%s has reply=%q", a.key, words)
		}
		for fields := range slices.Chunk(words[1:], fieldCount) {
			actual = append(actual, strings.Join(fields[:fieldCount-1], " "))
		}
	}
	slices.Reverse(actual)
	expected = slices.DeleteFunc(expected, func(line string) bool { return mayBeExpired[line] && !slices.Contains(actual, line) })
	if c.statistics["statement_line"] += len(actual); !slices.Equal(actual, expected) {
		c.failf("statement", "account=%s has lines=%q, expected %q", a.key, actual, expected)
	}
	c.checkPastBalances(a, s, contents)
	if f := s.clusterShard.frames[last]; f.Frame != nil && !c.hasOwnerLostWrites(a.key) {
		final := transaction{s.clusterShard.shardIndex, last.GTID, f, 0}
		c.checkLiveHolds(a, contents, final)
		least, most := c.computeHeldRange(a, f.builtAt-time.Second, final)
		if held, _ := strconv.ParseInt(readWords(contents, "ACCOUNT.GET %s", a.key)[3], 10, 64); held < least || held > most {
			c.failf("hold-amount", "account=%s ends with held=%d, expected %d to %d", a.key, held, least, most)
		}
	}
}

// checkLiveHolds checks that contents, the state after t, has the record of each hold of a that cannot have ended.
func (c *accountChecker) checkLiveHolds(a *account, contents *database, t transaction) {
	for _, placed := range c.payers.holders.holds {
		if h := c.histories[placed]; h.from == a && h.placement != nil && len(h.ends) == 0 && c.isSurelyActive(h, t) {
			if status := readWords(contents, "HGET %s status", h.key); !slices.Equal(status, []string{"held"}) {
				c.failf("hold-timeout", "request=%q from time=%s ends with status=%q", h.text, h.sentAt, status)
			}
		}
	}
}

// checkPastBalances asks earlier states for the latest time that they answer. The last state must give the same answer.
func (c *accountChecker) checkPastBalances(a *account, s *simulation, contents *database) {
	if c.getClockSpread() >= shardclock.MaxHybridLead {
		return
	}
	for _, b := range c.balances[a] {
		earlier := c.shards[b.shardIndex].findDatabase(b.frame.Position())
		_, timeMs, _ := strings.Cut(readWords(earlier, "BALANCE %s AT %d", a.key, startTime.Add(endlessTimeout).UnixMilli())[4], "applied_time_ms=")
		timeMs = strings.TrimSuffix(timeMs, ",")
		first, final := readWords(earlier, "BALANCE %s AT %s", a.key, timeMs)[0], readWords(contents, "BALANCE %s AT %s", a.key, timeMs)[0]
		if c.statistics["past_balance"]++; first != final && final != "-EXPIRED" || first == "-STALE" {
			c.failf("statement", "account=%s had balance=%s at time_ms=%s after transaction=%s, and has %s on shard=%d", a.key, first, timeMs, b.transaction, final, s.clusterShard.shardIndex)
		}
	}
}
