package simulator

import (
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// endlessTimeout outlasts every jump of a clock.
const endlessTimeout = 8000 * time.Hour

// holders extends the payers with accounts, holds and freezes. It is nil if they pay between plain balances.
type holders struct {
	holds []*hold
	// wrongClocks holds the nodes whose wall clock has been off by more than maxRightClockOffset.
	wrongClocks map[*node]bool
	// formatVersion is the one at which the shards start.
	formatVersion shard.FormatVersion
	// receivedAt has the time at which a process has appended each frame that commits the shard's time.
	receivedAt map[frameReceipt]time.Duration
	pauses     []holdPause
	// convertingFrames holds the frames that commit the time at format version 6, by a primary that has read a majority's clocks.
	convertingFrames map[gtid.Position]bool
}

const maxRightClockOffset = 5 * time.Millisecond

// hold is a HOLD and its RELEASE, if that is ever sent. Its captures are legs.
type hold struct {
	key, text               string
	from                    *account
	amount                  int64
	timeout                 time.Duration
	sentAt, releaseSentAt   time.Duration
	replies, releaseReplies []reply
}

// RunAccounts is RunCluster, RunLosses or RunSplitPayments with accounts in place of plain balances.
func RunAccounts(seed uint64, trace io.Writer) (Statistics, error) {
	c := newAccountCluster(seed, trace, shard.MaxFormatVersion)
	switch seed % 4 {
	case 0:
		return c.runLosses()
	case 1:
		return c.runSplitPayments()
	}
	return c.runAccountFaults()
}

// RunAccountUpgrades is RunCluster with accounts, on shards that activate format version 6 during the faults.
func RunAccountUpgrades(seed uint64, trace io.Writer) (Statistics, error) {
	return newAccountCluster(seed, trace, shard.FormatVersion5).runAccountFaults()
}

func newAccountCluster(seed uint64, trace io.Writer, version shard.FormatVersion) *cluster {
	c := newCluster(newEnvironment(newRandom(seed), trace))
	c.payers.holders = &holders{
		wrongClocks: map[*node]bool{}, formatVersion: version, receivedAt: map[frameReceipt]time.Duration{}, convertingFrames: map[gtid.Position]bool{},
	}
	return c
}

func (c *cluster) runAccountFaults() (Statistics, error) {
	c.payers.retention = drawMilliseconds(c.random, 0, 0, 0, 0, 1000, 5000)
	return c.runShards(2, func(config config) func() {
		config.formatVersion = c.payers.holders.formatVersion
		s := c.addShard(config)
		if c.drawChance(0.7) { // Before format version 6, the times of holds are checked closely only while few clocks are wrong.
			for _, n := range s.nodes {
				n.clockOffset = 0
			}
			s.nodes[c.random.IntN(config.voterCount)].clockOffset = drawElement(c.random, 0, 0, -time.Hour, time.Hour, -20*time.Second, 20*time.Second)
		}
		return s.runFaultScript
	})
}

// addLedgerAccounts adds a rich payer, a poor one, one in another currency, one whose balance often overflows, and a payee that is opened late.
func (p *payers) addLedgerAccounts(tag string) {
	addAccount := func(added *account, delay time.Duration) {
		added.key, added.tag, p.accounts = tag+added.key, tag, append(p.accounts, added)
		text := fmt.Sprintf("ACCOUNT.OPEN %s CURRENCY %s FLOOR %d", added.key, added.currency, added.floor)
		if added.openingBalance != 0 {
			text = fmt.Sprintf("CASCADE.IMPORT %s %s 0 none %d", added.key, added.currency, added.openingBalance)
		}
		p.schedule(delay, func() { p.sendWithRetries(added.key, text, math.MaxInt, func(reply) {}) })
	}
	addAccount(&account{key: "rich", currency: "EUR", floor: -1000 * firstAmount, isPayer: true}, 0)
	addAccount(&account{key: "poor", currency: "EUR", floor: -4 * firstAmount, isPayer: true}, 0)
	addAccount(&account{key: "dollars", currency: "USD"}, 0)
	if p.hasFullAccounts && p.drawChance(0.3) {
		addAccount(&account{key: "full", currency: "EUR", openingBalance: math.MaxInt64 - p.random.Int64N(2*firstAmount), isPayer: true}, 0)
	}
	addAccount(&account{key: "late", currency: "EUR"}, p.drawDuration(0, 2*paymentDuration))
}

// sendLedgerRequests accompanies each payment.
func (p *payers) sendLedgerRequests() {
	if p.drawChance(0.4) {
		p.sendHold()
	}
	if p.drawChance(0.05) {
		frozen := drawElement(p.random, p.accounts...)
		for index, freeze := range []string{drawElement(p.random, "DEBIT", "CREDIT", "BOTH"), "NONE"} {
			text := fmt.Sprintf("IDEMPOTENT %s %d freeze%d-%d ACCOUNT.FREEZE %[1]s %[5]s", frozen.key, startTime.Add(p.now).UnixMilli(), len(p.payments), index, freeze)
			p.schedule(time.Duration(index)*p.drawDuration(0, time.Second), func() { p.sendWithRetries(frozen.key, text, retryCount, func(reply) {}) })
		}
	}
}

func (p *payers) sendHold() {
	from := p.drawAccount(func(a *account) bool { return a.isPayer })
	h := &hold{from: from, sentAt: p.now, amount: int64(firstAmount + len(p.legs) + p.random.IntN(200))}
	h.key = fmt.Sprint(from.tag, "hold", len(p.holders.holds), p.formatPaymentID())
	h.timeout = drawElement(p.random, 50*time.Millisecond, 500*time.Millisecond, 2*time.Second, 5*time.Second, endlessTimeout)
	if p.retention == time.Second { // A live hold stops expiry, which these seeds are to reach.
		h.timeout = min(h.timeout, 5*time.Second)
	}
	h.text = fmt.Sprintf("HOLD %s %s %d TIMEOUT %d", h.key, from.key, h.amount, h.timeout.Milliseconds())
	p.holders.holds = append(p.holders.holds, h)
	p.sendWithRetries(h.key, h.text, drawElement(p.random, 1, retryCount, retryCount), func(r reply) { h.replies = append(h.replies, r) })
	if p.drawChance(0.4) {
		p.schedule(p.drawSkewedDuration(8*time.Second), func() {
			if h.releaseSentAt = p.now; !p.isStopped {
				p.sendWithRetries(h.key, "RELEASE "+h.key, retryCount, func(r reply) { h.releaseReplies = append(h.releaseReplies, r) })
			}
		})
	}
}

// drawHold returns one of the latest holds of tag for a leg to capture, or nil.
func (p *payers) drawHold(tag string) *hold {
	const candidateCount = 4
	if p.holders == nil || p.drawChance(0.6) {
		return nil
	}
	holds := slices.DeleteFunc(slices.Clone(p.holders.holds), func(h *hold) bool { return h.from.tag != tag })
	if len(holds) == 0 {
		return nil
	}
	return drawElement(p.random, holds[max(len(holds)-candidateCount, 0):]...)
}
