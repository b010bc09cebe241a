package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/internal/model/gtid"
)

// classifyCrossShardError counts a refusal as unknown, because it covers only the library's last attempt.
func classifyCrossShardError(message string) Outcome {
	switch code := parseErrorCode(redis.Error(message)); {
	case code == "INSUFFICIENT":
		return OutcomeInsufficient
	case code == "NOACCOUNT":
		return OutcomeNoAccount
	case code == "ABORTED":
		return OutcomeAborted
	case code == "UNCERTAIN", code == "CHANNEL", code != "EXECABORT" && code != expiredCode && slices.Contains(refusalCodes, code), isIssueTimeError(redis.Error(message)):
		return OutcomeUnknown
	}
	return OutcomeInvalid
}

// timedAmounts sums the amounts of events up to any time.
type timedAmounts []timedAmount

type timedAmount struct {
	time   time.Duration
	amount int64
}

// accumulate must precede sumBefore.
func (s timedAmounts) accumulate() {
	slices.SortFunc(s, func(a, b timedAmount) int { return cmp.Compare(a.time, b.time) })
	for index := 1; index < len(s); index++ {
		s[index].amount += s[index-1].amount
	}
}

func (s timedAmounts) sumBefore(limit time.Duration) int64 {
	if count := sort.Search(len(s), func(index int) bool { return s[index].time >= limit }); count > 0 {
		return s[count-1].amount
	}
	return 0
}

// accountHistory bounds a balance by the changes that may have happened, from the time of
// their first request, and those that must have, from the time of the reply that says so.
type accountHistory struct {
	mayRise, hasRisen, mayFall, hasFallen timedAmounts
	change                                int64
}

// checkCrossShard checks PromiseConservation from the clients' record alone.
func (c *checker) checkCrossShard() {
	record := c.record.CrossShard
	if record == nil {
		return
	}
	c.CrossShardCounts = map[Outcome]int{}
	histories := make([]accountHistory, len(record.Accounts))
	for _, payment := range record.Payments {
		c.checkCrossShardOutcome(payment)
		c.checkCrossShardReplies(payment)
		payment.addToHistories(histories)
	}
	var difference int64
	for index, account := range record.Accounts {
		history, expected := &histories[index], int64(absentBalance)
		if !account.IsAbsent {
			expected = crossShardBalance + history.change
			difference += account.FinalBalance - crossShardBalance
		}
		if account.FinalBalance != expected {
			c.addViolation(PromiseConservation, "key=%s of shard=%d finally has balance=%d, but its payments give %d", account.Key, account.Shard, account.FinalBalance, expected)
		}
		for _, amounts := range []timedAmounts{history.mayRise, history.hasRisen, history.mayFall, history.hasFallen} {
			amounts.accumulate()
		}
	}
	if difference != 0 {
		c.addViolation(PromiseConservation, "the sum of all balances has changed by amount=%d", difference)
	}
	for _, read := range record.Reads {
		history := &histories[read.Account]
		lowest := crossShardBalance + history.hasRisen.sumBefore(read.Start) - history.mayFall.sumBefore(read.End)
		highest := crossShardBalance + history.mayRise.sumBefore(read.End) - history.hasFallen.sumBefore(read.Start)
		if read.Balance < lowest || read.Balance > highest {
			c.addViolation(PromiseConservation, "a read of key=%s from %v to %v has balance=%d, but the replies so far give %d to %d",
				record.Accounts[read.Account].Key, read.Start, read.End, read.Balance, lowest, highest)
		}
	}
}

func (p *CrossShardPayment) isPaid() bool {
	return slices.ContainsFunc(p.Legs, func(leg Leg) bool { return leg.Outcome == OutcomeOK })
}

// listCauses returns the declines that the payment's terms justify.
func (p *CrossShardPayment) listCauses(accounts []Account) (causes []Outcome) {
	for _, leg := range p.Legs {
		if accounts[leg.To].IsAbsent {
			causes = append(causes, OutcomeNoAccount)
		}
		if leg.Amount > maxAmount {
			causes = append(causes, OutcomeInsufficient)
		}
	}
	if len(causes) > 0 && len(p.Legs) > 1 {
		causes = append(causes, OutcomeAborted)
	}
	return causes
}

// checkCrossShardOutcome checks that all legs are paid or none, and that only the terms cause a decline, never a fault.
func (c *checker) checkCrossShardOutcome(payment *CrossShardPayment) {
	causes, isPaid := payment.listCauses(c.record.CrossShard.Accounts), payment.isPaid()
	for _, leg := range payment.Legs {
		if isPaid && (leg.Outcome != OutcomeOK || len(causes) > 0) || !isPaid && leg.Outcome != OutcomeAbsent && !slices.Contains(causes, leg.Outcome) {
			c.addViolation(PromiseConservation, "key=%s finally has status=%s in a payment with legs=%+v, whose terms allow declines=%v", leg.Key, leg.Outcome, payment.Legs, causes)
		}
	}
}

func (c *checker) checkCrossShardReplies(payment *CrossShardPayment) {
	okCount := 0
	for _, attempt := range payment.Attempts {
		hasOutcome := func(leg Leg) bool { return leg.Outcome == attempt.Outcome }
		isConsistent := c.isSameToken(attempt.Token, payment.Legs[0].Token)
		switch c.CrossShardCounts[attempt.Outcome]++; attempt.Outcome {
		case OutcomeUnknown:
			continue
		case OutcomeOK:
			okCount++
			isConsistent = isConsistent && payment.isPaid() && okCount == 1
		case OutcomeDuplicate:
			isConsistent = isConsistent && payment.isPaid()
		case OutcomePending:
		case OutcomeInvalid:
			isConsistent = false
		default:
			isConsistent = !payment.isPaid() && slices.ContainsFunc(payment.Legs, hasOutcome)
		}
		if !isConsistent {
			c.addViolation(PromiseConservation, "attempt=%+v contradicts the other replies or the final legs=%+v", attempt, payment.Legs)
		}
	}
}

func (p *CrossShardPayment) addToHistories(histories []accountHistory) {
	const never = time.Duration(1<<63 - 1)
	sentAt, debitedAt, finishedAt := never, never, never
	for _, attempt := range p.Attempts {
		if sentAt = min(sentAt, attempt.Start); attempt.Token != "" {
			debitedAt = min(debitedAt, attempt.End)
		}
		if attempt.Outcome != OutcomeUnknown && attempt.Outcome != OutcomePending {
			finishedAt = min(finishedAt, attempt.End)
		}
	}
	for _, leg := range p.Legs {
		payer, payee := &histories[p.From], &histories[leg.To]
		switch {
		case leg.Outcome == OutcomeOK:
			payer.change, payee.change = payer.change-leg.Amount, payee.change+leg.Amount
			payer.mayFall, payer.hasFallen = append(payer.mayFall, timedAmount{sentAt, leg.Amount}), append(payer.hasFallen, timedAmount{debitedAt, leg.Amount})
			payee.mayRise, payee.hasRisen = append(payee.mayRise, timedAmount{sentAt, leg.Amount}), append(payee.hasRisen, timedAmount{finishedAt, leg.Amount})
		case leg.Outcome != OutcomeAbsent && leg.Amount <= maxAmount: // It may be debited until its decline is reported.
			payer.mayFall, payer.hasRisen = append(payer.mayFall, timedAmount{sentAt, leg.Amount}), append(payer.hasRisen, timedAmount{finishedAt, leg.Amount})
		}
	}
}

// isSameToken compares the token of a reply with that of a stored payment, whose record has only the GTID. The read-back adds the payer's first shard.
func (c *checker) isSameToken(replied, stored string) bool {
	repliedToken, repliedErr := gtid.ParseToken(replied)
	storedToken, storedErr := gtid.ParseToken(stored)
	return replied == stored ||
		c.record.FollowsSplits && repliedErr == nil && storedErr == nil && repliedToken.GTID == storedToken.GTID && isChildToken(repliedToken, storedToken.Shard)
}

// isChildToken reports whether a shard that has split from source can have written the transaction of token.
// A retry on that shard must still name source for a transaction from before the fork.
func isChildToken(token gtid.Token, source int) bool {
	return token.Shard > source && token.Epoch.IsForked()
}
