package command

import (
	"errors"

	"example.com/cascade/internal/model/errorcode"
)

// This file says which results a retry gets again. A request with any other must keep its order among the later writes of its sender.

// MayHaveUnstoredResult reports whether the call is a write that stores nothing if it changes nothing, as a RELEASE without a hold does.
func (c *Call) MayHaveUnstoredResult() bool {
	return c.IsWrite() && !c.HasPayment() && !c.HasRequestID() && !c.UsesSession() && c.channelResult == nil
}

// IsPaymentRefusal reports whether err, an error of Interpreter.Execute, refuses a payment for a cause
// that concerns only its channel, its account or its kind, and that can last for long.
func IsPaymentRefusal(err error) bool { return getPaymentRefusalCode(err) != "" }

func getPaymentRefusalCode(err error) errorcode.Code {
	switch {
	case err == nil:
		return ""
	case errors.As(err, new(*ChannelError)):
		return errorcode.Channel
	case errors.Is(err, ErrClockUnsynchronized):
		return errorcode.Clock
	case errors.Is(err, ErrImporting):
		return errorcode.Importing
	default:
		return ""
	}
}

// storeRefusal discards the writes of a numbered request, and replaces its reply, which starts at replyOffset, by refusal.
func (e *execution) storeRefusal(refusal error, replyOffset int) {
	e.rollBack()
	e.reply.Buffer, e.hasTicket, e.primary.storedRefusal = e.reply.Buffer[:replyOffset], false, refusal
	e.reply.WriteError(getPaymentRefusalCode(refusal).Sprintf("This attempt was not executed: %v", refusal))
}

// GetStoredRefusal returns the IsPaymentRefusal that the last Execute has stored as the reply of a numbered request, or nil.
func (i *Interpreter) GetStoredRefusal() error { return i.state.storedRefusal }
