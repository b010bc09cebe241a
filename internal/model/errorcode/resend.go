package errorcode

import "strings"

// A write is committed, has finally failed, or has an unknown outcome. The refusal of one attempt belongs
// to the last: a library may have sent another attempt without telling its application, or may still do so.

var attemptReplacer = strings.NewReplacer("the request was not executed", "this attempt was not executed")

// QualifyForResend rewrites the refusal of a request that a library may have sent before.
// UNAVAILABLE, which describes the whole request, becomes UNCERTAIN. Other codes describe one attempt, and stay.
func QualifyForResend(message string) string {
	if reason, isOverload := strings.CutPrefix(message, overloadPrefix); isOverload {
		return uncertainOverloadPrefix + reason
	}
	message = attemptReplacer.Replace(message)
	if reason, isUnavailable := strings.CutPrefix(message, string(Unavailable)+" "); isUnavailable {
		return Uncertain.Sprintf("an earlier attempt of the client library may have been executed: %s", reason)
	}
	return message
}

// causes maps each code that reports a lack of resources to its name in an UNCERTAIN reply.
var causes = map[Code]string{DiskFull: "diskfull", OutOfMemory: "oom", IOError: "ioerr", Channel: "channel", Clock: "clock", Importing: "import"}

// QualifyForWrite rewrites a write's DISKFULL, OOM, IOERR, CHANNEL, CLOCK or IMPORTING as UNCERTAIN with that cause. It returns any other message unchanged.
func QualifyForWrite(message string) string {
	code, reason, _ := strings.Cut(message, " ")
	cause, found := causes[Code(code)]
	if !found {
		return message
	}
	return Uncertain.Sprintf("cause=%s this attempt did nothing, and another may execute; send the request again unchanged: %s",
		cause, strings.TrimPrefix(reason, "This attempt was not executed: "))
}

// ParseCause returns the code that QualifyForWrite has replaced in message, and otherwise the code of message.
func ParseCause(message string) Code {
	for code, cause := range causes {
		if strings.HasPrefix(message, Uncertain.Sprintf("cause=%s ", cause)) {
			return code
		}
	}
	return Parse(message)
}
