package errorcode

import "strings"

var attemptReplacer = strings.NewReplacer("the request was not executed", "this attempt was not executed")

// QualifyForResend rewrites the refusal of a request that a library may have sent before without telling its application.
// UNAVAILABLE, which describes the whole request, becomes UNCERTAIN. Other codes describe one attempt, and stay.
func QualifyForResend(message string) string {
	message = attemptReplacer.Replace(message)
	if reason, isUnavailable := strings.CutPrefix(message, string(Unavailable)+" "); isUnavailable {
		return Uncertain.Sprintf("an earlier attempt of the client library may have been executed: %s", reason)
	}
	return message
}
