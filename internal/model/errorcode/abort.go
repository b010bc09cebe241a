package errorcode

import "fmt"

const abortFormat = string(ExecAbort) + " index=%d code=%s"

// Abort identifies the command whose failure discarded a transaction with a TRANSFER.
type Abort struct {
	// Index counts the transaction's commands from 0.
	Index int
	Code  Code
}

// FormatMessage returns the error reply of EXEC, which ends with text.
func (a Abort) FormatMessage(text string) string {
	return fmt.Sprintf(abortFormat+" %s", a.Index, a.Code, text)
}

// ParseAbort reports whether message is from FormatMessage, and returns its Abort.
func ParseAbort(message string) (abort Abort, ok bool) {
	_, err := fmt.Sscanf(message, abortFormat, &abort.Index, &abort.Code)
	return abort, err == nil
}
