package command

import (
	"fmt"
	"strconv"

	"example.com/cascade/internal/base/bulk"
	"example.com/cascade/internal/model/writeset"
)

// valueKind is the first byte of a stored value. It names both the type and the
// version of its encoding: a changed layout takes a new kind.
type valueKind byte

const (
	kindAbsent          valueKind = iota // Never stored.
	kindString                           // The string's bytes.
	kindVersion1Payment                  // A paymentRecord without a time. It is no longer written.
	kindHash                             // See collection.
	kindSortedSet                        // See collection.
	kindPayment                          // See paymentRecord.
	kindTimedPayment                     // A paymentRecord that expires by the time in its key.
	kindJournal                          // A channel.Batch, under a reserved key.
	kindAccount                          // See account.
	kindStatement                        // A page or the details of a line, under a reserved key.
)

// String returns the reply of TYPE.
func (k valueKind) String() string {
	switch k {
	case kindString, kindAccount:
		return "string"
	case kindPayment, kindHash:
		return "hash"
	case kindSortedSet:
		return "zset"
	default:
		return "none"
	}
}

func (k valueKind) isCollection() bool { return k == kindHash || k == kindSortedSet }

// storedValue is a key's value. The payload is valid until the next storage call.
type storedValue struct {
	// kind is kindPayment for every encoding of a payment, and otherwise equals encoding.
	kind, encoding valueKind
	// isDigest is set, with kindAbsent, for the key of a deleted or expired payment.
	isDigest bool
	payload  []byte
}

func decodeValue(encoded []byte) (storedValue, error) {
	if len(encoded) == 0 || valueKind(encoded[0]) < kindString || valueKind(encoded[0]) > kindTimedPayment && valueKind(encoded[0]) != kindAccount {
		return storedValue{}, fmt.Errorf("decode value: unknown kind=%x", encoded[:min(len(encoded), 1)])
	}
	value := storedValue{kind: valueKind(encoded[0]), encoding: valueKind(encoded[0]), payload: encoded[1:]}
	if value.encoding == kindVersion1Payment || value.encoding == kindTimedPayment {
		value.kind = kindPayment
	}
	return value, nil
}

func (e *execution) readValue(key []byte) (storedValue, error) {
	encoded, found, err := e.reader.Get(key, e.readBuffer[:0])
	switch {
	case err != nil || !found:
		return storedValue{}, err
	case string(encoded) == writeset.ExpiredValue:
		return storedValue{isDigest: true}, nil
	}
	value, err := decodeValue(encoded)
	if value.kind == kindPayment && e.transaction != nil {
		value = value.applyHorizons(key, encoded, e.transaction.Horizons())
	}
	return value, err
}

// applyHorizons returns a payment's record as storage will show it once it has applied horizons.
func (v storedValue) applyHorizons(key, encoded []byte, horizons writeset.Horizons) storedValue {
	if v.encoding == kindTimedPayment {
		if keyTime, _ := writeset.ParseKeyTime(key); keyTime < horizons.Time {
			return storedValue{}
		}
	} else if writeset.DecodeRecordSequence(encoded) <= horizons.Sequence {
		return storedValue{isDigest: true}
	}
	return v
}

// getValue treats the key of a deleted or expired payment as absent. A command that
// may create the key gets errExpiredKey, because a new value would replace the digest.
func (e *execution) getValue(key []byte) (storedValue, error) {
	value, err := e.readValue(key)
	if value.isDigest && e.mayCreateKeys {
		err = errExpiredKey
	}
	return value, err
}

// getString is for a command that changes the string at key. It returns errWrongType if key holds another type.
func (e *execution) getString(key []byte) (text []byte, found bool, err error) {
	value, err := e.getValue(key)
	if value.kind == kindAccount {
		err = errAccountImmutable
	} else if err == nil && value.kind != kindString && value.kind != kindAbsent {
		err = errWrongType
	}
	return value.payload, value.kind == kindString, err
}

// readText is getString for a read, which shows the balance of an account too.
func (e *execution) readText(key []byte) (text []byte, found bool, err error) {
	value, err := e.getValue(key)
	if text, found = value.getText(); err == nil && !found && value.kind != kindAbsent {
		err = errWrongType
	}
	return text, found, err
}

// startValue returns a scratch buffer that holds the start of a stored value.
func (e *execution) startValue(kind valueKind) []byte {
	return append(e.writeBuffer[:0], byte(kind))
}

func (e *execution) putValue(key, encoded []byte) {
	e.markModified(key)
	e.transaction.Put(key, encoded)
}

func (e *execution) putString(key, text []byte) {
	e.putValue(key, bulk.Append(e.startValue(kindString), text))
}

func (e *execution) putInteger(key []byte, integer int64) {
	e.putValue(key, strconv.AppendInt(e.startValue(kindString), integer, 10))
}

func (e *execution) deleteKey(key []byte) {
	e.markModified(key)
	e.transaction.Delete(key)
}
