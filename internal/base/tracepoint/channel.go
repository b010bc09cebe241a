package tracepoint

import (
	"strconv"
	"time"
)

// ChannelPoint is a step on the path of a channel's entry. Its records have the source as their
// shard, the entry's number as their sequence, and the destination as their detail.
type ChannelPoint string

// ChannelPrefix starts every ChannelPoint.
const ChannelPrefix = "entry_"

// The points, in the order of the path. A point may repeat, and its first record counts.
const (
	EntryCommitted      ChannelPoint = ChannelPrefix + "committed"
	DeliverySent        ChannelPoint = ChannelPrefix + "sent"
	DeliveryReceived    ChannelPoint = ChannelPrefix + "received"
	CreditExecuted      ChannelPoint = ChannelPrefix + "credit_executed"
	CreditCommitted     ChannelPoint = ChannelPrefix + "credit_committed"
	ReceiptReceived     ChannelPoint = ChannelPrefix + "receipt_received"
	SettlementExecuted  ChannelPoint = ChannelPrefix + "settlement_executed"
	SettlementCommitted ChannelPoint = ChannelPrefix + "settlement_committed"
)

// RecordEntries records, at the present, the sampled numbers in (after, last] of the channel from source to destination.
func RecordEntries(point ChannelPoint, source, destination int, after, last uint64) {
	if IsEnabled() && hasSample(after, last) {
		recordSamples(Point(point), source, after, last, time.Now(), strconv.Itoa(destination))
	}
}
