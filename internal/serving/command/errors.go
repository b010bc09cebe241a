package command

import "fmt"

// replyError is an error that is sent to the client. Every other error is a
// storage failure and ends the execution.
type replyError string

func (e replyError) Error() string { return string(e) }

func newReplyError(format string, values ...any) error {
	return replyError(fmt.Sprintf(format, values...))
}

// These texts are Valkey's, which clients compare.
const (
	errWrongType  replyError = "WRONGTYPE Operation against a key holding the wrong kind of value"
	errSyntax     replyError = "ERR syntax error"
	errNotInteger replyError = "ERR value is not an integer or out of range"
	errNotFloat   replyError = "ERR value is not a valid float"
	errOverflow   replyError = "ERR increment or decrement would overflow"
	errCrossSlot  replyError = "CROSSSLOT Keys in request don't hash to the same slot"
)

const (
	errImmutable  replyError = "IMMUTABLE the key holds a payment record, which can only be read or deleted"
	errExpiredKey replyError = "IMMUTABLE the key is that of a deleted or expired payment, and cannot be used again"
)

func newArityError(commandName string) error {
	return newReplyError("ERR wrong number of arguments for '%s' command", commandName)
}

func newUnsupportedOptionError(option []byte, reason string) error {
	return newReplyError("ERR option '%s' is not supported: %s", option, reason)
}

// truncateForError shortens client input that an error message quotes.
func truncateForError(input []byte) []byte {
	const maxQuotedSize = 128
	return input[:min(len(input), maxQuotedSize)]
}
