package checker

import (
	"errors"
	"reflect"
	"strings"

	"github.com/gomodule/redigo/redis"
)

// A payment with a fee is a transaction of two legs between the same accounts.
// The first moves the fee and is never declined. The second moves the rest, and
// has the payment's key. If the transaction is atomic it therefore equals a
// single transfer, and if not it leaves balances that no replay gives.
const (
	// feeInterval is the number of payments for each one that has a fee.
	feeInterval = 8
	feeAmount   = 7
	// declinedLegPrefix starts the reply to the transaction if the second leg is declined.
	declinedLegPrefix = "EXECABORT index=1 code=INSUFFICIENT"
)

// selectPaymentForms enables the payments that the shard's format version supports.
func (w *workload) selectPaymentForms(connection redis.Conn) error {
	info, err := redis.String(connection.Do("INFO", "server"))
	w.HasFees = strings.Contains(info, "\nformat_version:") && !strings.Contains(info, "\nformat_version:1\r")
	w.HasDefects = w.HasFees && !strings.Contains(info, "\nformat_version:2\r")
	w.hasAtomic = w.HasDefects && !strings.Contains(info, "\nformat_version:3\r") && !strings.Contains(info, "\nformat_version:4\r")
	w.precedesUpgrade = !w.hasAtomic
	return err
}

// getFee returns the part of a payment's amount that has its own leg.
func (w *workload) getFee(payment int) int64 {
	if w.HasFees && payment%feeInterval == 0 {
		return feeAmount
	}
	return 0
}

// encodePayment returns the requests of a payment.
// Each attempt of an ATOMIC has a new request id, so the payment keys alone must prevent a second execution.
func (w *workload) encodePayment(operation *Operation) []request {
	payment := operation.Payment
	terms, fee := w.getTerms(payment), w.getFee(payment)
	encodeLeg := func(space string, amount int64, options ...any) request {
		return request{"TRANSFER", append([]any{w.formatPaymentKey(space, payment),
			w.formatKey(accountSpace, terms.From), w.formatKey(w.getRecipientSpace(payment), terms.To), amount}, options...)}
	}
	principal := encodeLeg(paymentSpace, terms.Amount-fee, "MEMO", w.Memo)
	if w.getDefect(payment) != "" {
		return w.encodeDefectivePayment(operation, principal)
	}
	if fee == 0 {
		operation.isAtomic = false
		return []request{principal}
	}
	return w.encodeNewTransaction(operation, nil, encodeLeg(feeSpace, fee, "MINBALANCE", -fee), principal)
}

// mergeLegResults returns the result that both legs of a transaction must have.
func mergeLegResults(reply any) (any, error) {
	results, err := redis.Values(reply, nil)
	if err != nil || len(results) != 2 || !reflect.DeepEqual(results[0], results[1]) {
		return nil, errors.New("expected the same result for both legs")
	}
	return results[0], nil
}
