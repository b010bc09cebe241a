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

// encoder writes the JSON of docs/change-feed.md without reflection, because a
// replica does so for every transaction and every consumer.
type encoder struct {
	timeText []byte
	changes  command.Changes
}

func (e *encoder) setTime(frameTime time.Time) {
	e.timeText = frameTime.UTC().AppendFormat(e.timeText[:0], time.RFC3339Nano)
}

func (e *encoder) appendLine(line []byte, token gtid.Token, writes []writeset.Write) ([]byte, error) {
	if err := e.changes.Decode(writes); err != nil {
		return nil, err
	}
	line = token.Append(append(line, `{"token":"`...))
	line = append(append(line, `","time":"`...), e.timeText...)
	line = appendList(append(line, `","payments":`...), e.changes.Payments, appendPayment)
	line = appendList(append(line, `,"writes":`...), e.changes.Writes, appendWrite)
	return append(line, "}\n"...), nil
}

func appendList[Element any](line []byte, elements []Element, appendElement func([]byte, *Element) []byte) []byte {
	line = append(line, '[')
	for index := range elements {
		if index > 0 {
			line = append(line, ',')
		}
		line = appendElement(line, &elements[index])
	}
	return append(line, ']')
}

func appendPayment(line []byte, payment *command.PaymentChange) []byte {
	line = appendBytes(append(line, '{'), "key", payment.Key)
	line = appendBytes(append(line, ','), "from", payment.From)
	line = appendBytes(append(line, ','), "to", payment.To)
	line = strconv.AppendInt(append(line, `,"amount":`...), payment.Amount, 10)
	line = appendBytes(append(line, ','), "memo", payment.Memo)
	return append(append(append(line, `,"status":"`...), payment.Status...), `"}`...)
}

func appendWrite(line []byte, write *command.WriteChange) []byte {
	line = append(append(append(line, `{"op":"`...), write.Operation...), `",`...)
	line = appendBytes(line, "key", write.Key)
	if write.Member != nil {
		line = appendBytes(append(line, ','), "member", write.Member)
	}
	if write.Value != nil {
		line = appendBytes(append(line, ','), "value", write.Value)
	}
	return append(line, '}')
}

// appendBytes appends value as the string field name. A JSON string cannot hold
// bytes that are not UTF-8, so those go to name_base64 and leave name empty.
func appendBytes(line []byte, name string, value []byte) []byte {
	line = append(append(append(line, '"'), name...), `":`...)
	if utf8.Valid(value) {
		return json.AppendEscape(line, string(value), 0)
	}
	line = append(append(append(line, `"","`...), name...), `_base64":"`...)
	return append(base64.StdEncoding.AppendEncode(line, value), '"')
}
