package simulator

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

const (
	// maxPaymentCount bounds the cost of a seed. paymentDuration outlasts the faults of most.
	maxPaymentCount = 400
	paymentDuration = 20 * time.Second
	// firstAmount is that of the first leg. Each later one pays 1 more, so an amount identifies its leg in any log.
	firstAmount = 1000
	// attemptTimeout is the longest that a client waits before its next attempt.
	attemptTimeout = 1500 * time.Millisecond
	// retryCount is the number of attempts after which a persistent client stops.
	retryCount = 12
)

// payers are the clients of a cluster that open accounts and pay. They record each request and each reply.
type payers struct {
	// excludedPayments has those that excludeUnsharedPayments has taken out of payments.
	excludedPayments []*payment
	*cluster
	accounts []*account
	payments []*payment
	// legs is indexed by the amount minus firstAmount.
	legs      []*leg
	isStopped bool
	// isPaused ends the random payments, and not the expiry.
	isPaused bool
	// accountPadding ends the key of each plain balance.
	accountPadding string
	// tagCount is the number of hash tags in each of the first shards.
	tagCount int
	// hasFullAccounts gives each tag an account near overflow.
	hasFullAccounts bool
	// atomicShare is the probability that a request is an ATOMIC.
	atomicShare float64
	// retention is 0 if no payment expires.
	retention time.Duration
	// expiryHorizons holds for each shard the latest time up to which it has been asked to expire payments.
	expiryHorizons map[int]time.Duration
	// keepsJournals makes ages count from the last agreement of the channels, as on a node. Otherwise payments expire sooner.
	keepsJournals bool
	holders       *holders
}

// account is a key with a balance. A payee need not be opened in time.
type account struct {
	key, tag       string
	openingBalance int64
	isPayer        bool
	// currency is empty for a plain balance.
	currency string
	floor    int64
	// holdsText says that the key holds a string that is no integer.
	holdsText bool
}

// payment is a TRANSFER, or an ATOMIC of several. Every attempt has the same text.
type payment struct {
	text     string
	isAtomic bool
	legs     []*leg
	replies  []reply
	sentAt   time.Duration
	// earlyReplies have reported it as paid while its stored status was pending.
	earlyReplies []reply
}

// leg is one TRANSFER, or the CAPTURE of hold.
type leg struct {
	key      string
	from, to *account
	amount   int64
	hold     *hold
	drawnAt  time.Duration
	// isRetriedAlone says that a client has also sent this leg of an ATOMIC as a request of its own.
	isRetriedAlone bool
}

func (l *leg) String() string {
	return fmt.Sprintf("payment_key=%s from=%s to=%s amount=%d", l.key, l.from.key, l.to.key, l.amount)
}

// reply is what a node has answered to an attempt, whether or not it reached the client.
type reply struct {
	text               string
	sentAt, answeredAt time.Duration
}

// isFinal reports whether the reply tells the client to stop retrying.
func (r reply) isFinal() bool {
	return !slices.ContainsFunc([]string{failurePrefix, "-UNCERTAIN", "[pending"}, func(prefix string) bool { return strings.HasPrefix(r.text, prefix) })
}

func (p *payers) start() {
	for tagCount, number := 0, 0; tagCount < p.tagCount*len(p.shards); number++ {
		if tag := fmt.Sprintf("{%d}", number); p.slots.GetKeyOwner(tag) == tagCount/p.tagCount {
			p.addAccounts(tag)
			tagCount++
		}
	}
	interval := paymentDuration / time.Duration(drawElement(p.random, maxPaymentCount/8, maxPaymentCount/2, maxPaymentCount))
	var pay func()
	pay = func() {
		if !p.isStopped && !p.isPaused && len(p.payments) < maxPaymentCount {
			p.sendPayment(p.drawPayment(), drawElement(p.random, 1, retryCount, retryCount))
			if p.holders != nil {
				p.sendLedgerRequests()
			}
			// Bursts put several payments into one frame and one delivery.
			p.schedule(p.drawDuration(0, drawElement(p.random, time.Millisecond, 4*interval)), pay)
		}
	}
	p.schedule(p.drawDuration(0, time.Second), pay)
	if p.retention > 0 {
		p.expiryHorizons = map[int]time.Duration{}
		p.expirePayments()
	}
}

// addAccounts adds a rich payer, a poor one, one whose balance often overflows, and a payee that is opened late.
func (p *payers) addAccounts(tag string) {
	if p.holders != nil {
		p.addLedgerAccounts(tag)
		return
	}
	addAccount := func(name string, balance int64, isPayer bool, delay time.Duration) {
		added := &account{key: tag + name + p.accountPadding, tag: tag, openingBalance: balance, isPayer: isPayer}
		p.accounts = append(p.accounts, added)
		p.schedule(delay, func() { p.openAccount(added) })
	}
	addAccount("rich", 1000*firstAmount, true, 0)
	addAccount("poor", 3*firstAmount, true, 0)
	if p.hasFullAccounts {
		addAccount("full", math.MaxInt64-p.random.Int64N(2*firstAmount), true, 0)
	}
	addAccount("late", 0, false, p.drawDuration(0, 2*paymentDuration))
}

func (p *payers) openAccount(a *account) {
	p.sendWithRetries(a.key, fmt.Sprintf("SET %s %d NX", a.key, a.openingBalance), math.MaxInt, func(reply) {})
}

func (p *payers) drawAccount(isSuitable func(*account) bool) *account {
	return drawElement(p.random, slices.DeleteFunc(slices.Clone(p.accounts), func(a *account) bool { return !isSuitable(a) })...)
}

func (p *payers) drawPayment() *payment {
	drawn, tag := &payment{isAtomic: p.drawChance(p.atomicShare), sentAt: p.now}, drawElement(p.random, p.accounts...).tag
	legCount, prefix := 1, ""
	if drawn.isAtomic {
		legCount, prefix = 1+p.random.IntN(3), " DO 5 "
		drawn.text = p.formatAtomicHeader(tag)
	}
	for range legCount {
		isLocal, needsPayer := p.drawChance(0.15), p.drawChance(0.7)
		added := &leg{key: tag + p.formatPaymentID(), amount: int64(firstAmount + len(p.legs))}
		added.from = p.drawAccount(func(a *account) bool { return a.isPayer && a.tag == tag })
		name, source := "TRANSFER", added.from.key
		if added.hold = p.drawHold(tag); added.hold != nil {
			name, source, added.from = "CAPTURE", added.hold.key, added.hold.from
		}
		added.to = p.drawAccount(func(a *account) bool {
			return a != added.from && (a.tag == tag) == isLocal && (a.isPayer || !needsPayer)
		})
		added.drawnAt = p.now
		p.legs, drawn.legs = append(p.legs, added), append(drawn.legs, added)
		drawn.text += fmt.Sprintf("%s%s %s %s %s %d", prefix, name, added.key, source, added.to.key, added.amount)
	}
	p.payments = append(p.payments, drawn)
	return drawn
}

func (p *payers) formatAtomicHeader(tag string) string {
	return fmt.Sprintf("ATOMIC %s %d request%d", tag, startTime.Add(p.now).UnixMilli(), len(p.payments))
}

func (p *payers) formatPaymentID() string {
	if !p.requiresTimedKeys {
		return fmt.Sprintf("payment%04d", len(p.legs))
	}
	keyTime := startTime.Add(p.now).UnixMilli()
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", keyTime>>16, keyTime&0xffff, len(p.legs))
}

func (p *payers) sendPayment(sent *payment, maxAttemptCount int) {
	p.sendWithRetries(sent.legs[0].key, sent.text, maxAttemptCount, func(r reply) {
		sent.replies = append(sent.replies, r)
		p.recordPendingStatus(sent, r)
	})
}

// recordPendingStatus reads the status of a payment that r reports as paid, from the committed state of its payer's shard.
func (p *payers) recordPendingStatus(sent *payment, r reply) {
	if len(p.splits) > 0 || !hasReply([]reply{r}, "[ok", "[duplicate") {
		return
	}
	s := p.shards[p.slots.GetKeyOwner(sent.legs[0].key)]
	if slices.Contains(readWords(s.findDatabase(s.checker.getLastCommitted()), "HGET %s status", sent.legs[0].key), "pending") {
		sent.earlyReplies = append(sent.earlyReplies, r)
	}
}

// sendWithRetries sends text to the owner of key until a final reply arrives. It passes every reply to record.
func (p *payers) sendWithRetries(key, text string, maxAttemptCount int, record func(reply)) {
	isAnswered := false
	var attempt func()
	attempt = func() {
		if maxAttemptCount--; isAnswered || maxAttemptCount < 0 {
			return
		}
		sentAt, owner := p.now, p.slots.GetKeyOwner(key)
		p.links.transmitToShard(clientSide, owner, func(s *server) {
			s.submitRequest(text, func(replyText string) {
				answer := reply{replyText, sentAt, p.now}
				s.tracef(s.id, "  request %q: %s", text, replyText)
				record(answer)
				p.links.transmit(owner, clientSide, func() { isAnswered = isAnswered || answer.isFinal() })
			})
		})
		p.schedule(p.drawSkewedDuration(attemptTimeout)+attemptTimeout/8, attempt)
	}
	attempt()
}

// expirePayments asks the primaries to expire the payments that are older than retention, as a node does.
func (p *payers) expirePayments() {
	if p.isStopped {
		return
	}
	horizon := p.now - p.retention
	p.links.transmitToShard(clientSide, p.random.IntN(len(p.shards)), func(s *server) {
		horizon := horizon
		if p.keepsJournals {
			agreedAt, isKnown := s.getAgreementTime()
			if horizon = agreedAt - p.retention; !isKnown {
				return
			}
			p.statistics["expiry_by_agreement"]++
		}
		p.expiryHorizons[s.clusterShard.shardIndex] = max(p.expiryHorizons[s.clusterShard.shardIndex], horizon)
		commitTimes := s.checker.findBranch(s.progress.LeaderEpoch).commitTimes
		count, _ := slices.BinarySearch(commitTimes, horizon)
		sequence := min(gtid.Sequence(max(count-1, 0)), s.storage.getApplied())
		s.executor.AdvanceHorizons(writeset.Horizons{Sequence: sequence, Time: writeset.KeyTime(startTime.Add(horizon).UnixMilli())}, math.MaxInt64)
	})
	p.schedule(p.drawDuration(0, time.Second), p.expirePayments)
}
