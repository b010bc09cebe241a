package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// VerifyExport reads every byte that Open and later reads would use in
// directory, checks it, and returns the directory's checkpoint. Damage gives an
// error that wraps ErrCorrupt. It changes no file. A limiter, in bytes, paces it
// unless it is nil. It does not read the files in skippedNames.
func VerifyExport(ctx context.Context, fs vfs.FS, directory string, limiter *rate.Limiter, skippedNames ...string) (gtid.Checkpoint, error) {
	return verifyExport(ctx, fs, directory, limiter, skippedNames, func(string) {})
}

// VerifyExport is the function of that name for a directory of e.Export. It also
// checks the engine's own link to a file that is damaged, which Damage then reports.
// It fails after a repair, because a copy made before that may hold the damage.
func (e *Engine) VerifyExport(ctx context.Context, directory string, limiter *rate.Limiter, skippedNames ...string) (gtid.Checkpoint, error) {
	checkpoint, err := verifyExport(ctx, e.options.FS, directory, limiter, skippedNames, func(name string) {
		scan := verification{engine: e, ctx: ctx, limiter: limiter}
		_ = scan.verifyFile(name) // Damage reports the result.
	})
	if _, isUnchanged := e.unchangedExports.Load(directory); err == nil && !isUnchanged {
		return gtid.Checkpoint{}, fmt.Errorf("%w: damage was repaired after the export to directory=%s", ErrCorrupt, directory)
	}
	return checkpoint, err
}

func verifyExport(ctx context.Context, fs vfs.FS, directory string, limiter *rate.Limiter, skippedNames []string, onDamage func(name string)) (gtid.Checkpoint, error) {
	return readExport(fs, directory, func(export *Engine) error {
		scan := verification{engine: export, ctx: ctx, limiter: limiter, skippedNames: slices.Sorted(slices.Values(skippedNames))}
		return scan.verifyFiles(onDamage)
	})
}

// ReadCheckpoint returns the checkpoint of a closed directory, and changes no file.
func ReadCheckpoint(fs vfs.FS, directory string) (gtid.Checkpoint, error) {
	return readExport(fs, directory, func(*Engine) error { return nil })
}

func readExport(fs vfs.FS, directory string, read func(*Engine) error) (gtid.Checkpoint, error) {
	export := newEngine(Options{FS: unlockedFS{fs}, Directory: directory, MemoryBudget: MinMemoryBudget, isReadOnly: true})
	defer export.cancel(ErrClosed)
	err := export.open()
	if err == nil {
		err = errors.Join(read(export), export.releaseResources())
	}
	if err != nil {
		return gtid.Checkpoint{}, fmt.Errorf("verify storage directory=%s: %w", directory, err)
	}
	return export.Applied(), nil
}

// Scrub reads each live file from the disk, at the rate in bytes that limiter
// allows. It continues past damage, which it returns and Damage reports.
func (e *Engine) Scrub(ctx context.Context, limiter *rate.Limiter) error {
	scan := verification{engine: e, ctx: ctx, limiter: limiter, bypassesCache: true}
	return errors.Join(e.verifyManifest(ctx), scan.verifyFiles(func(string) {}))
}

// unlockedFS keeps Pebble from creating a lock file.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// verification reads files at a limited rate and checks their checksums.
type verification struct {
	engine  *Engine
	ctx     context.Context
	limiter *rate.Limiter
	// skippedNames is sorted.
	skippedNames []string
	// bypassesCache evicts each file from the page cache, which would hide damage on the disk.
	bypassesCache bool
	// pendingSize counts the bytes read since the last wait.
	pendingSize int
}

func (v *verification) waitAfterRead(size int) error {
	v.engine.scrubbedSize.Add(uint64(size))
	if v.pendingSize += size; v.pendingSize < maxReadSize {
		return nil
	}
	for v.limiter != nil && v.limiter.Limit() != rate.Inf && v.pendingSize > 0 {
		step := min(v.pendingSize, max(v.limiter.Burst(), 1))
		if err := v.limiter.WaitN(v.ctx, step); err != nil {
			return err
		}
		v.pendingSize -= step
	}
	v.pendingSize = 0
	return v.ctx.Err()
}

// verifyFiles holds one file at a time, so a pass of days keeps no obsolete file on the disk.
func (v *verification) verifyFiles(onDamage func(name string)) (damage error) {
	var names []string
	if err := v.engine.useDisk(func(disk *diskState) (err error) {
		names, err = listTables(v.engine.catalog.db)
		for _, file := range disk.listFiles() {
			names = append(names, file.name)
		}
		return err
	}); err != nil {
		return err
	}
	// A node that restarts during every pass still covers all files over time.
	rand.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	for _, name := range names {
		if _, isSkipped := slices.BinarySearch(v.skippedNames, name); isSkipped {
			continue
		}
		if err := v.verifyFile(name); errors.Is(err, ErrCorrupt) {
			damage = cmp.Or(damage, err)
			onDamage(name)
		} else if err != nil {
			return err
		}
	}
	return damage
}

// verifyFile succeeds if the file is no longer live.
func (v *verification) verifyFile(name string) error {
	if path.Ext(name) == tableSuffix {
		return v.verifyTable(name)
	}
	var (
		file *dataFile
		scan func() error
	)
	err := v.engine.useDisk(func(disk *diskState) error {
		if file, scan = v.findFile(disk, name); file != nil {
			file.retain()
		}
		return nil
	})
	if file == nil {
		return err
	}
	defer file.release()
	if v.bypassesCache {
		if _, err := file.store.fs.Stat(file.store.getPath(name)); errors.Is(err, fs.ErrNotExist) {
			return file.reportContradiction("the file is missing")
		}
		fsutil.DropPageCache(file.handle)
		if path.Ext(name) == packedSuffix {
			defer fsutil.DropPageCache(file.handle) // Records are rarely read.
		}
	}
	return cmp.Or(file.verifyHeader(), scan())
}

// findFile returns the live file with name, and a function that reads all of it.
func (v *verification) findFile(disk *diskState, name string) (file *dataFile, scan func() error) {
	for _, live := range disk.runs {
		if live.file.name == name {
			return live.file, func() error {
				return live.getBuckets().scanBuckets(func(_ int, entries []byte) error { return v.waitAfterRead(len(entries)) })
			}
		}
	}
	for index := range disk.recordFiles {
		if live := &disk.recordFiles[index]; live.file.name == name {
			return live.file, func() error {
				return live.scanRecords(func(_ int64, write *writeset.Write) error { return v.waitAfterRead(len(write.Key) + len(write.Value)) })
			}
		}
	}
	return nil, nil
}

// verifyTable checks every block of one of Pebble's tables.
func (v *verification) verifyTable(name string) error {
	files := v.engine.files
	handle, err := files.fs.Open(files.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return v.checkTableIsObsolete(name)
	} else if err != nil {
		return err
	}
	if v.bypassesCache {
		fsutil.DropPageCache(handle)
	}
	paced := &pacedFile{File: handle, verification: v}
	err = validateTable(v.ctx, paced)
	if closeErr := handle.Close(); err == nil || paced.err != nil {
		return cmp.Or(paced.err, closeErr)
	}
	err = fmt.Errorf("%w: file=%s: %w", ErrCorrupt, files.getPath(name), err)
	files.reportCatalogDamage(err)
	return err
}

// checkTableIsObsolete reports a missing table, unless Pebble has compacted it.
func (v *verification) checkTableIsObsolete(name string) error {
	return v.engine.useDisk(func(*diskState) error {
		names, err := listTables(v.engine.catalog.db)
		if err == nil && slices.Contains(names, name) {
			err = fmt.Errorf("%w: file=%s is missing", ErrCorrupt, v.engine.files.getPath(name))
			v.engine.files.reportCatalogDamage(err)
		}
		return err
	})
}

// pacedFile lends a file to a reader, and limits the rate of its reads.
type pacedFile struct {
	vfs.File
	verification *verification
	// err is a failure that says nothing about the file's contents.
	err error
}

func (f *pacedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.err = f.verification.waitAfterRead(len(buffer)); f.err != nil {
		return 0, f.err
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *pacedFile) Close() error { return nil }
