package client

import (
	"encoding/binary"
	"time"

	"github.com/google/uuid"
)

// NewPaymentID returns a UUIDv7 for the end of a Payment.Key, as the setting
// payment_ids: uuidv7 requires. Store it before the first attempt: a retry
// with another id is another payment.
func NewPaymentID() string {
	// The times of uuid.NewV7 never go back, so they would stay in the future after a clock's correction.
	id := uuid.New()
	copy(id[:6], binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixMilli()))[2:])
	id[6] = 0x70 | id[6]&0x0f
	return id.String()
}
