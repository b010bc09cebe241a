package bulk

import (
	"bytes"
	"crypto/rand"
	"testing"
)

func TestAppendEqualsBuiltin(t *testing.T) {
	var actual, expected []byte
	for _, size := range []int{0, 1, chunkSize - 1, 1, chunkSize, 7, 3*chunkSize + 1, 0} {
		data := make([]byte, size)
		_, _ = rand.Read(data)
		if actual, expected = Append(actual, data), append(expected, data...); !bytes.Equal(actual, expected) {
			t.Fatalf("after appending size=%d, the buffer of size=%d differs from the expected one of size=%d", size, len(actual), len(expected))
		}
	}
}
