package command

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
)

// paymentRecord is the stored outcome of a TRANSFER. With uvarint integers:
//
//	record:  status, epoch, sequence, Unix time in ms (except in kindVersion1Payment), route (if paymentSent), deadline (if paymentHeld), terms
//	route:   source, destination, number
//	terms:   for HOLD and CAPTURE 0, timeout, account (hold_key); then amount, account (from), account (to), memo bytes
//	account: length of the prefix shared with payment_key, suffix length, suffix bytes
//
// The shared prefix is normally the hash tag. The encoding of the terms is
// canonical, so a retry is recognized by comparing bytes.
type paymentRecord struct {
	status paymentStatus
	gtid   gtid.GTID
	timeMs int64
	route  paymentRoute
	// deadlineMs is on the scale of the hold horizon.
	deadlineMs int64
	isImported bool
	terms      []byte
}

// paymentTerms holds the parameters of a TRANSFER. A HOLD has timeoutMs instead of to, and a CAPTURE also has holdKey.
type paymentTerms struct {
	amount, timeoutMs       int64
	from, to, memo, holdKey []byte
}

// newEntryTerms returns the terms of the request that has made entry.
func newEntryTerms(entry *channel.Entry) paymentTerms {
	return paymentTerms{amount: entry.Amount, from: entry.From, to: entry.To, memo: entry.Memo, holdKey: entry.Hold}
}

// decodeTermsForEntry returns the terms of r for a comparison with those of entry. The payer is no parameter of a CAPTURE,
// and a primary that has declined one may have lacked its hold, so such a record matches the payer of any capture of that hold.
func (r paymentRecord) decodeTermsForEntry(entry *channel.Entry) (paymentTerms, error) {
	terms, err := decodePaymentTerms(r.terms, entry.Key)
	if r.status.isDecline() && len(entry.Hold) > 0 && bytes.Equal(terms.holdKey, entry.Hold) {
		terms.from = entry.From
	}
	return terms, err
}

func (r paymentRecord) append(buffer []byte) []byte {
	buffer = appendGTID(binary.AppendUvarint(buffer, uint64(r.status)), r.gtid)
	if buffer = binary.AppendUvarint(buffer, uint64(r.timeMs)); r.status == paymentSent {
		buffer = appendRoute(buffer, r.route)
	} else if r.status == paymentHeld {
		buffer = binary.AppendUvarint(buffer, uint64(r.deadlineMs))
	}
	return append(buffer, r.terms...)
}

func appendRoute(buffer []byte, route paymentRoute) []byte {
	return appendUvarints(buffer, uint64(route.Source), uint64(route.Destination), route.number)
}

func (d *decoder) readRoute() paymentRoute {
	return paymentRoute{channel.ID{Source: int(d.readUvarint()), Destination: int(d.readUvarint())}, d.readUvarint()}
}

func (t paymentTerms) append(buffer, paymentKey []byte) []byte {
	if t.timeoutMs != 0 || len(t.holdKey) > 0 {
		buffer = appendAccount(binary.AppendUvarint(append(buffer, 0), uint64(t.timeoutMs)), t.holdKey, paymentKey)
	}
	buffer = binary.AppendUvarint(buffer, uint64(t.amount))
	buffer = appendAccount(buffer, t.from, paymentKey)
	buffer = appendAccount(buffer, t.to, paymentKey)
	return append(buffer, t.memo...)
}

func appendAccount(buffer, account, paymentKey []byte) []byte {
	sharedLength := 0
	for sharedLength < min(len(account), len(paymentKey)) && account[sharedLength] == paymentKey[sharedLength] {
		sharedLength++
	}
	buffer = binary.AppendUvarint(buffer, uint64(sharedLength))
	buffer = binary.AppendUvarint(buffer, uint64(len(account)-sharedLength))
	return append(buffer, account[sharedLength:]...)
}

func appendGTID(buffer []byte, id gtid.GTID) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(id.Epoch)), uint64(id.Sequence))
}

func decodePaymentRecord(value storedValue) (paymentRecord, error) {
	input := decoder{remaining: value.payload}
	record := paymentRecord{status: paymentStatus(input.readUvarint()), gtid: input.readGTID()}
	if record.status >= paymentStatus(len(paymentStatuses)) {
		return paymentRecord{}, errMalformedRecord
	}
	if value.encoding != kindVersion1Payment {
		record.timeMs = int64(input.readUvarint())
	}
	if record.status == paymentSent {
		record.route = input.readRoute()
	}
	if record.isImported = record.status == paymentImported; record.isImported {
		record.status = paymentOK
	}
	if record.status == paymentHeld {
		record.deadlineMs = int64(input.readUvarint())
	}
	record.terms = input.remaining
	return record, input.err
}

// readPaymentFields is decodePaymentFields with the present status of a hold, or of a payment that has left the shard.
func (e *execution) readPaymentFields(paymentKey []byte, value storedValue) ([]Field, error) {
	record, terms, err := e.readPresentPayment(paymentKey, value)
	if err == nil && record.status == paymentHeld {
		var present hold
		present, err = e.readHold(paymentKey)
		record.status = present.status
	}
	return listPaymentFields(record, terms, value), err
}

// readPresentPayment is decodePayment with the present route and status of a payment that has left the shard, and with
// the payer of a capture whose decline a repair has overridden. Its terms do not refer to value.
func (e *execution) readPresentPayment(paymentKey []byte, value storedValue) (paymentRecord, paymentTerms, error) {
	record, terms, err := decodePayment(paymentKey, value)
	if terms.memo = slices.Clone(terms.memo); err != nil || record.status == paymentOK || record.status == paymentHeld {
		return record, terms, err
	}
	wasDeclined := record.status.isDecline()
	if err := e.updateRecord(paymentKey, &record); err != nil || !wasDeclined || record.route.number == 0 || len(terms.holdKey) == 0 {
		return record, terms, err
	}
	end, err := e.readValue(newHoldEndKey(terms.holdKey))
	if err != nil || end.kind != kindPayment {
		return record, terms, err
	}
	_, holdTerms, err := decodePayment(terms.holdKey, end)
	terms.from = holdTerms.from
	return record, terms, err
}

// decodePaymentFields copies the fields out of value.
func decodePaymentFields(paymentKey []byte, value storedValue) ([]Field, error) {
	record, terms, err := decodePayment(paymentKey, value)
	if err != nil {
		return nil, err
	}
	terms.memo = slices.Clone(terms.memo)
	return listPaymentFields(record, terms, value), nil
}

func listPaymentFields(record paymentRecord, terms paymentTerms, value storedValue) []Field {
	fields := []Field{
		{"from", terms.from},
		{"to", terms.to},
		{"amount", strconv.AppendInt(nil, terms.amount, 10)},
		{"memo", terms.memo},
		{"status", []byte(record.status.String())},
		{"gtid", []byte(record.gtid.String())},
	}
	if value.encoding != kindVersion1Payment {
		fields = append(fields, Field{"time", strconv.AppendInt(nil, record.timeMs, 10)})
	}
	if terms.timeoutMs != 0 {
		fields[1] = Field{"timeout", strconv.AppendInt(nil, terms.timeoutMs, 10)}
	} else if len(terms.holdKey) > 0 {
		fields = append(fields, Field{"hold", terms.holdKey})
	}
	return fields
}

// decodePayment returns terms whose memo refers to value.
func decodePayment(paymentKey []byte, value storedValue) (paymentRecord, paymentTerms, error) {
	record, err := decodePaymentRecord(value)
	if err != nil {
		return record, paymentTerms{}, err
	}
	terms, err := decodePaymentTerms(record.terms, paymentKey)
	return record, terms, err
}

// decodePaymentTerms returns terms whose memo refers to encoded.
func decodePaymentTerms(encoded, paymentKey []byte) (paymentTerms, error) {
	input := decoder{remaining: encoded}
	terms := paymentTerms{amount: int64(input.readUvarint())}
	if terms.amount == 0 {
		terms.timeoutMs, terms.holdKey, terms.amount = int64(input.readUvarint()), input.readAccount(paymentKey), int64(input.readUvarint())
	}
	terms.from, terms.to = input.readAccount(paymentKey), input.readAccount(paymentKey)
	terms.memo = input.remaining
	return terms, input.err
}

// skipToMemo is decodePaymentTerms for the memo alone. It does not allocate.
func (d *decoder) skipToMemo() []byte {
	skipAccount := func() {
		d.readUvarint()
		d.readBytes()
	}
	if d.readUvarint() == 0 {
		d.readUvarint()
		skipAccount()
		d.readUvarint()
	}
	skipAccount()
	skipAccount()
	return d.remaining
}

var errMalformedRecord = errors.New("decode stored record: a field is truncated or out of range")

// decoder reads a stored record. After a failure err is set and reads return zero values.
type decoder struct {
	remaining []byte
	err       error
}

func (d *decoder) readUvarint() uint64 {
	value, size := binary.Uvarint(d.remaining)
	if size <= 0 {
		*d = decoder{err: errMalformedRecord}
		return 0
	}
	d.remaining = d.remaining[size:]
	return value
}

func (d *decoder) readGTID() gtid.GTID {
	return gtid.GTID{Epoch: gtid.Epoch(d.readUvarint()), Sequence: gtid.Sequence(d.readUvarint())}
}

func (d *decoder) readAccount(paymentKey []byte) []byte {
	sharedLength, suffixLength := d.readUvarint(), d.readUvarint()
	if sharedLength > uint64(len(paymentKey)) || suffixLength > uint64(len(d.remaining)) {
		*d = decoder{err: errMalformedRecord}
		return nil
	}
	suffix := d.remaining[:suffixLength]
	d.remaining = d.remaining[suffixLength:]
	return slices.Concat(paymentKey[:sharedLength], suffix)
}
