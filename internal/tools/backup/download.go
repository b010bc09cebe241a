package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/cenkalti/backoff/v5"

	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/replication/snapshot"
)

// downloadSnapshot fills staging's storage directory with source and verifies
// it. It keeps the parts that an earlier attempt has left there.
func (r Repository) downloadSnapshot(ctx context.Context, source Snapshot, staging datadir.Layout) error {
	target, err := snapshot.NewTarget(staging.FS, staging.StoragePath(), source.Files)
	if err != nil {
		return err
	}
	isSame := func(stored StoredPart, part snapshot.Part) bool { return stored.Part == part }
	if !slices.EqualFunc(source.Parts, snapshot.Split(source.Files, snapshot.MaxPartSize), isSame) {
		return fmt.Errorf("%w: the snapshot's parts do not match its files", ErrDamaged)
	}
	err = snapshot.RunStreams(ctx, streamCount, len(source.Parts), func(ctx context.Context, index int) error {
		return r.downloadPart(ctx, source.Parts[index], target)
	})
	if err != nil {
		return err
	}
	actual, err := storage.VerifyExport(ctx, staging.FS, staging.StoragePath(), nil)
	if err == nil && actual.Position() != source.Checkpoint.Position() {
		return fmt.Errorf("%w: the snapshot opens at position=%s, expected %s", ErrDamaged, actual.Position(), source.Checkpoint.Position())
	}
	return err
}

func (r Repository) downloadPart(ctx context.Context, part StoredPart, target *snapshot.Target) error {
	_, oldDigest, err := target.ReadOldPrefix(part.Part)
	if err != nil {
		return err
	}
	if oldDigest == part.SHA256 {
		return target.WritePart(part.Part, func(io.Writer) error { return nil }) // It may not be synced yet.
	}
	return r.readObject(ctx, r.formatName(filesDirectory, part.Object), func(contents io.Reader) (copyErr error) {
		diskErr := target.WritePart(part.Part, func(output io.Writer) error {
			copyErr = part.copyVerified(output, contents)
			return nil
		})
		return cmp.Or(backoff.Permanent(diskErr), copyErr)
	})
}
