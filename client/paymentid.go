package client

import "github.com/google/uuid"

// NewPaymentID returns a UUIDv7 for the end of a Payment.Key, as the setting
// payment_ids: uuidv7 requires. Store it before the first attempt: a retry
// with another id is another payment.
func NewPaymentID() string { return uuid.Must(uuid.NewV7()).String() }
