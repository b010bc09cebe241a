package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"example.com/cascade/internal/model/hashslot"
)

// A CAPTURE of an unknown hold names no payer, but only its slot. So the accounts that an import has blocked are listed by slot.
// An element is a hint: a first credit ends the block, and leaves it until the import unblocks that account.
//
//	prefixImportBlock, slot (2 bytes), key -> nothing

func newImportBlockPrefix(slot int) []byte {
	return binary.BigEndian.AppendUint16([]byte{prefixImportBlock}, uint16(slot))
}

func newImportBlockKey(key []byte) []byte {
	return append(newImportBlockPrefix(hashslot.Compute(key)), key...)
}

// checkAccountIsImported returns ErrImporting if key holds an account whose debits are blocked.
func (e *execution) checkAccountIsImported(key []byte) error {
	payer, _, err := e.getBalance(key, &e.payer, paymentUnknownFrom)
	if err == nil && payer.account != nil && payer.account.flags&flagBlocksDebits != 0 {
		return ErrImporting
	}
	return err
}

// checkSlotIsImported is checkAccountIsImported for every account of slot.
func (e *execution) checkSlotIsImported(slot int) error {
	prefix := newImportBlockPrefix(slot)
	for lower := prefix; ; {
		var next []byte
		err := e.reader.IterateElements(lower, newImportBlockPrefix(slot+1), false, func(key, _ []byte) bool {
			next = bytes.Clone(key)
			return false
		})
		if err != nil || next == nil {
			return err
		}
		if err := e.checkAccountIsImported(next[len(prefix):]); err != nil {
			return err
		}
		lower = append(slices.Clip(next), 0)
	}
}
