package resp

import (
	"bufio"
	"bytes"
	"slices"
)

// maxReplySize bounds the memory that one reply from a faulty server can take.
const maxReplySize = 256 << 20

// ReadReply appends the encoding of the next reply to buffer, without decoding
// it. It accepts the types that Writer produces. Errors are as for ReadRequest.
func (r *Reader) ReadReply(buffer []byte) ([]byte, error) {
	sizeLimit := len(buffer) + maxReplySize
	for pendingCount := int64(1); pendingCount > 0; pendingCount-- {
		line, err := r.readLine()
		if err != nil {
			return buffer, err
		}
		buffer = append(append(buffer, line...), '\r', '\n')
		bulkLength, childCount, ok := parseReplyHeader(line)
		if !ok || bulkLength+childCount > int64(sizeLimit-len(buffer)) {
			return buffer, newProtocolError("invalid reply header %.16q", line)
		}
		pendingCount += childCount
		if bulkLength >= 0 {
			buffer = slices.Grow(buffer, int(bulkLength)+len("\r\n"))
			if err := r.readBulk(int(bulkLength), func(chunk []byte) { buffer = append(buffer, chunk...) }); err != nil {
				return buffer, err
			}
			buffer = append(buffer, '\r', '\n')
		}
	}
	return buffer, nil
}

// parseReplyHeader returns what follows line: a bulk string, unless bulkLength is -1, and childCount values.
func parseReplyHeader(line []byte) (bulkLength, childCount int64, ok bool) {
	if len(line) == 0 {
		return -1, 0, false
	}
	length, ok := ParseInteger(line[1:])
	ok = ok && -1 <= length && length <= maxReplySize
	switch line[0] {
	case '+', '-', ':', '_', ',':
		return -1, 0, true
	case '$':
		return length, 0, ok
	case '*', '~', '>':
		return -1, max(length, 0), ok
	case '%':
		return -1, 2 * max(length, 0), ok
	default:
		return -1, 0, false
	}
}

// SplitArray returns the encoded elements of reply, an array that a Writer has produced.
func SplitArray(reply []byte) (elements [][]byte) {
	_, body, _ := bytes.Cut(reply, []byte("\r\n"))
	reader := Reader{input: bufio.NewReaderSize(bytes.NewReader(body), len(body))}
	for element, err := reader.ReadReply(nil); err == nil; element, err = reader.ReadReply(nil) {
		elements = append(elements, element)
	}
	return elements
}
