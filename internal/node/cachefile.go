package node

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/base/wakeup"
)

// cacheWriteRate bounds, in bytes per second before compression, how often a
// cacheFile is rewritten. It shares a disk with the log, and every failover in
// the fleet changes the routes.
const cacheWriteRate = 32 << 10

// cacheFile keeps the latest value from the store in the data directory, as JSON
// in gzip, which has a checksum. Losing it costs only a wait for the store.
type cacheFile[T any] struct {
	fileSystem vfs.FS
	path       string
	owner      string
	logger     *slog.Logger
	// unwritten is the latest value, or nil once it has been written.
	unwritten atomic.Pointer[T]
	changed   wakeup.Signal
}

type cacheContents[T any] struct {
	// Owner tells a value of this node from one in a reused or copied directory.
	Owner string
	Value *T
}

func newCacheFile[T any](h *Host, name string) *cacheFile[T] {
	return &cacheFile[T]{
		fileSystem: h.FS, path: h.FS.PathJoin(h.spec.DataDirectory, name), logger: h.Logger, changed: wakeup.New(),
		owner: fmt.Sprintf("cluster=%s shard=%d node=%s", h.Cluster.ID, h.spec.Shard, h.NodeID),
	}
}

// load returns the saved value, or nil if there is no usable one.
func (f *cacheFile[T]) load() *T {
	value, err := f.read()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.logger.Warn("ignoring a saved copy of the store's records", "path", f.path, "error", err)
	}
	return value
}

func (f *cacheFile[T]) read() (*T, error) {
	compressed, err := fsutil.ReadFile(f.fileSystem, f.path)
	if err != nil {
		return nil, err
	}
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, err
	}
	var contents cacheContents[T]
	encoded, err := io.ReadAll(reader)
	if err = cmp.Or(err, json.Unmarshal(encoded, &contents)); err != nil {
		return nil, err
	}
	if contents.Owner != f.owner {
		return nil, fmt.Errorf("owner=%q, expected %q", contents.Owner, f.owner)
	}
	return contents.Value, nil
}

// save schedules a write of value, which must not be changed afterwards.
func (f *cacheFile[T]) save(value *T) {
	f.unwritten.Store(value)
	f.changed.Notify()
}

// runWriter writes the saved values until ctx ends, and then the last one.
func (f *cacheFile[T]) runWriter(ctx context.Context) {
	defer f.flush()
	for {
		select {
		case <-f.changed:
			wakeup.Sleep(ctx, time.Duration(f.flush())*time.Second/cacheWriteRate)
		case <-ctx.Done():
			return
		}
	}
}

// flush writes the latest value, and returns its size before compression.
func (f *cacheFile[T]) flush() int {
	value := f.unwritten.Swap(nil)
	if value == nil {
		return 0
	}
	encoded, err := json.Marshal(cacheContents[T]{f.owner, value})
	if err == nil {
		err = fsutil.WriteAtomically(f.fileSystem, f.path, func(file vfs.File) error {
			buffer := bufio.NewWriter(file)
			writer := gzip.NewWriter(buffer)
			_, err := writer.Write(encoded)
			return errors.Join(err, writer.Close(), buffer.Flush())
		})
	}
	if err != nil {
		f.unwritten.CompareAndSwap(nil, value)
		f.logger.Warn("cannot save a copy of the store's records", "path", f.path, "error", err)
	}
	return len(encoded)
}
