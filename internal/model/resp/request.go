// Package resp implements the Redis serialization protocol, versions 2 and 3:
// a request parser with bounded memory and an append-only reply writer.
package resp

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"example.com/cascade/internal/base/bulk"
)

const (
	// MaxRequestSize is the maximum total size in bytes of a request's arguments.
	MaxRequestSize = 8 << 20
	// MaxArgumentCount is the maximum number of arguments, the command name included.
	MaxArgumentCount = 1 << 16
	// MaxUnauthenticatedSize is all that a server buffers of a request before AUTH.
	MaxUnauthenticatedSize = 32 << 10

	// readBufferSize also bounds the length of a header line and of an inline request.
	readBufferSize = 16 << 10
	// A Request keeps at most this much memory between uses, so that one large
	// request does not enlarge a pool permanently.
	retainedBufferSize    = 64 << 10
	retainedArgumentCount = 1 << 10
)

// A request that starts with numberedName may exceed the limits by that wrapper's own arguments.
const (
	numberedName          = "CASCADE.NUMBERED"
	numberedArgumentCount = 4
	numberedSize          = 80
)

// ProtocolError reports malformed or oversized input. Unless Reader.DiscardRequest
// resynchronizes the stream, send the error and close the connection.
type ProtocolError struct {
	Reason string
	// IsOversized marks a request that is well-formed so far. Its rest is a bulk
	// string of bulkLength, unless that is 0, and argumentCount further arguments.
	IsOversized               bool
	bulkLength, argumentCount int64
}

// Error returns the text of the error reply, with its ERR prefix.
func (e *ProtocolError) Error() string { return "ERR Protocol error: " + e.Reason }

// ErrUnauthenticatedSize reports a request beyond MaxUnauthenticatedSize.
var ErrUnauthenticatedSize = newProtocolError("the request is too large for an unauthenticated connection")

func newProtocolError(format string, values ...any) error {
	return &ProtocolError{Reason: fmt.Sprintf(format, values...)}
}

// Request is one client request. It owns the memory of its arguments and
// reuses it on the next ReadRequest. The zero value is ready to use.
type Request struct {
	// Arguments holds the command name and its arguments.
	Arguments [][]byte

	buffer []byte
}

// Size returns the total size in bytes of the arguments.
func (r *Request) Size() int {
	size := 0
	for _, argument := range r.Arguments {
		size += len(argument)
	}
	return size
}

// Reset empties the request and releases its memory if that is large.
func (r *Request) Reset() {
	if cap(r.buffer) > retainedBufferSize || cap(r.Arguments) > retainedArgumentCount {
		*r = Request{}
		return
	}
	r.Arguments, r.buffer = r.Arguments[:0], r.buffer[:0]
}

// AppendArgument adds a copy of argument to the request.
func (r *Request) AppendArgument(argument []byte) {
	start := len(r.buffer)
	r.appendChunk(argument, start+len(argument))
	r.endArgument(start)
}

func (r *Request) endArgument(start int) {
	r.Arguments = append(r.Arguments, slices.Clip(r.buffer[start:]))
}

// appendChunk appends part of an argument that will end at argumentEnd. The
// buffer doubles, but stops soon after the end of a large argument, which is usually the last.
func (r *Request) appendChunk(chunk []byte, argumentEnd int) {
	if size := len(r.buffer) + len(chunk); size > cap(r.buffer) {
		const minCapacity = 256
		r.growBuffer(max(minCapacity, min(2*size, argumentEnd+argumentEnd/8)))
	}
	r.buffer = append(r.buffer, chunk...)
}

// growBuffer moves the finished arguments along with the buffer, so that they
// do not keep the old one alive.
func (r *Request) growBuffer(capacity int) {
	r.buffer = bulk.Append(make([]byte, 0, capacity), r.buffer)
	offset := 0
	for index, argument := range r.Arguments {
		r.Arguments[index] = slices.Clip(r.buffer[offset : offset+len(argument)])
		offset += len(argument)
	}
}

// Reader parses a stream of requests or replies.
type Reader struct {
	input *bufio.Reader
}

// NewReader returns a Reader that buffers input.
func NewReader(input io.Reader) *Reader {
	return &Reader{input: bufio.NewReaderSize(input, readBufferSize)}
}

// Buffered returns the number of bytes received but not yet parsed.
func (r *Reader) Buffered() int { return r.input.Buffered() }

// WaitForInput returns once Buffered is positive, or with the stream's error.
func (r *Reader) WaitForInput() error {
	_, err := r.input.Peek(1)
	return err
}

// ReadRequest replaces the contents of request with the next non-empty request:
// an array of bulk strings, or an inline line of unquoted words. Memory grows
// with the bytes received, never with a length that the peer merely announces.
//
// The error is a *ProtocolError for invalid input, and otherwise the stream's.
func (r *Reader) ReadRequest(request *Request) error {
	request.Reset()
	for len(request.Arguments) == 0 {
		line, err := r.readLine()
		if err != nil {
			return err
		}
		if len(line) > 0 && line[0] == '*' {
			err = r.readArguments(request, line[1:])
		} else {
			err = parseInline(request, line)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) readArguments(request *Request, countText []byte) error {
	count, ok := ParseInteger(countText)
	if !ok {
		return newProtocolError("invalid multibulk length")
	}
	if count > MaxArgumentCount+numberedArgumentCount {
		return newArgumentCountError(count, count)
	}
	sizeLimit := MaxRequestSize
	for index := range count {
		err := r.readArgument(request, sizeLimit, count-index-1)
		switch {
		case index > 0:
		case err == nil && string(request.Arguments[0]) == numberedName:
			sizeLimit += numberedSize
		case count > MaxArgumentCount && !errors.As(err, new(*ProtocolError)):
			return newArgumentCountError(count, count-1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func newArgumentCountError(count, unreadCount int64) error {
	reason := fmt.Sprintf("argument_count=%d exceeds the limit of %d", count, MaxArgumentCount)
	return &ProtocolError{Reason: reason, IsOversized: true, argumentCount: unreadCount}
}

// DiscardRequest reads the rest of the request for which ReadRequest has just returned oversized.
func (r *Reader) DiscardRequest(oversized *ProtocolError) (err error) {
	if oversized.bulkLength > 0 {
		err = r.readBulk(int(oversized.bulkLength), func([]byte) {})
	}
	for count := oversized.argumentCount; count > 0 && err == nil; count-- {
		var length int64
		if length, err = r.readBulkLength(); err == nil {
			err = r.readBulk(int(length), func([]byte) {})
		}
	}
	return err
}

func (r *Reader) readBulkLength() (int64, error) {
	line, err := r.readLine()
	if err != nil {
		return 0, err
	}
	if len(line) == 0 || line[0] != '$' {
		return 0, newProtocolError("expected '$', got %q", line[:min(len(line), 1)])
	}
	length, ok := ParseInteger(line[1:])
	if !ok || length < 0 {
		return 0, newProtocolError("invalid bulk length")
	}
	return length, nil
}

func (r *Reader) readArgument(request *Request, sizeLimit int, laterCount int64) error {
	length, err := r.readBulkLength()
	if err != nil {
		return err
	}
	start := len(request.buffer)
	if length > int64(sizeLimit-start) {
		reason := fmt.Sprintf("bulk_length=%d exceeds the limit of %d bytes per request", length, MaxRequestSize)
		const maxPlausibleLength = 4 << 30 // A greater length is taken for malformed input.
		return &ProtocolError{Reason: reason, IsOversized: length <= maxPlausibleLength, bulkLength: length, argumentCount: laterCount}
	}
	err = r.readBulk(int(length), func(chunk []byte) { request.appendChunk(chunk, start+int(length)) })
	if err != nil {
		return err
	}
	request.endArgument(start)
	return nil
}

// readBulk passes length bytes to consume as they arrive, then reads the CRLF after them.
func (r *Reader) readBulk(length int, consume func(chunk []byte)) error {
	for length > 0 {
		chunk, err := r.readChunk(min(length, readBufferSize))
		if err != nil {
			return err
		}
		consume(chunk)
		length -= len(chunk)
	}
	terminator, err := r.readChunk(2)
	if err != nil {
		return err
	}
	if string(terminator) != "\r\n" {
		return newProtocolError("bulk string is not terminated by CRLF")
	}
	return nil
}

// readChunk returns the next size bytes, valid until the next read.
func (r *Reader) readChunk(size int) ([]byte, error) {
	chunk, err := r.input.Peek(size)
	if err != nil {
		return nil, err
	}
	_, err = r.input.Discard(size)
	return chunk, err
}

// readLine returns the next line without its terminator, valid until the next read.
func (r *Reader) readLine() ([]byte, error) {
	line, err := r.input.ReadSlice('\n')
	if err != nil {
		if errors.Is(err, bufio.ErrBufferFull) {
			return nil, newProtocolError("line exceeds the limit of %d bytes", readBufferSize)
		}
		return nil, err
	}
	line = line[:len(line)-1]
	if len(line) > 0 && line[len(line)-1] == '\r' {
		line = line[:len(line)-1]
	}
	return line, nil
}

func parseInline(request *Request, line []byte) error {
	if bytes.ContainsAny(line, `"'`) {
		return newProtocolError("quotes in an inline request are not supported")
	}
	for word := range bytes.FieldsSeq(line) {
		request.AppendArgument(word)
	}
	// A web page can make a browser POST commands to a listener on loopback.
	if len(request.Arguments) > 0 {
		name := request.Arguments[0]
		if bytes.EqualFold(name, []byte("POST")) || bytes.EqualFold(name, []byte("Host:")) {
			return newProtocolError("received an HTTP request on the RESP listener")
		}
	}
	return nil
}
