package routing

import (
	"bytes"
	"time"

	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/model/gtid"
)

// FindSampledToken returns the token in the reply of a payment, if tracepoint samples that.
func FindSampledToken(reply []byte) (token gtid.Token, isSampled bool) {
	if !tracepoint.IsEnabled() || !bytes.HasPrefix(reply, []byte("*")) {
		return token, false
	}
	const maxSearchedSize = 80
	for line := range bytes.Lines(reply[:min(len(reply), maxSearchedSize)]) {
		if bytes.Count(line, []byte(":")) == 2 {
			token, err := gtid.ParseToken(string(bytes.Trim(line, "+\r\n")))
			return token, err == nil && tracepoint.IsSampled(token.Sequence)
		}
	}
	return token, false
}

func (r *Request) traceReply() {
	if token, isSampled := FindSampledToken(r.Reply); isSampled {
		tracepoint.Record(tracepoint.ReplyReceived, token.Shard, token.Sequence, time.Now(), "")
		tracepoint.Record(tracepoint.FirstSent, token.Shard, token.Sequence, r.firstSentAt, "")
		tracepoint.Record(tracepoint.LastSent, token.Shard, token.Sequence, r.sentAt, "")
	}
}
