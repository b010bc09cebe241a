package command

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strconv"
)

// account is a balance with rules and a statement. Every payment rewrites it, so its
// statement's parts stay encoded. With varint integers, and a size before each field of bytes:
//
//	value: kindAccount, flags, balance, floor, currency,
//	       [held, bucket count, first and last deadline], [gap, time and line count of an import], [page and time of a clock step], last time, page count, roots, tail bytes
type account struct {
	flags          accountFlags
	balance, floor int64
	currency       []byte
	holds          holdSummary
	imported       importState
	statement      statementHead
	// buffer is the memory of currency and statement.
	buffer []byte
}

type accountFlags uint16

const (
	flagFrozenDebit accountFlags = 1 << iota
	flagFrozenCredit
	// flagRecreated marks an account that a forced failover has lost, and that an amount has opened again. ACCOUNT.OPEN sets its floor.
	flagRecreated
	// flagNewSettings is set only in the write that has changed the settings. The change feed reads it.
	flagNewSettings
	flagHasHolds
	flagHasClockStep
	// flagImported lasts until the first payment.
	flagImported
	// An import with payments sets these two until it has stored them all. They need format version 6, and a second byte.
	flagBlocksDebits
	flagBlocksCredits

	freezeMask = flagFrozenDebit | flagFrozenCredit
)

// freezeNames is indexed by the flags in freezeMask.
var freezeNames = []string{"none", "debit", "credit", "both"}

// decode copies payload.
func (a *account) decode(payload []byte) error {
	a.buffer = append(a.buffer[:0], payload...)
	input := decoder{remaining: a.buffer}
	flags := accountFlags(input.readUvarint())
	a.flags, a.balance, a.floor, a.currency = flags&^(flagNewSettings|flagHasHolds|flagHasClockStep), input.readVarint(), input.readVarint(), input.readBytes()
	a.holds, a.imported, a.statement.stepPage = holdSummary{}, importState{}, 0
	if flags&flagHasHolds != 0 {
		a.holds = holdSummary{input.readVarint(), input.readVarint(), input.readVarint(), input.readVarint()}
	}
	if flags&flagImported != 0 {
		a.imported = importState{input.readVarint(), input.readVarint(), input.readVarint()}
	}
	head := &a.statement
	if flags&flagHasClockStep != 0 {
		head.stepPage, head.stepTimeMs = input.readUvarint(), input.readVarint()
	}
	head.lastTimeMs, head.pageCount, head.roots = input.readVarint(), input.readUvarint(), input.readBytes()
	head.tail = input.remaining
	return input.err
}

func (a *account) append(buffer []byte) []byte {
	flags, head := a.flags, &a.statement
	if a.holds.bucketCount > 0 {
		flags |= flagHasHolds
	}
	if head.stepPage > 0 {
		flags |= flagHasClockStep
	}
	buffer = appendBytes(appendVarints(binary.AppendUvarint(buffer, uint64(flags)), a.balance, a.floor), a.currency)
	if flags&flagHasHolds != 0 {
		buffer = appendVarints(buffer, a.holds.amount, a.holds.bucketCount, a.holds.firstDeadlineMs, a.holds.lastDeadlineMs)
	}
	if flags&flagImported != 0 {
		buffer = appendVarints(buffer, a.imported.gap, a.imported.timeMs, a.imported.lineCount)
	}
	if flags&flagHasClockStep != 0 {
		buffer = binary.AppendVarint(binary.AppendUvarint(buffer, head.stepPage), head.stepTimeMs)
	}
	buffer = binary.AppendUvarint(binary.AppendVarint(buffer, head.lastTimeMs), head.pageCount)
	return append(appendBytes(buffer, head.roots), head.tail...)
}

func (e *execution) putAccount(key []byte, target *account) {
	e.putValue(key, target.append(e.startValue(kindAccount)))
}

// readAccount returns the error reply for a key that holds no account.
func (e *execution) readAccount(key []byte) (*account, error) {
	value, err := e.readValue(key)
	switch {
	case err != nil:
		return nil, err
	case value.kind == kindAbsent:
		return nil, errNoAccount
	case value.kind != kindAccount:
		return nil, errNotAccount
	}
	return &e.payer, e.payer.decode(value.payload)
}

// subtractSaturating returns balance-held, or math.MinInt64 if that is lower. held is not negative.
func subtractSaturating(balance, held int64) int64 {
	return max(balance, math.MinInt64+held) - held
}

// getText returns what GET reads: a string, or the balance of an account.
func (v storedValue) getText() (text []byte, isText bool) {
	if v.kind != kindAccount {
		return v.payload, v.kind == kindString
	}
	input := decoder{remaining: v.payload}
	input.readUvarint()
	return strconv.AppendInt(nil, input.readVarint(), 10), input.err == nil
}

func hasNewSettings(value storedValue) bool {
	return len(value.payload) > 0 && accountFlags(value.payload[0])&flagNewSettings != 0
}

func (a *account) listSettings() []Field {
	return []Field{
		{"currency", bytes.Clone(a.currency)},
		{"floor", strconv.AppendInt(nil, a.floor, 10)},
		{"frozen", []byte(freezeNames[a.flags&freezeMask])},
	}
}

// describe returns the stored fields. Its held amount includes the holds that have timed out since the last sweep.
func (a *account) describe() []Field {
	return slices.Concat([]Field{{"balance", strconv.AppendInt(nil, a.balance, 10)}, {"held", strconv.AppendInt(nil, a.holds.amount, 10)}}, a.listSettings())
}

func appendVarints(buffer []byte, values ...int64) []byte {
	for _, value := range values {
		buffer = binary.AppendVarint(buffer, value)
	}
	return buffer
}

func appendBytes(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

func (d *decoder) readVarint() int64 {
	zigzag := d.readUvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (d *decoder) readBytes() []byte { return d.readFixed(d.readUvarint()) }

func (d *decoder) readFixed(size uint64) []byte {
	if size > uint64(len(d.remaining)) {
		*d = decoder{err: errMalformedRecord}
		return nil
	}
	field := d.remaining[:size:size]
	d.remaining = d.remaining[size:]
	return field
}
