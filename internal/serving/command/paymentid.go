package command

import (
	"time"
)

// A payment key that ends in a UUIDv7 holds its own time, which a retry cannot change.
// Its record needs no digest: storage drops it when the replicated time horizon passes
// that time, and from the same transaction on, every absent key before the horizon is refused.
// Clocks and settings only choose when the horizon advances, and it never moves back.

// maxClockLead is how far a time that a client states may be ahead of the shard's.
const maxClockLead = 10 * time.Minute

// checkNewPaymentKey is findPayment for a key without a record. It returns the key's obstacle.
func (e *execution) checkNewPaymentKey(call *Call, isOccupied bool) (paymentStatus, error) {
	key, operands := call.operands[paymentKeyIndex], &call.transfer
	if call.spec != transferSpec {
		if err := e.checkLedgerVersion(call); err != nil {
			return paymentOK, err
		}
	}
	if operands.hasKeyTime && operands.keyTime < e.transaction.Horizons().Time {
		return paymentOK, errPaymentExpired
	}
	if e.primary.RequiresTimedKeys && !operands.hasKeyTime && !isOccupied {
		return paymentOK, newReplyError("ERR payment_key '%s' does not end in a UUIDv7 such as 017f22e2-79b0-7cc3-98c4-dc0c0c07398f, "+
			"as the setting payment_ids=uuidv7 requires", truncateForError(key))
	}
	switch wasDeclined, err := e.wasDeclinedAsOccupied(key); {
	case err != nil:
		return paymentOK, err
	case wasDeclined:
		return paymentOK, paymentWrongType.getReply()
	case isOccupied:
		return paymentWrongType, nil
	case e.primary.RequiresTimedKeys && time.UnixMilli(int64(operands.keyTime)).Sub(e.transaction.Clock().Latest) > maxClockLead:
		return paymentFutureID, nil
	default:
		return paymentOK, nil
	}
}
