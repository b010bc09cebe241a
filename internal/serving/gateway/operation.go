package gateway

import (
	"bytes"
	"slices"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
)

// operation is what the gateway sends for one client request: one or more
// requests, of which the client gets the last reply.
type operation struct {
	requests     []byte
	requestCount int
	shard        int
	lane         lane
	isIdempotent bool
	// stripsToken is set if the client expects the reply inside [reply, token].
	stripsToken   bool
	isTransaction bool
	watch         *watch

	// reply is nil until the operation is finished.
	reply           []byte
	mayHaveExecuted bool
}

func (o *operation) appendRequest(arguments [][]byte) {
	const headerSize = 10
	request := resp.Request{Arguments: arguments}
	writer := resp.Writer{Buffer: slices.Grow(o.requests, request.Size()+headerSize*len(arguments))}
	writer.WriteRequest(arguments)
	o.requests = writer.Buffer
	o.requestCount++
}

func (o *operation) appendOperation(other *operation) {
	o.requests = append(o.requests, other.requests...)
	o.requestCount += other.requestCount
}

func (o *operation) isFinished() bool { return o.reply != nil }

// parseErrorCode returns "" unless the encoded reply is an error.
func parseErrorCode(reply []byte) errorcode.Code {
	if reply[0] != '-' {
		return ""
	}
	return errorcode.Parse(string(bytes.TrimSpace(reply[1:])))
}

// recordReply finishes the operation unless reply calls for a retry.
func (o *operation) recordReply(reply []byte) {
	switch code := parseErrorCode(reply); {
	case code == "" && o.stripsToken:
		o.reply = reply[len("*2\r\n"):bytes.LastIndexByte(reply, '$')]
	// No other node can do better than a primary that has not reached a token.
	case code == "", code == errorcode.Stale:
		o.reply = reply
	case code.Outcome() == errorcode.OutcomeRetryable:
		o.recordFailure(false)
	case code.Outcome() == errorcode.OutcomeUnknown:
		o.recordFailure(true)
	// Nodes of the first release also reject requests with the generic code.
	case o.mayHaveExecuted && (code.Outcome() == errorcode.OutcomeRejected || code == errorcode.Generic):
		o.abandon("its retry failed with " + string(bytes.TrimSpace(reply[1:])))
	default:
		o.reply = reply
	}
}

// recordFailure finishes the operation only if a retry could execute it twice.
func (o *operation) recordFailure(mayHaveExecuted bool) {
	o.mayHaveExecuted = o.mayHaveExecuted || mayHaveExecuted
	if o.watch != nil {
		o.watch.isLost = true
	}
	if o.mayHaveExecuted && !o.isIdempotent {
		o.abandon("the transaction is not safe to re-send")
	}
}

func (o *operation) abandon(reason string) {
	message := errorcode.ClusterDown.Sprintf("the request was not executed: %s", reason)
	if o.mayHaveExecuted {
		message = errorcode.Uncertain.Sprintf("the request may have been executed: %s", reason)
	}
	o.reply = encodeReply(resp.Version2, func(reply *resp.Writer) { reply.WriteError(message) })
}
