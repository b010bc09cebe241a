package storage

import (
	"errors"
	"slices"

	"example.com/cascade/internal/model/writeset"
)

// Staged parts wait in this range of elements, so that they survive restarts and are in snapshots.
var stagedStart, stagedEnd = []byte{0xfe}, []byte{0xff}

// applyStaging stores the part of a Stage, or drops the parts that an ApplyStaged has used.
func (o *elementOverlay) applyStaging(write *writeset.Write) {
	if write.Kind == writeset.ApplyStaged || write.StagedOffset() == 0 {
		o.applyWrite(&writeset.Write{Kind: writeset.DeleteElementRange, Key: stagedStart, Value: stagedEnd})
	}
	if write.Kind == writeset.Stage {
		o.applyWrite(&writeset.Write{Kind: writeset.PutElement, Key: slices.Concat(stagedStart, write.Key), Value: write.Value})
	}
}

// expandStaged returns payload with the staged writes that it refers to, if any.
func (e *Engine) expandStaged(payload []byte) ([]byte, error) {
	if writeset.DecodeFirst(payload).Kind != writeset.ApplyStaged {
		return payload, nil
	}
	var assembler writeset.Assembler
	assembler.Reserve(payload)
	readErr := e.IterateElements(stagedStart, stagedEnd, false, func(key, value []byte) bool {
		assembler.AddPart(writeset.Write{Kind: writeset.Stage, Key: key[len(stagedStart):], Value: value})
		return true
	})
	expanded, err := assembler.Expand(payload)
	return expanded, errors.Join(readErr, err)
}
