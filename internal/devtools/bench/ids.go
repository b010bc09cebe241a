package bench

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/google/uuid"

	"example.com/cascade/internal/devtools/bench/load"
)

// paymentsPerIDTime consecutive payments have the same time in their ids.
const paymentsPerIDTime = 1024

// idClock remembers when payments were first built, so that a duplicate and the check get the same UUIDv7.
type idClock struct {
	timesMs sync.Map // By index / paymentsPerIDTime.
}

func (c *idClock) formatID(payment *load.Payment) string {
	timeMs, isKnown := c.timesMs.Load(payment.Index / paymentsPerIDTime)
	if !isKnown {
		timeMs, _ = c.timesMs.LoadOrStore(payment.Index/paymentsPerIDTime, uint64(time.Now().UnixMilli()))
	}
	const version, variant = 0x7000, 0x80
	id := uuid.UUID(payment.ID)
	binary.BigEndian.PutUint64(id[:], timeMs.(uint64)<<16|version|uint64(id[7]))
	id[8] = variant | id[8]&0x3f
	return id.String()
}
