package command

import (
	"time"

	"example.com/cascade/internal/model/shard"
)

// A payment key that ends in a UUIDv7 holds its own time, which a retry cannot change.
// Its record needs no digest: storage drops it when the replicated time horizon passes
// that time, and from the same transaction on, every absent key before the horizon is refused.
// Clocks and settings only choose when the horizon advances, and it never moves back.

// maxClockLead is how far a time that a client states may be ahead of the shard's.
const maxClockLead = 10 * time.Minute

// checkNewPaymentKey returns a replyError unless the absent payment key of call may be used.
func (e *execution) checkNewPaymentKey(call *Call) error {
	switch operands := &call.transfer; {
	case operands.hasKeyTime && operands.keyTime < e.transaction.Horizons().Time:
		return errPaymentExpired
	case !e.primary.RequiresTimedKeys:
		return nil
	case !operands.hasKeyTime:
		return newReplyError("ERR payment_key '%s' does not end in a UUIDv7 such as 017f22e2-79b0-7cc3-98c4-dc0c0c07398f, "+
			"as the setting payment_ids=uuidv7 requires", truncateForError(call.operands[paymentKeyIndex]))
	}
	if keyTime, now := time.UnixMilli(int64(call.transfer.keyTime)), e.transaction.Clock().Latest; keyTime.Sub(now) > maxClockLead {
		return newReplyError("ERR the UUIDv7 of payment_key has time=%s, which is more than %v in the future of server_time=%s",
			keyTime.UTC().Format(time.RFC3339), maxClockLead, now.UTC().Format(time.RFC3339))
	}
	return nil
}

func (e *execution) writesTimedRecords() bool {
	return e.primary.RequiresTimedKeys && e.transaction.FormatVersion() >= shard.FormatVersion3
}
