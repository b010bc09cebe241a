package node

import (
	"fmt"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

// ReadPayloads implements executor.Replicator.
func (r *ReplicaRuntime) ReadPayloads(after, last gtid.Sequence, maxSize int) (payloads [][]byte, err error) {
	cursor, err := r.log.NewCursor(after)
	if err != nil {
		return nil, err
	}
	defer cursor.Close()
	for size := 0; cursor.Position().Sequence < last; {
		frames, err := cursor.Next(last, maxSize)
		if err != nil {
			return nil, err
		}
		for _, f := range frames {
			if size += len(f); f.Kind() == frame.KindTransactions {
				payloads = append(payloads, f.Payload())
			}
		}
		if size > maxSize || len(frames) == 0 {
			return nil, fmt.Errorf("the frames after sequence=%d up to last=%d are incomplete or exceed max_size=%d", after, last, maxSize)
		}
	}
	return payloads, nil
}
