package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/base/wakeup"
)

// Pebble may be appending to its manifest or replacing it, so only a failure that repeats is damage.
const (
	manifestAttemptCount = 4
	manifestRetryDelay   = time.Second
)

// verifyManifest checks the files that Pebble reads only at a start.
func (e *Engine) verifyManifest(ctx context.Context) error {
	for attempt := 1; ; attempt++ {
		err := e.readManifest()
		isDamage := !errors.As(err, new(syscall.Errno)) || errors.Is(err, syscall.EIO) || errors.Is(err, fs.ErrNotExist)
		if err == nil || !isDamage {
			return err
		}
		if attempt == manifestAttemptCount && !e.spaceWaiter.IsWaiting() {
			err = fmt.Errorf("%w: the manifest or the options in directory=%s: %w", ErrCorrupt, e.options.Directory, err)
			e.files.reportCatalogDamage(err)
		}
		if attempt == manifestAttemptCount || !wakeup.Sleep(ctx, manifestRetryDelay) {
			return err
		}
	}
}

func (e *Engine) readManifest() error {
	manifest, options, err := e.readPebbleFiles()
	if err != nil {
		return err
	}
	if !bytes.Equal(options, e.pebbleOptions) {
		return errors.New("the options have changed since the start")
	}
	for records := record.NewReader(bytes.NewReader(manifest), 0); ; {
		contents, err := records.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			_, err = io.Copy(io.Discard, contents)
		}
		if err != nil {
			return err
		}
	}
}

// readPebbleFiles reads the current manifest and options from the disk, not the page cache.
func (e *Engine) readPebbleFiles() (manifest, options []byte, err error) {
	description, err := pebble.Peek(e.options.Directory, e.options.FS)
	if err != nil {
		return nil, nil, err
	}
	readUncached := func(path string) ([]byte, error) {
		file, err := e.options.FS.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		fsutil.DropPageCache(file)
		return io.ReadAll(file)
	}
	manifest, manifestErr := readUncached(description.ManifestFilename)
	options, optionsErr := readUncached(description.OptionsFilename)
	return manifest, options, errors.Join(manifestErr, optionsErr)
}

// ManifestSize estimates the size of a new manifest, which Pebble writes at each start and rotation.
func (e *Engine) ManifestSize() int64 { return e.manifestSize.Load() }

func estimateManifestSize(levels [][]pebble.SSTableInfo) (size int64) {
	const fixedEntrySize = 64
	for _, level := range levels {
		for _, table := range level {
			size += int64(fixedEntrySize + len(table.Smallest.UserKey) + len(table.Largest.UserKey))
		}
	}
	return size
}
