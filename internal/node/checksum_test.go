package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/writeset"
)

func TestVerifyNamesDamagedCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startDiskTasks(t, vfs.NewMem(), "voter")
		// Both hashes have one field. The last byte of a header is the count.
		var builder writeset.Builder
		for key, id := range map[string]string{"intact": "00000000000\x01", "damaged": "00000000000\x02"} {
			builder.Put([]byte(key), []byte("\x03"+id+"\x00\x00\x00\x00\x00\x00\x00"+id[11:]))
			builder.PutElement([]byte("\x01"+id+"\x00hashfield"), []byte("value"))
		}
		builder.EndTransaction()
		f := frame.Build(r.log.Last(), frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: 1, Time: time.Now()}, builder.Bytes())
		requireNoError(t, r.log.Append(f))
		requireNoError(t, r.log.Sync())
		requireNoError(t, r.apply([]frame.Frame{f}, true))

		checksum, err := r.waitForChecksum(t.Context(), 1)
		if expected := []string{`key="damaged": count=2 but member_count=1`}; err != nil || !slices.Equal(checksum.Damaged, expected) {
			t.Errorf("checksum=%+v error=%v, expected damaged=%q", checksum, err, expected)
		}
	})
}
