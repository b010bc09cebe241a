package command

import (
	"bytes"
	"encoding/binary"

	"example.com/cascade/internal/model/channel"
)

// Channels keep records under keys that no client can name. As records, they expire
// with the payments, only once they are archived, and without a write for each.
//
//	journal batch: reservedPrefix, 'i' or 'o', route of its last entry, a UUIDv7 if it is timed
//	refund:        reservedPrefix, 'r', route, payment_key -> paymentRecord with the decline
//	local credit:  reservedPrefix, 'c', route, payment_key -> paymentRecord of a leg that stayed in the shard, or of an overruled rejection
//	reversal:      reservedPrefix, 'v', route, payment_key -> paymentRecord of an overruled credit
//	debit:         reservedPrefix, 'd', sequence as a route, payment_key -> paymentRecord of a restored debit whose key is taken or expired
//	unposted:      reservedPrefix, 'u', sequence as a route, payment_key -> paymentRecord of a credit that its transaction records, but has not added to a balance
//	late credit:   reservedPrefix, 'a', sequence as a route, payment_key -> paymentRecord of a blocked credit that has arrived
//	unposted refund and late refund: the same with 'w' and 'f', for a refund
//	route:         channel, number (8 bytes)

const (
	reservedPrefix  = "\xff\x00cascade"
	reservedKeySize = len(reservedPrefix) + 1 + channelIDSize + 8

	reservedInbound  = 'i'
	reservedOutbound = 'o'
	reservedRefund   = 'r'
	reservedCredit   = 'c'
	reservedReversal = 'v'
	reservedDebit    = 'd'
	// reservedUnposted hides one credit of its transaction from the feed, and reservedDelayedCredit shows it later.
	reservedUnposted      = 'u'
	reservedDelayedCredit = 'a'
	// These are the same for a refund.
	reservedUnpostedRefund = 'w'
	reservedDelayedRefund  = 'f'
	// reservedInherited is reservedInbound on an heir, whose credits have their own records.
	reservedInherited = 'e'

	// See hold.go, statementlog.go and import.go.
	reservedHoldEnd = 'h'
	reservedPage    = 'p'
	reservedLine    = 'l'
	reservedCopy    = 'm'
)

// paymentRoute names the entry of a payment. For one of several legs, both shards are 0, and number is that of the group.
type paymentRoute struct {
	channel.ID
	number uint64
}

func (r paymentRoute) isGroup() bool { return r.Source == r.Destination }

// IsReservedKey reports whether key is that of a channel's record, which clients cannot see.
func IsReservedKey(key []byte) bool {
	return len(key) >= reservedKeySize && bytes.HasPrefix(key, []byte(reservedPrefix))
}

func newReservedKey(kind byte, route paymentRoute, suffix []byte) []byte {
	key := append(append(make([]byte, 0, reservedKeySize+len(suffix)), reservedPrefix...), kind)
	return append(binary.BigEndian.AppendUint64(appendChannelID(key, route.ID), route.number), suffix...)
}

// readRecordedMemo returns the value at key, and its memo if it is a payment's record. The memo is valid until the next call.
func (e *execution) readRecordedMemo(key []byte) (memo []byte, value storedValue, err error) {
	if value, err = e.readValue(key); err != nil || value.kind != kindPayment {
		return nil, value, err
	}
	record, err := decodePaymentRecord(value)
	input := decoder{remaining: record.terms, err: err}
	e.memoBuffer = append(e.memoBuffer[:0], input.skipToMemo()...)
	return e.memoBuffer, value, input.err
}

// putStep records the refund or the local credit of entry. That record lasts at least as long as the payment's own.
func (e *execution) putStep(kind byte, route paymentRoute, entry *channel.Entry, status paymentStatus) error {
	memo, payment, err := e.readRecordedMemo(entry.Key)
	if err != nil {
		return err
	}
	terms := newEntryTerms(entry)
	if payment.kind == kindPayment {
		terms.memo = memo
	}
	e.reservedSize += len(terms.memo)
	e.termsBuffer = terms.append(e.termsBuffer[:0], entry.Key)
	e.putRecord(newReservedKey(kind, route, entry.Key), e.newPaymentRecord(e.termsBuffer, status), payment.encoding == kindTimedPayment)
	return nil
}

// putFeedStep is putStep for a record that only the feed reads. A payment can have several, so its key has the transaction's sequence.
func (e *execution) putFeedStep(kind byte, entry *channel.Entry) error {
	return e.putStep(kind, paymentRoute{number: uint64(e.gtid.Sequence)}, entry, paymentOK)
}

// updateRecord gives the record of the payment at key, which is not paymentOK, its present route and status.
func (e *execution) updateRecord(key []byte, record *paymentRecord) (err error) {
	if record.route, err = e.findRoute(key, record.route); err == nil && record.route.number != 0 {
		record.status, err = e.findOutcome(key, record.route)
	}
	return err
}

func (e *execution) findOutcome(key []byte, route paymentRoute) (paymentStatus, error) {
	if count, err := e.countBlocked(route); err != nil || count > 0 {
		return paymentSent, err
	}
	if route.isGroup() {
		if _, found, err := e.readGroup(route.number); err != nil || found {
			return paymentSent, err
		}
	} else if head, err := readOutbound(e.reader, route.ID); err != nil || route.number > head.Settled.Number {
		return paymentSent, err
	} else if route.number > head.LastRefund {
		return paymentOK, nil
	}
	return e.readRefund(key, route)
}

// readRefund returns the decline of the payment at key and route, or paymentOK if no record shows its refund.
func (e *execution) readRefund(key []byte, route paymentRoute) (paymentStatus, error) {
	refund, err := e.readValue(newReservedKey(reservedRefund, route, key))
	if err != nil || refund.kind != kindPayment {
		return paymentOK, err
	}
	record, err := decodePaymentRecord(refund)
	return record.status, err
}
