package client

import (
	"sync"
	"time"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/serving/fairshare"
	"example.com/cascade/internal/serving/routing"
)

var saturatedPayeeReply = routing.EncodeError(errorcode.QualifyForResend(errorcode.FormatOverload("the payee's shard is too slow for the rate of payments to it")))

// creditLimiter refuses the single payments to one shard that it cannot credit. Their payers' shards
// would debit them, and keep a backlog that outlasts the overload. It is safe for concurrent use.
type creditLimiter struct {
	createdAt time.Time

	mutex   sync.Mutex
	backlog fairshare.BacklogLimiter
	// callCount counts the unfinished payments, and firstAttemptCount those without any reply. The others may have been credited long ago.
	callCount, firstAttemptCount int
}

// findCreditLimiter returns nil unless requests is one payment to another shard. Refusing a part of a batch would change its order.
func (c *Client) findCreditLimiter(requests []request, buildCommand func(index int) []string) *creditLimiter {
	if len(requests) != 1 || !requests[0].hasKey {
		return nil
	}
	if payee := c.findPayeeShard(buildCommand(0)); payee != nil && payee.index != c.cluster.GetSlots().GetOwner(requests[0].slot) {
		return &payee.creditLimiter
	}
	return nil
}

// tryBegin reports whether a payment may be sent. If so, endFirstAttempt and end must follow.
func (l *creditLimiter) tryBegin(now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.backlog.ShouldRefuse(now.Sub(l.createdAt), l.firstAttemptCount) {
		return false
	}
	l.callCount++
	l.firstAttemptCount++
	return true
}

func (l *creditLimiter) endFirstAttempt() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.firstAttemptCount--
}

// end follows the call of payment, which has begun at startedAt.
func (l *creditLimiter) end(payment *request, startedAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A payment that was late without being pending has waited for its payer's shard, and an error may not have involved the payee's.
	age := time.Since(startedAt)
	if l.callCount--; payment.pendingErr == nil && payment.reply.Error() == nil && (age < fairshare.MaxSoleDelay || !payment.answeredAt.IsZero()) {
		l.backlog.RecordReply(startedAt.Sub(l.createdAt)+age, age, true, func() int { return l.callCount })
	}
}
