package changefeed

import (
	"encoding/base64"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/segmentio/encoding/json"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
)

const (
	// linePartSize is the size from which a line is passed on in parts.
	linePartSize = 512 << 10
	// valueChunkSize is how much of a value is encoded at once. It is a multiple of base64's 3 bytes.
	valueChunkSize = 48 << 10
)

// encoder writes the JSON of docs/change-feed.md without reflection, because a
// replica does so for every transaction and every consumer.
type encoder struct {
	timeText []byte
	token    gtid.Token
	changes  command.Changes

	// These belong to one call of appendLine.
	lineStart int
	flush     func(part []byte) bool
	isStopped bool
}

func (e *encoder) setTime(frameTime time.Time) {
	e.timeText = frameTime.UTC().AppendFormat(e.timeText[:0], time.RFC3339Nano)
}

func (e *encoder) setTransaction(token gtid.Token, writes []writeset.Write) error {
	e.token = token
	return e.changes.Decode(writes)
}

// appendLine appends the transaction. Whenever linePartSize bytes have been appended,
// it passes them to flush and removes them. It stops early if flush returns false.
func (e *encoder) appendLine(line []byte, flush func(part []byte) bool) []byte {
	e.lineStart, e.flush, e.isStopped = len(line), flush, false
	line = e.token.Append(append(line, `{"token":"`...))
	line = append(append(line, `","time":"`...), e.timeText...)
	line = appendList(e, append(line, `","payments":`...), e.changes.Payments, (*encoder).appendPayment)
	line = appendList(e, append(line, `,"writes":`...), e.changes.Writes, (*encoder).appendWrite)
	return append(line, '}')
}

func appendList[Element any](e *encoder, line []byte, elements []Element, appendElement func(*encoder, []byte, *Element) []byte) []byte {
	line = append(line, '[')
	for index := 0; index < len(elements) && !e.isStopped; index++ {
		if index > 0 {
			line = append(line, ',')
		}
		line = appendElement(e, line, &elements[index])
	}
	return append(line, ']')
}

func (e *encoder) appendPayment(line []byte, payment *command.PaymentChange) []byte {
	line = e.appendBytes(append(line, '{'), "key", payment.Key)
	line = e.appendBytes(append(line, ','), "from", payment.From)
	line = e.appendBytes(append(line, ','), "to", payment.To)
	line = strconv.AppendInt(append(line, `,"amount":`...), payment.Amount, 10)
	line = e.appendBytes(append(line, ','), "memo", payment.Memo)
	if payment.TimeMs != 0 && (payment.Status == "ok" || payment.Status == "sent" || payment.Status == "imported") {
		line = strconv.AppendInt(append(line, `,"time_ms":`...), payment.TimeMs, 10)
	}
	if len(payment.Hold) > 0 {
		line = e.appendBytes(append(line, ','), "hold", payment.Hold)
	} else if payment.TimeoutMs != 0 {
		line = strconv.AppendInt(append(line, `,"timeout_ms":`...), payment.TimeoutMs, 10)
	}
	if line = append(append(line, `,"status":"`...), payment.Status...); payment.Reason != "" {
		line = append(append(line, `","reason":"`...), payment.Reason...)
	}
	return append(line, `"}`...)
}

func (e *encoder) appendWrite(line []byte, write *command.WriteChange) []byte {
	line = append(append(append(line, `{"op":"`...), write.Operation...), `",`...)
	line = e.appendBytes(line, "key", write.Key)
	if write.Member != nil {
		line = e.appendBytes(append(line, ','), "member", write.Member)
	}
	if write.Value != nil {
		line = e.appendBytes(append(line, ','), "value", write.Value)
	}
	return append(line, '}')
}

// appendBytes appends value as the string field name. A JSON string cannot hold
// bytes that are not UTF-8, so those go to name_base64 and leave name empty.
func (e *encoder) appendBytes(line []byte, name string, value []byte) []byte {
	line = append(append(append(line, '"'), name...), `":"`...)
	isText := utf8.Valid(value)
	if !isText {
		line = append(append(append(line, `","`...), name...), `_base64":"`...)
	}
	for len(value) > 0 && !e.isStopped {
		size := min(len(value), valueChunkSize)
		if isText {
			for size < len(value) && !utf8.RuneStart(value[size]) {
				size++
			}
			line = appendEscaped(line, value[:size])
		} else {
			line = base64.StdEncoding.AppendEncode(line, value[:size])
		}
		if value = value[size:]; len(line)-e.lineStart >= linePartSize {
			e.isStopped = !e.flush(line[e.lineStart:])
			line = line[:e.lineStart]
		}
	}
	return append(line, '"')
}

// appendEscaped appends text as a JSON string without its quotes.
func appendEscaped(line, text []byte) []byte {
	start := len(line)
	line = json.AppendEscape(line, string(text), 0)
	return append(line[:start], line[start+1:len(line)-1]...)
}
