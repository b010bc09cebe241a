// Package errorcode is the table of the codes that start error replies. The
// server writes them, and the Go client and the gateway decide by them whether a
// request was executed. The text after a code is for people, except FinalSuffix and FencedText.
package errorcode

import (
	"fmt"
	"strings"
)

// Code is the first word of an error reply.
type Code string

// docs/commands.md describes each code.
const (
	Aborted       Code = "ABORTED"
	BadToken      Code = "BADTOKEN"
	Channel       Code = "CHANNEL"
	Clock         Code = "CLOCK"
	ClusterDown   Code = "CLUSTERDOWN"
	Condition     Code = "CONDITION"
	Conflict      Code = "CONFLICT"
	CrossSlot     Code = "CROSSSLOT"
	Currency      Code = "CURRENCY"
	DiskFull      Code = "DISKFULL"
	ExceedsHold   Code = "EXCEEDSHOLD"
	ExecAbort     Code = "EXECABORT"
	Executed      Code = "EXECUTED"
	Expired       Code = "EXPIRED"
	Frozen        Code = "FROZEN"
	Generic       Code = "ERR"
	HoldEnded     Code = "HOLDENDED"
	Immutable     Code = "IMMUTABLE"
	Importing     Code = "IMPORTING"
	Insufficient  Code = "INSUFFICIENT"
	IOError       Code = "IOERR"
	Loading       Code = "LOADING"
	Moved         Code = "MOVED"
	NoAccount     Code = "NOACCOUNT"
	NoAuth        Code = "NOAUTH"
	NoHold        Code = "NOHOLD"
	NoPermission  Code = "NOPERM"
	NoProtocol    Code = "NOPROTO"
	NoSession     Code = "NOSESSION"
	OutOfMemory   Code = "OOM"
	Overflow      Code = "OVERFLOW"
	Purged        Code = "PURGED"
	Split         Code = "SPLIT"
	Stale         Code = "STALE"
	TryAgain      Code = "TRYAGAIN"
	Unavailable   Code = "UNAVAILABLE"
	Uncertain     Code = "UNCERTAIN"
	WrongPassword Code = "WRONGPASS"
	WrongType     Code = "WRONGTYPE"
)

// FinalSuffix ends the reply to a payment whose decline is stored. The code cannot
// tell: WRONGTYPE has other causes, and format version 2 stores no NOACCOUNT.
const FinalSuffix = "; the decline is final for this payment_key"

// FencedText follows TryAgain if a working primary refuses a write for its fence or deadline.
const FencedText = "The write's fence was raised, or its deadline has passed; the request was not executed"

// AmbiguousTokenText follows the token in the BadToken of one that other clusters have issued too.
const AmbiguousTokenText = "names no cluster; read from the primary, or resume the feed with CLUSTER cluster_id"

// Outcome is what an error reply says about its request.
type Outcome int

const (
	// OutcomeRejected means that this attempt was not executed, and that a retry
	// would not help. It says nothing about an earlier attempt.
	OutcomeRejected Outcome = iota
	// OutcomeRetryable means that this attempt was not executed, and that a retry may be.
	OutcomeRetryable
	// OutcomeUnknown means that the request may have been executed.
	OutcomeUnknown
	// OutcomeFailed is the command's own error. It is stored only under a request id.
	OutcomeFailed
	// OutcomeFinal follows from a stored result, so no attempt can execute any more.
	OutcomeFinal
)

var outcomes = map[Code]Outcome{
	BadToken: OutcomeRejected, Purged: OutcomeRejected, Split: OutcomeRejected, NoSession: OutcomeRejected,
	NoAuth: OutcomeRejected, NoPermission: OutcomeRejected, NoProtocol: OutcomeRejected,
	OutOfMemory: OutcomeRejected, WrongPassword: OutcomeRejected, DiskFull: OutcomeRejected, IOError: OutcomeRejected, Channel: OutcomeRejected, Clock: OutcomeRejected,
	Importing: OutcomeRejected,

	ClusterDown: OutcomeRetryable, Loading: OutcomeRetryable, Moved: OutcomeRetryable,
	Stale: OutcomeRetryable, TryAgain: OutcomeRetryable, Unavailable: OutcomeRetryable,

	Uncertain: OutcomeUnknown,

	CrossSlot: OutcomeFailed, ExecAbort: OutcomeFailed, Generic: OutcomeFailed, Immutable: OutcomeFailed,
	NoAccount: OutcomeFailed, Overflow: OutcomeFailed, WrongType: OutcomeFailed, NoHold: OutcomeFailed,

	Aborted: OutcomeFinal, Condition: OutcomeFinal, Conflict: OutcomeFinal, Executed: OutcomeFinal, Expired: OutcomeFinal, Insufficient: OutcomeFinal,
	Currency: OutcomeFinal, Frozen: OutcomeFinal, HoldEnded: OutcomeFinal, ExceedsHold: OutcomeFinal,
}

// Parse returns the code of message, an error reply without its leading '-'.
func Parse(message string) Code {
	code, _, _ := strings.Cut(message, " ")
	return Code(code)
}

// RestoreGenericCode returns the reply from which valkey-go has made message. That library removes the code ERR.
func RestoreGenericCode(message string) string {
	if _, isKnown := outcomes[Parse(message)]; isKnown {
		return message
	}
	return Generic.Sprintf("%s", message)
}

// IsDecline reports whether message is the stored decline of a payment.
func IsDecline(message string) bool { return strings.HasSuffix(message, FinalSuffix) }

// Classify returns what message, an error reply without its leading '-', says about its request.
func Classify(message string) Outcome {
	if IsDecline(message) {
		return OutcomeFinal
	}
	// The transaction has run, so its command's code says nothing about a retry, unless that follows from a stored result.
	if abort, isAbort := ParseAbort(message); isAbort && abort.Code.Outcome() == OutcomeFinal {
		return OutcomeFinal
	}
	return Parse(message).Outcome()
}

// Outcome is OutcomeRejected, which claims least, for a code that is not in the table.
func (c Code) Outcome() Outcome { return outcomes[c] }

// Sprintf returns the message of an error reply with this code.
func (c Code) Sprintf(format string, values ...any) string {
	return string(c) + " " + fmt.Sprintf(format, values...)
}
