package checker

import (
	"math"
	"slices"
	"time"
)

const expiredCode = "EXPIRED"

// listExpiryTimes returns the time from which each payment may expire.
func (r *Record) listExpiryTimes() []time.Duration {
	times := slices.Repeat([]time.Duration{math.MaxInt64}, len(r.Payments))
	for index := range r.Operations {
		if attempt := &r.Operations[index]; attempt.Kind == KindTransfer && r.PaymentRetention > 0 {
			times[attempt.Payment] = min(times[attempt.Payment], attempt.Start+r.PaymentRetention)
		}
	}
	return times
}

// restoreExpiredPayments copies from the change feed the absent records that may have
// expired by now. They must still explain every reply and balance.
func (r *Record) restoreExpiredPayments(now time.Duration) {
	expiryTimes := r.listExpiryTimes()
	for _, run := range r.Feeds {
		for _, change := range run.Changes {
			if !change.isCommitted() || change.Index < 0 || change.Index >= len(r.Payments) {
				continue
			}
			if payment := &r.Payments[change.Index]; payment.Outcome == OutcomeAbsent && now >= expiryTimes[change.Index] {
				payment.Outcome, payment.GTID = change.Outcome, change.GTID
			}
		}
	}
}

// checkExpiry checks that no payment gets EXPIRED early, and that none is usable afterwards.
func (c *checker) checkExpiry() {
	refusals := map[int]*Operation{}
	for _, attempt := range c.operations {
		if attempt.Kind != KindTransfer {
			continue
		}
		refusal := refusals[attempt.Payment]
		if refusal != nil && refusal.End < attempt.Start && attempt.isAnswered() {
			c.addViolation(PromiseExpiry, "payment=%d had expired in %s, but not in %s", attempt.Payment, refusal, attempt)
		}
		if attempt.Error != expiredCode {
			continue
		}
		if c.ExpiredCount++; attempt.End < c.expiryTimes[attempt.Payment] {
			c.addViolation(PromiseExpiry, "payment=%d had expired in %s, despite payment_retention=%v", attempt.Payment, attempt, c.record.PaymentRetention)
		}
		if refusal == nil || attempt.End < refusal.End {
			refusals[attempt.Payment] = attempt
		}
	}
}
