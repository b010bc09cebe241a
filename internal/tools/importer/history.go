package importer

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"example.com/cascade/client"
	"example.com/cascade/internal/serving/command"
)

// A payment has one line in the history of each of its accounts, which may be on two shards. So a first pass asks
// whether the cluster would refuse either line, and the second sends both lines of the other payments.

// sentPayment collects the replies of a payment's sides, under importer.mutex.
type sentPayment struct {
	missingCount   int
	status, reason string
}

// addReply reports whether the reply was the last one.
func (i *importer) addReply(sent *sentPayment, side *account, reply client.Reply) bool {
	status, err := reply.ToString()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	// A closed history matters only for a payment that nothing else refuses.
	if err != nil && (sent.reason == "" || isClosedHistory(sent.reason)) {
		sent.reason = fmt.Sprintf("account=%q: %s", side.Key, getRefusal(err))
	}
	sent.status = max(sent.status, status) // "ok" outranks "duplicate".
	sent.missingCount--
	return sent.missingCount == 0
}

func isClosedHistory(reason string) bool { return strings.HasSuffix(reason, command.ClosedHistoryText) }

func buildHistoryCommand(next *payment, side *account, options ...string) []string {
	return append([]string{
		"CASCADE.HISTORY", side.Key, next.key, next.from.Key, next.to.Key, strconv.FormatInt(next.amount, 10), strconv.FormatInt(next.timeMs, 10), strconv.FormatInt(side.historyBalance, 10), next.memo,
	}, options...)
}

// preparePayments fills refusedLines.
func (i *importer) preparePayments(ctx context.Context) error {
	var closedErr error
	finish := func(line int, reason string) {
		i.mutex.Lock()
		if isClosedHistory(reason) {
			closedErr, reason = fmt.Errorf("no payment was imported: line=%d of file=%s is new, and %s; pass --amend-history to add it, which can change past balances", line, i.PaymentsPath, reason), ""
		} else if reason != "" {
			i.refusedLines[line] = true
		}
		i.mutex.Unlock()
		i.finishRow("checking payments", i.report.countPayments(), "", Rejection{i.PaymentsPath, line, reason})
	}
	err := runLanes(ctx, i.cluster, func(ctx context.Context, send func(request)) error {
		return i.visitMovedPayments(ctx, func(next payment) {
			if next.err != nil {
				return
			}
			sides := []*account{next.from, next.to}
			for _, side := range sides {
				if side.isRejected {
					finish(next.line, fmt.Sprintf("account=%q was refused", side.Key))
					return
				}
			}
			if next.to.isNew { // It refuses only what the payer does.
				sides = sides[:1]
			}
			sent, line := &sentPayment{missingCount: len(sides)}, next.line
			for _, side := range sides {
				send(request{buildHistoryCommand(&next, side, "PREPARE"), func(reply client.Reply) {
					if i.addReply(sent, side, reply) {
						finish(line, sent.reason)
					}
				}})
			}
		})
	})
	return errors.Join(err, closedErr)
}

// historyLine is one side of a payment.
type historyLine struct {
	payment payment
	account *account
	amount  int64
	// sent is nil if the payment is left out.
	sent *sentPayment
}

// historySender turns payments, oldest first, into the lines of their accounts.
type historySender struct {
	*importer
	send     func(request)
	rowCount int64
	// deferred holds, for each account, debits of the time timeMs that wait for a credit of that time.
	deferred map[*account][]historyLine
	timeMs   int64
}

func (i *importer) sendPayments(ctx context.Context) error {
	sender := &historySender{importer: i, rowCount: i.report.countPayments() - int64(len(i.refusedLines)), deferred: map[*account][]historyLine{}}
	return runLanes(ctx, i.cluster, func(ctx context.Context, send func(request)) error {
		sender.send = send
		if err := i.visitSortedPayments(ctx, sender.addPayment); err != nil {
			return err
		}
		sender.sendDeferred()
		for _, next := range i.accounts {
			sender.sendGap(next)
		}
		return nil
	})
}

func (s *historySender) addPayment(next payment) {
	if next.timeMs != s.timeMs {
		s.sendDeferred()
		s.timeMs = next.timeMs
	}
	var sent *sentPayment
	if next.err == nil && !s.refusedLines[next.line] {
		sent = &sentPayment{missingCount: 2}
	}
	// An export does not order the payments of one transaction, or of two shards. The floor shows that a credit came first.
	if debit := (historyLine{next, next.from, -next.amount, sent}); next.from != nil && next.hasSequence && (len(s.deferred[next.from]) > 0 || !debit.isCovered()) {
		s.deferred[next.from] = append(s.deferred[next.from], debit)
	} else {
		s.sendLine(debit)
	}
	s.sendLine(historyLine{next, next.to, next.amount, sent})
	for debits := s.deferred[next.to]; len(debits) > 0 && debits[0].isCovered(); debits = debits[1:] {
		s.sendLine(debits[0])
		s.deferred[next.to] = debits[1:]
	}
}

func (l historyLine) isCovered() bool { return l.account.historyBalance+l.amount >= l.account.Floor }

func (s *historySender) sendDeferred() {
	for payer, debits := range s.deferred {
		for _, debit := range debits {
			s.sendLine(debit)
		}
		delete(s.deferred, payer)
	}
}

func (s *historySender) sendLine(line historyLine) {
	side, sent, fileLine := line.account, line.sent, line.payment.line
	if side == nil {
		return
	}
	if sent == nil {
		side.historyBalance, side.gapTimeMs = side.historyBalance+line.amount, line.payment.timeMs
		return
	}
	s.sendGap(side)
	side.historyBalance += line.amount
	s.send(request{buildHistoryCommand(&line.payment, side), func(reply client.Reply) {
		if reply.Error() == nil {
			side.storedLineCount++
		}
		if !s.addReply(sent, side, reply) {
			return
		}
		if sent.reason != "" && sent.status != "" {
			sent.reason += "; that has changed since the check, and the statement of the other account has the payment"
		}
		s.finishRow("importing payments", s.rowCount, sent.status, Rejection{s.PaymentsPath, fileLine, sent.reason})
	}})
}

// sendGap marks the payments that are left out, even if they add up to 0, so that BALANCE AT does not answer for their time.
func (s *historySender) sendGap(side *account) {
	if side.gapTimeMs != 0 && !side.isRejected {
		s.send(request{[]string{"CASCADE.HISTORY", side.Key, "GAP", strconv.FormatInt(side.gapTimeMs, 10), strconv.FormatInt(side.historyBalance, 10)}, func(reply client.Reply) {
			if refusal := getRefusal(reply.Error()); refusal != "" {
				s.addRefusal(Rejection{s.AccountsPath, side.line, refusal})
			}
		}})
	}
	side.gapTimeMs = 0
}
