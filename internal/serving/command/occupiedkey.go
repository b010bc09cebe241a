package command

import (
	"crypto/sha256"
	"encoding/binary"
	"math/big"

	"github.com/zeebo/xxh3"
)

// A payment whose key holds another type cannot store its decline under that key. It stores
// an element, so that a delayed attempt cannot pay once the key has been deleted. A filter,
// which the primary caches, spares other payments the read.
//
//	decline key:  prefixOccupiedKey, SHA-256 of payment_key
//	decline value: length of payment_key (uvarint), payment_key, paymentRecord. Only the change feed reads it.
//	filter value: a big-endian integer that has the bit getOccupiedKeyBit of each such key

const occupiedKeyFilterBitCount = 1 << 15

var occupiedKeyFilterKey = []byte{prefixOccupiedKeyFilter}

func getOccupiedKeyBit(key []byte) int { return int(xxh3.Hash(key) % occupiedKeyFilterBitCount) }

func appendOccupiedKey(buffer, key []byte) []byte {
	digest := sha256.Sum256(key)
	return append(append(buffer, prefixOccupiedKey), digest[:]...)
}

// wasDeclinedAsOccupied reports whether putOccupiedKey has stored key.
func (e *execution) wasDeclinedAsOccupied(key []byte) (bool, error) {
	if e.primary.occupiedKeyFilter == nil {
		encoded, _, err := e.reader.GetElement(occupiedKeyFilterKey, e.readBuffer[:0])
		if err != nil {
			return false, err
		}
		e.primary.occupiedKeyFilter = new(big.Int).SetBytes(encoded)
	}
	if filter := e.primary.occupiedKeyFilter; filter.Sign() == 0 || filter.Bit(getOccupiedKeyBit(key)) == 0 {
		return false, nil
	}
	_, found, err := e.reader.GetElement(appendOccupiedKey(e.elementKeyBuffer[:0], key), e.readBuffer[:0])
	return found, err
}

// putOccupiedKey must follow wasDeclinedAsOccupied. A bit that a rollback leaves in the filter only costs reads.
func (e *execution) putOccupiedKey(key []byte, record paymentRecord) {
	filter := e.primary.occupiedKeyFilter
	value := record.append(append(binary.AppendUvarint(e.writeBuffer[:0], uint64(len(key))), key...))
	e.hasWritten = true
	e.transaction.PutElement(occupiedKeyFilterKey, filter.SetBit(filter, getOccupiedKeyBit(key), 1).Bytes())
	e.transaction.PutElement(appendOccupiedKey(e.elementKeyBuffer[:0], key), value)
}

// decodeOccupiedKey splits a decline value into the payment's key and record.
func decodeOccupiedKey(encoded []byte) (key []byte, record storedValue, err error) {
	input := decoder{remaining: encoded}
	size := input.readUvarint()
	if input.err != nil || size > uint64(len(input.remaining)) {
		return nil, storedValue{}, errMalformedRecord
	}
	return input.remaining[:size], storedValue{kind: kindPayment, encoding: kindPayment, payload: input.remaining[size:]}, nil
}
