package resp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
)

func TestReadRequest(t *testing.T) {
	testCases := []struct{ name, input, expected string }{
		{"array", "*2\r\n$3\r\nGET\r\n$4\r\na\r\nb\r\n", `["GET" "a\r\nb"]`},
		{"empty argument", "*1\r\n$0\r\n\r\n", `[""]`},
		{"inline", "SET  a\tb\n", `["SET" "a" "b"]`},
		{"empty requests are skipped", "\r\n*0\r\n*-1\r\nPING\r\n", `["PING"]`},
		{"truncated", "*1\r\n$5\r\nab", "EOF"},
		{"invalid count", "*x\r\n", "ERR Protocol error: invalid multibulk length"},
		{"too many arguments", "*65537\r\n", "ERR Protocol error: argument_count=65537"},
		{"wrong type", "*1\r\n:1\r\n", `ERR Protocol error: expected '$', got ":"`},
		{"negative length", "*1\r\n$-1\r\n", "ERR Protocol error: invalid bulk length"},
		{"largest length", "*1\r\n$9223372036854775807\r\n", "ERR Protocol error: bulk_length=9223372036854775807"},
		{"sum of lengths", "*2\r\n$1\r\na\r\n$8388608\r\n", "ERR Protocol error: bulk_length=8388608"},
		{"missing terminator", "*1\r\n$1\r\nabc", "ERR Protocol error: bulk string is not terminated"},
		{"endless line", strings.Repeat("a", readBufferSize+1), "ERR Protocol error: line exceeds"},
		{"inline quotes", "SET a \"b c\"\r\n", "ERR Protocol error: quotes"},
		{"HTTP", "POST / HTTP/1.1\r\n", "ERR Protocol error: received an HTTP request"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			var request Request
			err := NewReader(iotest.OneByteReader(strings.NewReader(testCase.input))).ReadRequest(&request)
			actual := fmt.Sprintf("%q", request.Arguments)
			if err != nil {
				actual = err.Error()
			}
			if !strings.HasPrefix(actual, testCase.expected) {
				t.Errorf("ReadRequest(%.40q) = %s, expected %s", testCase.input, actual, testCase.expected)
			}
		})
	}
}

func TestLargestRequestIsReadAndReleased(t *testing.T) {
	expected := [][]byte{[]byte("SET"), []byte("k"), bytes.Repeat([]byte("v"), MaxRequestSize-4)}
	var writer Writer
	writer.WriteRequest(expected)
	var request Request
	if err := NewReader(bytes.NewReader(writer.Buffer)).ReadRequest(&request); err != nil {
		t.Fatal(err)
	}
	if !slices.EqualFunc(request.Arguments, expected, bytes.Equal) {
		t.Error("the arguments differ from those written")
	}
	if request.Reset(); cap(request.buffer) > retainedBufferSize {
		t.Errorf("buffer_capacity=%d after Reset, expected at most %d", cap(request.buffer), retainedBufferSize)
	}
}

// FuzzReadRequest checks that memory follows the input size and that parsed requests round-trip.
func FuzzReadRequest(f *testing.F) {
	for _, seed := range []string{"*2\r\n$1\r\na\r\n$0\r\n\r\nPING x\r\n", "*1\r\n$8388608\r\nabc", "*65536\r\n"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := NewReader(bytes.NewReader(input))
		var request, reparsed Request
		for {
			err := reader.ReadRequest(&request)
			if cap(request.buffer) > 2*len(input)+1024 || cap(request.Arguments) > 2*len(input) {
				t.Fatalf("buffer_capacity=%d argument_capacity=%d for input_size=%d", cap(request.buffer), cap(request.Arguments), len(input))
			}
			if _, isProtocolError := errors.AsType[*ProtocolError](err); isProtocolError || errors.Is(err, io.EOF) {
				return
			}
			var writer Writer
			writer.WriteRequest(request.Arguments)
			err = errors.Join(err, NewReader(iotest.HalfReader(bytes.NewReader(writer.Buffer))).ReadRequest(&reparsed))
			if err != nil || !slices.EqualFunc(request.Arguments, reparsed.Arguments, bytes.Equal) {
				t.Fatalf("arguments=%q became %q, error=%v", request.Arguments, reparsed.Arguments, err)
			}
		}
	})
}

func FuzzReadReply(f *testing.F) {
	for _, seed := range []string{"%1\r\n+a\r\n*2\r\n$1\r\nb\r\n_\r\n:1\r\n", "$-1\r\n", "*9223372036854775807\r\n"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		reply, err := NewReader(bytes.NewReader(input)).ReadReply(nil)
		if err != nil {
			return
		}
		reparsed, err := NewReader(bytes.NewReader(append(reply, "+next\r\n"...))).ReadReply(nil)
		if err != nil || !bytes.Equal(reply, reparsed) {
			t.Fatalf("reply=%q became %q, error=%v", reply, reparsed, err)
		}
	})
}

func FuzzParseInteger(f *testing.F) {
	for _, seed := range []string{"0", "-0", "007", "+1", "", "-", "9223372036854775807", "9223372036854775808", "-9223372036854775808"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected, err := strconv.ParseInt(text, 10, 64)
		isCanonical := err == nil && strconv.FormatInt(expected, 10) == text
		if actual, ok := ParseInteger([]byte(text)); ok != isCanonical || ok && actual != expected {
			t.Errorf("ParseInteger(%q) = %d, %t; expected %d, %t", text, actual, ok, expected, isCanonical)
		}
	})
}

func TestWriter(t *testing.T) {
	for version, expected := range map[Version]string{
		Version2: "*4\r\n-ERR a  b\r\n$-1\r\n*-1\r\n*2\r\n$3\r\n1.5\r\n$4\r\n-inf\r\n",
		Version3: "%2\r\n-ERR a  b\r\n_\r\n_\r\n~2\r\n,1.5\r\n,-inf\r\n",
	} {
		writer := Writer{Version: version}
		writer.WriteMap(2)
		writer.WriteError("ERR a\r\nb")
		writer.WriteNull()
		writer.WriteNullArray()
		writer.WriteSet(2)
		writer.WriteDouble(1.5)
		writer.WriteDouble(math.Inf(-1))
		reply, err := NewReader(bytes.NewReader(writer.Buffer)).ReadReply(nil)
		if string(reply) != expected || err != nil {
			t.Errorf("version=%d: reply=%q error=%v, expected %q", version, reply, err, expected)
		}
	}
}

// BenchmarkReadTransfer parses the payment of the standard workload.
func BenchmarkReadTransfer(b *testing.B) {
	var writer Writer
	writer.WriteRequest(bytes.Fields([]byte("TRANSFER {s17}p:0123456789abcdef {s17}a:123456 {s17}a:654321 1250 MEMO " + strings.Repeat("m", 100))))
	pipeline := bytes.Repeat(writer.Buffer, 1000)
	input := bytes.NewReader(pipeline)
	reader := NewReader(input)
	var request Request
	for b.Loop() {
		if input.Len() == 0 {
			input.Reset(pipeline)
		}
		if err := reader.ReadRequest(&request); err != nil {
			b.Fatal(err)
		}
	}
}
