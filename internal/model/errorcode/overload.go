package errorcode

import "strings"

const (
	overloadPrefix          = string(Unavailable) + " cause=overload "
	uncertainOverloadPrefix = string(Uncertain) + " cause=overload "
)

// FormatOverload returns the refusal of a request that exceeds its account's share. QualifyForResend keeps its cause.
func FormatOverload(reason string) string {
	return overloadPrefix + "this attempt did nothing: " + reason
}

// IsOverload reports whether message starts like a result of FormatOverload, before or after QualifyForResend.
func IsOverload(message string) bool {
	return strings.HasPrefix(message, overloadPrefix) || strings.HasPrefix(message, uncertainOverloadPrefix)
}
