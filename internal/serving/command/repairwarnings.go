package command

import (
	"cmp"
	"encoding/binary"
	"slices"

	"example.com/cascade/internal/model/channel"
)

// A repair notes, in its own transaction, each account that it leaves overdrawn, each debit without a record, and each leg that it skips
// for a digest. Its later steps can refund or credit that account, so the list reads each again. It has the notes of the last generation that has made any.
//
//	note: prefixRepairNote, generation (8 bytes), noteKind, key -> nothing

type noteKind byte

const (
	noteOverdraft noteKind = iota
	noteUnrecorded
	noteSkipped
)

const (
	noteKindOffset = 1 + 8
	// maxListedNoteCount bounds the accounts that one call reads.
	maxListedNoteCount = 256
)

func (e *execution) newRepairNoteKey(kind noteKind, key []byte) []byte {
	prefix := binary.BigEndian.AppendUint64([]byte{prefixRepairNote}, e.gtid.Epoch.Generation())
	return append(append(prefix, byte(kind)), key...)
}

func (e *execution) putRepairNote(kind noteKind, key []byte) {
	e.putElement(e.newRepairNoteKey(kind, key), nil)
}

// noteIfOverdrawn follows each posting by which a repair lowers the balance at key.
func (e *execution) noteIfOverdrawn(key []byte) error {
	_, isOverdrawn, err := e.findOverdraft(key)
	if isOverdrawn {
		e.putRepairNote(noteOverdraft, key)
	}
	return err
}

// findOverdraft counts the live holds of an account, since their captures are not checked against its floor.
func (e *execution) findOverdraft(key []byte) (overdraft channel.Overdraft, isOverdrawn bool, err error) {
	present, _, err := e.getBalance(key, &e.payer, paymentUnknownFrom)
	var held, floor int64
	if err == nil && present.account != nil {
		floor = min(present.account.floor, 0)
		held, err = e.computeHeld(key, present.account)
	}
	overdraft = channel.Overdraft{Account: string(key), Balance: present.amount, Available: subtractSaturating(present.amount, held)}
	return overdraft, err == nil && overdraft.Available < floor, err
}

// NewRepairWarningsCall returns a call that reads the page of warnings at cursor.
func NewRepairWarningsCall(cursor []byte) *Call {
	return newChannelCall("cascade.warnings", flagsAlwaysAccepted, func(e *execution, result *ChannelResult) error {
		keys, err := e.listRepairNotes(cursor)
		page := &result.Warnings
		for index := 0; index < len(keys) && err == nil; index++ {
			if index == maxListedNoteCount || !e.startStep() {
				page.Next = keys[index][1:]
				break
			}
			switch kind, key := noteKind(keys[index][noteKindOffset]), keys[index][noteKindOffset+1:]; {
			case e.primary.isForeign(key): // The other side of a split has the note too.
			case kind == noteUnrecorded:
				page.Unrecorded = append(page.Unrecorded, string(key))
			case kind == noteSkipped:
				page.Skipped = append(page.Skipped, string(key))
			default:
				overdraft, isOverdrawn, findErr := e.findOverdraft(key)
				if err = findErr; isOverdrawn {
					page.Overdrafts = append(page.Overdrafts, overdraft)
				}
			}
		}
		return err
	})
}

// listRepairNotes returns the element keys of one page, and the first of the next.
func (e *execution) listRepairNotes(cursor []byte) (keys [][]byte, err error) {
	upper := []byte{prefixRepairNote + 1}
	if len(cursor) == 0 {
		err = e.reader.IterateElements([]byte{prefixRepairNote}, upper, true, func(key, _ []byte) bool {
			cursor = slices.Clone(key[1:noteKindOffset])
			return false
		})
	}
	listErr := e.reader.IterateElements(append([]byte{prefixRepairNote}, cursor...), upper, false, func(key, _ []byte) bool {
		keys = append(keys, slices.Clone(key))
		return len(keys) <= maxListedNoteCount
	})
	return keys, cmp.Or(err, listErr)
}
