package outbox_test

import (
	"fmt"
	"testing"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/serving/command"
)

type countingReader struct {
	command.Reader
	getCount int
}

func (r *countingReader) Get(key, buffer []byte) ([]byte, bool, error) {
	r.getCount++
	return r.Reader.Get(key, buffer)
}

func TestJournalIsReadInLinearTime(t *testing.T) {
	const paymentCount, pageSize = 400, 200
	c, id := newCluster(t), channel.ID{Destination: 1}
	for number := range paymentCount {
		c.expect(fmt.Sprintf("TRANSFER {0}p%d {0}a {1}a 1 MINBALANCE -1000", number), "*3 ok @0 @1")
	}
	for _, s := range c.shards[:2] {
		reader, index, position := &countingReader{Reader: s.store}, new(command.JournalIndex), channel.Position{}
		for position.Number < paymentCount {
			batches, err := index.ReadJournal(reader, s.store.Next.Epoch, id, s.index == 1, position.Number, pageSize)
			if err != nil || len(batches) == 0 {
				t.Fatalf("shard=%d has batches=%v and error=%v after number=%d", s.index, batches, err, position.Number)
			}
			for _, batch := range batches {
				if !batch.Previous.Matches(position) {
					t.Fatalf("previous=%+v, expected %+v", batch.Previous, position)
				}
				position = batch.GetEnd()
			}
		}
		if reader.getCount > 4*paymentCount {
			t.Errorf("shard=%d has get_count=%d for payment_count=%d, expected at most 4 each", s.index, reader.getCount, paymentCount)
		}
	}
}
