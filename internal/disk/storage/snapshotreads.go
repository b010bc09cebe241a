package storage

import (
	"context"

	"example.com/cascade/internal/model/writeset"
)

// VisitValues visits every key that is no payment record, until visit returns an error.
func (s *Snapshot) VisitValues(ctx context.Context, visit func(key, value []byte) error) error {
	scan := checksumScan{ctx: ctx, Snapshot: s}
	return s.view.visitEntries(allHashes, func(recordLocation, *writeset.Write) {}, func(next entry) error {
		if err := scan.checkInterrupt(); err != nil || next.isPointer() || next.getKind() != writeset.Put {
			return err
		}
		var write writeset.Write
		next.decodeWrite(&write)
		return visit(write.Key, write.Value)
	})
}

// IterateElements is that of Reader.
func (s *Snapshot) IterateElements(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	return s.view.IterateElements(lower, upper, reverse, visit)
}
