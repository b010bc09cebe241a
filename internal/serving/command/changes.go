package command

import (
	"cmp"
	"slices"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/writeset"
)

// ChangeOperation names a write in the change feed.
type ChangeOperation string

// docs/change-feed.md describes each operation.
const (
	ChangeSet              ChangeOperation = "set"
	ChangeDelete           ChangeOperation = "del"
	ChangeHashSet          ChangeOperation = "hset"
	ChangeHashDelete       ChangeOperation = "hdel"
	ChangeSortedAdd        ChangeOperation = "zadd"
	ChangeSortedRemove     ChangeOperation = "zrem"
	ChangeExpirePayments   ChangeOperation = "expire_payments"
	ChangeExpirePaymentIDs ChangeOperation = "expire_payment_ids"
	ChangeAccount          ChangeOperation = "account"
	// ChangeUnknownKey is a member that the first release overwrote without logging its key.
	ChangeUnknownKey ChangeOperation = "set_member"
)

// PaymentChange is the outcome of one TRANSFER, or one step of a payment between shards.
type PaymentChange struct {
	Key, From, To, Memo []byte
	Amount              int64
	// Reason is the decline of a payment whose Status is "refunded".
	Status, Reason string
	// Hold is the hold_key of a CAPTURE, and TimeoutMs that of a HOLD.
	Hold      []byte
	TimeoutMs int64
	// TimeMs is that of the record, or 0 for a credit from another shard.
	TimeMs int64
}

// WriteChange is one effect of a transaction on what clients can read.
type WriteChange struct {
	Operation ChangeOperation
	Key       []byte
	// Member, the field of a hash or member of a sorted set, and Value are nil
	// if the operation has none.
	Member, Value []byte
}

// Changes is a transaction's write set in the terms of the commands.
type Changes struct {
	Payments []PaymentChange
	Writes   []WriteChange
	// collections holds the headers that the transaction writes, by id.
	collections map[[collectionIDSize]byte]*collection
	// unpostedCounts counts the transaction's records of reservedUnposted and reservedUnpostedRefund.
	unpostedCounts map[creditID]int
}

// creditID identifies a credit or a refund within a transaction. A takeover's step has another route than its amount.
type creditID struct {
	key, to, status string
	amount          int64
}

func newCreditID(payment PaymentChange) creditID {
	return creditID{string(payment.Key), string(payment.To), payment.Status, payment.Amount}
}

// IsSessionOnly reports whether a transaction writes nothing but the records of numbered sessions and fences, the progress of channels and the ledger's clock.
// That includes the deletion of keys that have moved to another shard.
func IsSessionOnly(writes []writeset.Write) bool {
	if isCleanup(writes) {
		return true
	}
	for _, write := range writes {
		isElement := write.Kind == writeset.PutElement || write.Kind == writeset.DeleteElement || write.Kind == writeset.DeleteElementRange
		if !isElement && IsReservedKey(write.Key) && write.Key[len(reservedPrefix)] == reservedOutbound {
			continue
		}
		if isElement && len(write.Key) > 0 && (write.Key[0] == prefixLedgerClock || write.Key[0] == prefixBusyAccount) {
			continue
		}
		if !isElement || len(write.Key) == 0 || write.Key[0] < prefixSession || write.Key[0] > prefixReplay {
			return false
		}
	}
	return len(writes) > 0
}

// Decode replaces c with the effects of writes, to whose bytes it then refers.
func (c *Changes) Decode(writes []writeset.Write) (err error) {
	c.Payments, c.Writes, c.collections, c.unpostedCounts = c.Payments[:0], c.Writes[:0], nil, nil
	if isCleanup(writes) { // Its keys live on in another shard.
		return nil
	}
	for _, write := range writes {
		switch write.Kind {
		case writeset.Put, writeset.PutRecord, writeset.PutTimedRecord:
			if !write.IsVoid() {
				err = c.addValue(write.Key, write.Value)
			}
		case writeset.Delete, writeset.ExpireRecord, writeset.ExpireTimedRecord:
			c.Writes = append(c.Writes, WriteChange{Operation: ChangeDelete, Key: write.Key})
		case writeset.AdvanceHorizon:
			c.Writes = append(c.Writes, WriteChange{Operation: ChangeExpirePayments, Value: write.Key})
		case writeset.AdvanceTimeHorizon:
			c.Writes = append(c.Writes, WriteChange{Operation: ChangeExpirePaymentIDs, Value: write.Key})
		case writeset.PutElement, writeset.DeleteElement:
			if len(write.Value) > 0 && write.Key[0] == prefixOccupiedKey { // Format version 4 wrote no value.
				err = c.addOccupiedKey(write.Value)
			} else {
				c.addElement(write, writes)
			}
		case writeset.DeleteElementRange, writeset.EndTransaction: // The write of its key implies a collection's end.
		}
		if err != nil {
			return err
		}
	}
	if c.unpostedCounts != nil {
		c.Payments = slices.DeleteFunc(c.Payments, c.takeUnposted)
	}
	return nil
}

// takeUnposted reports whether payment is a credit or a refund that the transaction has not posted, once for each record that says so.
func (c *Changes) takeUnposted(payment PaymentChange) bool {
	id := newCreditID(payment)
	if c.unpostedCounts[id] == 0 {
		return false
	}
	c.unpostedCounts[id]--
	return true
}

func (c *Changes) addValue(key, encoded []byte) error {
	if IsReservedKey(key) {
		return c.addStep(key, encoded)
	}
	value, err := decodeValue(encoded)
	if text, isText := value.getText(); isText {
		c.Writes = append(c.Writes, WriteChange{Operation: ChangeSet, Key: key, Value: text})
	}
	if value.kind == kindAccount && hasNewSettings(value) {
		var changed account
		err = changed.decode(value.payload)
		for _, field := range changed.listSettings() {
			c.Writes = append(c.Writes, WriteChange{ChangeAccount, key, []byte(field.Name), field.Value})
		}
	}
	if value.kind != kindPayment {
		return err
	}
	return c.addPayment(key, value)
}

func (c *Changes) addOccupiedKey(encoded []byte) error {
	key, value, err := decodeOccupiedKey(encoded)
	if err != nil {
		return err
	}
	return c.addPayment(key, value)
}

func (c *Changes) addPayment(key []byte, value storedValue) error {
	record, terms, err := decodePayment(key, value)
	if err != nil {
		return err
	}
	status := record.status.String()
	if record.status == paymentSent {
		status = "sent"
	} else if record.isImported {
		status = paymentImported.String()
	}
	c.Payments = append(c.Payments, PaymentChange{key, terms.from, terms.to, terms.memo, terms.amount, status, "", terms.holdKey, terms.timeoutMs, record.timeMs})
	return nil
}

// addStep adds the credits or the refund that the record under a reserved key stands for.
func (c *Changes) addStep(key, encoded []byte) error {
	switch kind := key[len(reservedPrefix)]; kind {
	case reservedInbound:
		batch, _, err := decodeJournal(encoded)
		number := batch.Previous.Number
		for entry := range batch.Entries.List() {
			if number++; entry.GetMovedAmount() > 0 && batch.Rejected.FindReason(number) == 0 {
				c.Payments = append(c.Payments, PaymentChange{entry.Key, entry.From, entry.To, entry.Memo, entry.Amount, "credited", "", entry.Hold, 0, 0})
			}
		}
		return err
	case reservedRefund, reservedCredit, reservedReversal, reservedDebit, reservedHoldEnd, reservedUnposted, reservedDelayedCredit, reservedUnpostedRefund, reservedDelayedRefund:
		value, err := decodeValue(encoded)
		if err := cmp.Or(err, c.addPayment(key[reservedKeySize:], value)); err != nil {
			return err
		}
		switch step := &c.Payments[len(c.Payments)-1]; kind {
		case reservedRefund, reservedDelayedRefund:
			step.Status, step.Reason = "refunded", step.Status
		case reservedDebit:
			step.Status = "sent"
		case reservedReversal:
			step.Status, step.Reason = "reversed", step.Status
		case reservedCredit, reservedDelayedCredit:
			step.Status = "credited"
		case reservedUnposted, reservedUnpostedRefund:
			if step.Status = "credited"; kind == reservedUnpostedRefund {
				step.Status = "refunded"
			}
			if c.unpostedCounts == nil {
				c.unpostedCounts = map[creditID]int{}
			}
			c.unpostedCounts[newCreditID(*step)]++
			c.Payments = c.Payments[:len(c.Payments)-1]
		}
	}
	return nil
}

// addElement skips the elements that clients cannot read: the index by score,
// and the records of IDEMPOTENT.
func (c *Changes) addElement(write writeset.Write, transaction []writeset.Write) {
	const memberOffset = indexPrefixSize + memberHashSize
	if len(write.Key) < memberOffset || write.Key[0] != prefixCollection || write.Key[indexPrefixSize-1] != indexByMember {
		return
	}
	if c.collections == nil {
		c.collections = mapCollections(transaction)
	}
	owner, isPut := c.collections[[collectionIDSize]byte(write.Key[1:])], write.Kind == writeset.PutElement
	change := WriteChange{Member: write.Key[memberOffset:]}
	switch {
	case owner == nil && !isPut:
		return // The transaction deletes the key too.
	case owner == nil:
		change.Operation, change.Value = ChangeUnknownKey, write.Value
	case owner.kind == kindHash && isPut:
		change.Operation, change.Key, change.Value = ChangeHashSet, owner.key, write.Value
	case owner.kind == kindHash:
		change.Operation, change.Key = ChangeHashDelete, owner.key
	case isPut:
		change.Operation, change.Key, change.Value = ChangeSortedAdd, owner.key, resp.AppendDouble(nil, decodeScore(write.Value))
	default:
		change.Operation, change.Key = ChangeSortedRemove, owner.key
	}
	c.Writes = append(c.Writes, change)
}

func mapCollections(writes []writeset.Write) map[[collectionIDSize]byte]*collection {
	collections := map[[collectionIDSize]byte]*collection{}
	for _, write := range writes {
		if write.Kind != writeset.Put {
			continue
		}
		if value, err := decodeValue(write.Value); err == nil && value.kind.isCollection() {
			if header, err := openCollection(write.Key, value, value.kind); err == nil {
				collections[header.id] = header
			}
		}
	}
	return collections
}
