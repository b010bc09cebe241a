package command_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/writeset"
)

// This test shows a known issue, and is expected to fail. Each record that is not timed keeps a filter entry in memory for ever.
func TestPaymentBetweenAccountsTakesOneFilterEntry(t *testing.T) {
	const paymentCount = 200
	connection, recordCount := newConnection(), 0
	expectReply(t, connection, "ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR -1000", "*2 ok...")
	expectReply(t, connection, "ACCOUNT.OPEN {b}y CURRENCY EUR", "*2 ok...")
	for index := range paymentCount {
		advanceTime(t, connection.Store, time.Second)
		expectReply(t, connection, fmt.Sprintf("TRANSFER {a}p%d {a}x {b}y 1", index), "*3 ok...")
		for writes := writeset.NewIterator(connection.Store.Pending()); writes.Next(); {
			if writes.Kind == writeset.PutRecord {
				recordCount++
			}
		}
	}
	knownissuetest.ExpectFailure(t, recordCount >= 2*paymentCount, "record_count=%d, expected one for each of %d payments", recordCount, paymentCount)
}
