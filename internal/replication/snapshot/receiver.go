package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
)

const (
	// streamCount is how many parts travel at once. The streams hide the round
	// trip between parts, and the stall of one connection after a loss; see
	// journal/snapshots-and-backups.md.
	streamCount = 32
	// datagramStreamCount suffices on the datagram transport. More would crowd live streams out of a long link.
	datagramStreamCount = 3
	// A small snapshot gets small parts, so that every stream has several.
	minPartSize    = 4 << 20
	partsPerStream = 4
	spoolInterval  = 250 * time.Millisecond
	// maxUnsyncedSize bounds the spool's memory.
	maxUnsyncedSize = 4 << 20
	// One sync of the spool, which no segment splits, also takes at most 1/unsyncedShare of ReserveSize.
	unsyncedShare = 8
	// assemblyCount and checkCount are how many record files are assembled and checked at once.
	assemblyCount = 3
	checkCount    = 2
)

// receiver writes one session to the staging directory.
type receiver struct {
	datadir.Layout
	session           *Session
	target            *Target
	makeRoom          func(missingSize int64) error
	reserveSize       int64
	isPaced, isNearby bool
	forwarder         *Forwarder
	logger            *slog.Logger
	reuse             *reusePlan
	progress          *progress
}

func (r *receiver) receive(ctx context.Context) (err error) {
	if r.reuse, err = planReuse(r.Layout, r.session.RecordFiles); err != nil {
		return err
	}
	defer r.reuse.close()
	r.target, err = NewTarget(r.FS, r.StoragePath(), r.session.Files)
	if err := errors.Join(err, r.FS.RemoveAll(r.LogPath())); err != nil {
		return err
	}
	if r.isPaced {
		r.target.pacer = newDiskPacer()
	}
	if err := r.makeRoom(r.getMissingSize()); err != nil {
		return fmt.Errorf("%w: %w", errNoRoom, err)
	}
	if err := fsutil.WriteFile(r.FS, r.FS.PathJoin(r.Path, donorFileName), []byte(r.session.client.URL+"\n"+r.session.SessionID)); err != nil {
		return err
	}
	// RetentionSize only sizes the segments. The node purges none before storage has flushed all its frames.
	spool, err := wal.Open(wal.Options{FS: r.FS, Directory: r.LogPath(), CacheSize: 1, RetentionSize: r.reserveSize})
	if err != nil {
		return err
	}
	if err := spool.Reset(r.session.Checkpoint); err != nil {
		return errors.Join(err, spool.Close())
	}
	partSize := min(max(SumSizes(r.session.Files)/int64(r.getStreamCount()*partsPerStream), minPartSize), MaxPartSize)
	r.progress = newProgress(r.session.Files, partSize/maxChunkSize*maxChunkSize)
	endForwarding := r.forwarder.startSource(&source{manifest: r.session.Manifest, directory: r.StoragePath(), progress: r.progress, spool: spool})
	group, ctx := errgroup.WithContext(ctx)
	filesDone := make(chan struct{})
	group.Go(func() error {
		defer close(filesDone)
		return r.receiveFiles(ctx)
	})
	group.Go(func() error {
		for isComplete := false; !isComplete; {
			select {
			case <-filesDone:
				// The snapshot is complete with any prefix of the log, and the
				// node's parent supplies the rest. Close reports a disk error.
				_, _ = r.spoolLog(ctx, spool)
				isComplete = true
			case <-time.After(spoolInterval):
				if err := retry(ctx, func() (bool, error) { return r.spoolLog(ctx, spool) }); err != nil {
					return err
				}
			}
			if err := r.checkRoomBesideSpool(spool); err != nil {
				return err
			}
		}
		return nil
	})
	err = errors.Join(group.Wait(), spool.Sync())
	endForwarding(err == nil)
	return errors.Join(err, spool.Close())
}

// getMissingSize returns the bytes that the rest of the files will add to the disk. The reused files are removed meanwhile.
func (r *receiver) getMissingSize() int64 {
	return max(r.target.getMissingSize()-r.reuse.remainingSize.Load(), 0)
}

func (r *receiver) getStreamCount() int {
	if r.session.isDatagram.Load() {
		return datagramStreamCount
	}
	if r.isPaced && r.isNearby {
		return pacedStreamCount
	}
	return streamCount
}

// checkRoomBesideSpool returns an error unless the disk has room for the rest of the files, and then for applying spool.
func (r *receiver) checkRoomBesideSpool(spool *wal.Log) error {
	unsyncedSize := int64(spool.UnsyncedSize())
	size := spool.Size() + unsyncedSize
	if err := r.makeRoom(r.getMissingSize() + unsyncedSize + min(size, r.reserveSize)); err != nil {
		return fmt.Errorf("%w of size=%d: %w", errNoRoomBesideSpool, size, err)
	}
	return nil
}

// receiveFiles copies the storage and checks its own checksums, so that a donor's damage does not spread.
// Record files come first, because only they are of use if the donor fails. Each is checked while the next ones arrive.
func (r *receiver) receiveFiles(ctx context.Context) error {
	var assembled, copied []storage.RecordFile
	var recordNames []string
	for _, file := range r.session.RecordFiles {
		if recordNames = append(recordNames, file.Name); len(r.reuse.sources[file.Name]) > 0 {
			assembled = append(assembled, file)
		} else {
			copied = append(copied, file)
		}
	}
	slices.Sort(recordNames)
	others := slices.DeleteFunc(slices.Clone(r.session.Files), func(file File) bool {
		_, isRecordFile := slices.BinarySearch(recordNames, file.Name)
		return isRecordFile
	})
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return r.copyFiles(groupContext, append(convertRecordFiles(copied...), others...)) })
	group.Go(func() error {
		return RunStreams(groupContext, checkCount, len(copied), func(ctx context.Context, index int) error { return r.checkRecordFile(ctx, copied[index]) })
	})
	group.Go(func() error {
		return RunStreams(groupContext, assemblyCount, len(assembled), func(ctx context.Context, index int) error { return r.receiveReusedFile(ctx, assembled[index]) })
	})
	if err := group.Wait(); err != nil {
		return err
	}
	_, err := storage.VerifyExport(ctx, r.FS, r.StoragePath(), nil, recordNames...)
	return r.reportDamage(ctx, err, func(name string) bool {
		_, isRecordFile := slices.BinarySearch(recordNames, name)
		return !isRecordFile
	})
}

// reportDamage returns err. If that is damage, it first has the donor verify the suspect files, which starts the donor's own repair.
func (r *receiver) reportDamage(ctx context.Context, err error, isSuspect func(name string) bool) error {
	if !errors.Is(err, storage.ErrCorrupt) {
		return err
	}
	var skippedNames []string
	for _, file := range r.session.Files {
		if !isSuspect(file.Name) {
			skippedNames = append(skippedNames, file.Name)
		}
	}
	_ = r.session.Verify(ctx, skippedNames) // It fails if the donor has the damage, and this copy is rejected either way.
	return err
}

func convertRecordFiles(recordFiles ...storage.RecordFile) (files []File) {
	for _, file := range recordFiles {
		files = append(files, File{Name: file.Name, Size: file.Size})
	}
	return files
}

func (r *receiver) copyFiles(ctx context.Context, files []File) error {
	parts := Split(files, r.progress.partSize)
	return RunStreams(ctx, r.getStreamCount(), len(parts), func(ctx context.Context, index int) error { return r.receivePart(ctx, parts[index]) })
}

// checkRecordFile waits for file, and checks the checksums of its records.
func (r *receiver) checkRecordFile(ctx context.Context, file storage.RecordFile) error {
	if err := r.progress.waitFor(ctx, Part{Name: file.Name, Size: file.Size}, func() error { return nil }); err != nil {
		return err
	}
	contents, err := r.FS.Open(r.target.getPath(file.Name))
	if err != nil {
		return err
	}
	defer contents.Close()
	return r.reportDamage(ctx, file.Scan(contents, func(int64, []byte) error { return nil }), func(name string) bool { return name == file.Name })
}

// receiveReusedFile assembles file, or copies it if that fails.
func (r *receiver) receiveReusedFile(ctx context.Context, file storage.RecordFile) error {
	err := r.assembleFile(ctx, file)
	if errors.Is(err, errNotAssembled) {
		r.logger.Warn("copying a record file of the snapshot in full", "error", err)
		if err = r.copyFiles(ctx, convertRecordFiles(file)); err == nil {
			err = r.checkRecordFile(ctx, file)
		}
	}
	if err != nil {
		return err
	}
	r.progress.advance(Part{Name: file.Name, Size: file.Size})
	return r.reuse.releaseSources(file.Name)
}

func (r *receiver) spoolLog(ctx context.Context, spool *wal.Log) (hasProgress bool, err error) {
	syncSize := min(cmp.Or(r.reserveSize/unsyncedShare, maxUnsyncedSize), maxUnsyncedSize)
	err = r.session.client.readLog(ctx, r.session.SessionID, spool.Last(), func(next frame.Frame) error {
		if err := spool.Append(next); err != nil {
			return err
		}
		if hasProgress = true; int64(spool.UnsyncedSize()) > syncSize {
			return errors.Join(spool.Sync(), spool.Maintain(0), r.checkRoomBesideSpool(spool))
		}
		return nil
	})
	return hasProgress, err
}

// receivePart keeps the bytes of part that are on disk if the donor has the
// same. A name proves nothing: each donor numbers its own files, and an
// interrupted transfer leaves holes.
func (r *receiver) receivePart(ctx context.Context, part Part) error {
	old, actual, err := r.target.ReadOldPrefix(part)
	if err != nil {
		return err
	}
	if old.Size > 0 {
		expected, err := r.session.GetDigest(ctx, old)
		if err != nil {
			return err
		}
		if actual == expected {
			r.progress.advance(old)
			part = part.skip(old.Size)
		}
	}
	return r.target.WritePart(part, func(output io.Writer) error {
		return r.session.CopyPart(ctx, part, &progressWriter{output, r.progress, part.Name, part.Offset})
	})
}

// progressWriter records what it has written.
type progressWriter struct {
	output   io.Writer
	progress *progress
	name     string
	offset   int64
}

func (w *progressWriter) Write(data []byte) (int, error) {
	size, err := w.output.Write(data)
	if err == nil {
		w.progress.advance(Part{w.name, w.offset, int64(size)})
		w.offset += int64(size)
	}
	return size, err
}
