package checker

import "fmt"

// defect is the stored status of a payment that is sent in order to be declined.
// Once a client has seen the decline, every retry corrects its cause, and must still fail.
type defect string

const (
	defectNoAccount defect = "noaccount" // The recipient does not exist.
	defectAborted   defect = "aborted"   // A later command of its transaction fails.
	// defectInterval is the number of payments for each one with either defect. None of those has a fee.
	defectInterval = 8 * feeInterval
)

// declineCodes holds the errors that each defect causes.
var declineCodes = map[defect][]string{defectNoAccount: {"NOACCOUNT"}, defectAborted: {"WRONGTYPE", "ABORTED"}}

// getDefect returns "" for a valid payment.
func (w *workload) getDefect(payment int) defect {
	switch {
	case w.HasDefects && payment%defectInterval == 1:
		return defectNoAccount
	case w.HasDefects && payment%defectInterval == 2:
		return defectAborted
	}
	return ""
}

func (w *workload) getRecipientSpace(payment int) string {
	if w.getDefect(payment) == defectNoAccount {
		return fmt.Sprintf("absent%d-", payment)
	}
	return accountSpace
}

func (w *workload) encodeDefectivePayment(operation *Operation, transfer request) []request {
	payment := operation.Payment
	w.mutex.Lock()
	isCorrected, recipient := w.isDeclined[payment], w.formatKey(w.getRecipientSpace(payment), w.payments[payment].To)
	w.mutex.Unlock()
	transfer.arguments = append(transfer.arguments, "MINBALANCE", -maxAmount) // Only the defect can decline it.
	switch defect := w.getDefect(payment); {
	case defect == defectNoAccount && isCorrected:
		return w.encodeNewTransaction(operation, nil, request{"SETNX", []any{recipient, 0}}, transfer)
	case defect == defectAborted && !isCorrected:
		return w.encodeNewTransaction(operation, nil, transfer, request{"HGET", []any{recipient, registerField}})
	}
	operation.isAtomic = false
	return []request{transfer}
}

// decodeStatus returns the outcome that the stored status of payment stands for.
func (w *workload) decodeStatus(payment int, status string) Outcome {
	switch expected, outcome := w.getDefect(payment), Outcome(status); {
	case expected != "" && defect(status) == expected:
		return OutcomeDeclined
	case expected == "" && (outcome == OutcomeOK || outcome == OutcomeInsufficient):
		return outcome
	}
	return OutcomeInvalid
}
