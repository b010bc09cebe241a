package resp

import (
	"strconv"

	"example.com/cascade/internal/base/bulk"
)

// Version is the protocol version that a connection negotiated with HELLO.
// The zero value behaves as Version2.
type Version uint8

// The supported protocol versions.
const (
	Version2 Version = 2
	Version3 Version = 3
)

// Writer appends replies to Buffer. Types that RESP2 lacks are written in the
// form that Valkey substitutes for them.
type Writer struct {
	Buffer  []byte
	Version Version
}

// WriteSimpleString writes a status reply such as OK.
func (w *Writer) WriteSimpleString(text string) { w.writeLine('+', text) }

// WriteError writes an error reply. The message starts with its code, such as ERR.
func (w *Writer) WriteError(message string) { w.writeLine('-', message) }

// WriteInteger writes an integer.
func (w *Writer) WriteInteger(value int64) { w.writeHeader(':', value) }

// WriteBulk writes a binary string.
func (w *Writer) WriteBulk(value []byte) {
	w.writeHeader('$', int64(len(value)))
	w.Buffer = append(bulk.Append(w.Buffer, value), '\r', '\n')
}

// WriteBulkString writes a binary string.
func (w *Writer) WriteBulkString(value string) {
	w.writeHeader('$', int64(len(value)))
	w.Buffer = append(append(w.Buffer, value...), '\r', '\n')
}

// WriteNull writes a missing value.
func (w *Writer) WriteNull() { w.writeNull('$') }

// WriteNullArray writes a missing array, such as the reply of an aborted EXEC.
func (w *Writer) WriteNullArray() { w.writeNull('*') }

// WriteArray starts an array. The caller then writes count values.
func (w *Writer) WriteArray(count int) { w.writeHeader('*', int64(count)) }

// WriteSet starts a set. The caller then writes count values.
func (w *Writer) WriteSet(count int) {
	if w.Version == Version3 {
		w.writeHeader('~', int64(count))
	} else {
		w.WriteArray(count)
	}
}

// WriteMap starts a map. The caller then writes pairCount keys, each followed by its value.
func (w *Writer) WriteMap(pairCount int) {
	if w.Version == Version3 {
		w.writeHeader('%', int64(pairCount))
	} else {
		w.WriteArray(2 * pairCount)
	}
}

// WriteDouble writes a floating-point number, which must not be NaN.
func (w *Writer) WriteDouble(value float64) {
	var scratch [40]byte
	text := AppendDouble(scratch[:0], value)
	if w.Version == Version3 {
		w.Buffer = append(append(append(w.Buffer, ','), text...), '\r', '\n')
	} else {
		w.WriteBulk(text)
	}
}

// WriteRequest writes arguments as a request: an array of binary strings.
func (w *Writer) WriteRequest(arguments [][]byte) {
	w.WriteArray(len(arguments))
	for _, argument := range arguments {
		w.WriteBulk(argument)
	}
}

func (w *Writer) writeNull(version2Prefix byte) {
	if w.Version == Version3 {
		w.Buffer = append(w.Buffer, "_\r\n"...)
	} else {
		w.writeHeader(version2Prefix, -1)
	}
}

func (w *Writer) writeHeader(prefix byte, value int64) {
	w.Buffer = append(strconv.AppendInt(append(w.Buffer, prefix), value, 10), '\r', '\n')
}

// writeLine replaces line breaks by spaces, because text may quote a client's input.
func (w *Writer) writeLine(prefix byte, text string) {
	w.Buffer = append(w.Buffer, prefix)
	for _, character := range []byte(text) {
		if character == '\r' || character == '\n' {
			character = ' '
		}
		w.Buffer = append(w.Buffer, character)
	}
	w.Buffer = append(w.Buffer, '\r', '\n')
}
