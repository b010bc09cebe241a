package routing

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
)

// ParseErrorCode returns "" unless the encoded reply is an error.
func ParseErrorCode(reply []byte) errorcode.Code {
	if len(reply) == 0 || reply[0] != '-' {
		return ""
	}
	return errorcode.Parse(getErrorMessage(reply))
}

func getErrorMessage(reply []byte) string { return string(bytes.TrimSpace(reply[1:])) }

// EncodeError returns the error reply with message, which starts with its code.
func EncodeError(message string) []byte {
	var reply resp.Writer
	reply.WriteError(message)
	return reply.Buffer
}

// DecodeReply converts a reply of resp.Reader.ReadReply to valkey-go's type. That library
// constructs values only from a connection of its own or from its cache encoding.
func DecodeReply(reply []byte) valkey.ValkeyResult {
	const expirySize, headerAllowance = 7, 32
	encoded := make([]byte, expirySize, len(reply)+headerAllowance)
	for len(reply) > 0 {
		lineEnd := bytes.IndexByte(reply, '\n')
		kind, text := reply[0], reply[1:lineEnd-1]
		number, _ := resp.ParseInteger(text)
		switch reply = reply[lineEnd+1:]; {
		case kind == '+' || kind == '-' || kind == ',':
			number = int64(len(text))
		case kind != ':' && number < 0:
			kind, text = '_', nil
		case kind == '$':
			text, reply = reply[:number], reply[number+2:]
		case kind == '%':
			number, text = 2*number, nil
		default:
			text = nil
		}
		encoded = append(binary.BigEndian.AppendUint64(append(encoded, kind), uint64(number)), text...)
	}
	var message valkey.ValkeyMessage
	err := message.CacheUnmarshalView(encoded)
	return valkey.NewResult(message, err)
}

// ParseArray returns the elements of an array reply of at least minLength.
func ParseArray(reply valkey.ValkeyResult, minLength int) ([]valkey.ValkeyMessage, error) {
	elements, err := reply.ToArray()
	if err == nil && len(elements) < minLength {
		return nil, fmt.Errorf("reply has %d elements, expected %d", len(elements), minLength)
	}
	return elements, err
}
