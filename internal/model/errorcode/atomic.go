package errorcode

import (
	"fmt"
	"strings"
)

// AtomicUnsupportedText starts the refusal of ATOMIC by a shard whose upgrade is not finished.
const AtomicUnsupportedText = "ERR ATOMIC needs format_version=5"

// ConditionSubject follows "index=N " in the refusal of an invalid ATOMIC, if N counts its conditions and not its commands.
const ConditionSubject = "condition: "

// IsAtomicUnsupported reports whether message is the reply to ATOMIC of a shard, or a build, below format version 5.
func IsAtomicUnsupported(message string) bool {
	message = RestoreGenericCode(message)
	return strings.HasPrefix(message, AtomicUnsupportedText) || strings.HasPrefix(message, "ERR unknown command 'ATOMIC'")
}

// ParseIndex returns the N of a message that starts with "CODE index=N", and whether N counts conditions.
func ParseIndex(message string) (index int, isCondition, ok bool) {
	code, text, _ := strings.Cut(RestoreGenericCode(message), " ")
	_, err := fmt.Sscanf(text, "index=%d", &index)
	_, text, _ = strings.Cut(text, " ")
	return index, Code(code) == Condition || strings.HasPrefix(text, ConditionSubject), err == nil
}
