package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
)

// directoryStore keeps each object in a file below root.
type directoryStore struct {
	root     string
	openedAt time.Time
}

// getPath refuses a name outside root: names are also read from stored objects.
func (s directoryStore) getPath(name string) (string, error) {
	if !filepath.IsLocal(name) {
		return "", fmt.Errorf("object name=%.200q is outside directory=%s", name, s.root)
	}
	return filepath.Join(s.root, name), nil
}

func (s directoryStore) Put(_ context.Context, name string, size int64, contents io.Reader) error {
	path, err := s.getPath(name)
	if err != nil {
		return err
	}
	if err := fsutil.CreateDirectory(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	return fsutil.WriteAtomically(vfs.Default, path, func(file vfs.File) error {
		_, err := io.CopyN(file, contents, size)
		return err
	})
}

func (s directoryStore) DeleteUnfinished(ctx context.Context, directory string) error {
	files, err := s.listFiles(directory, isUnfinished)
	for _, file := range files {
		if file.ModifiedAt.Before(s.openedAt) {
			err = errors.Join(err, s.Delete(ctx, file.Name))
		}
	}
	return err
}

func isUnfinished(name string) bool { return strings.HasSuffix(name, fsutil.TemporarySuffix) }

func (s directoryStore) Get(_ context.Context, name string) (io.ReadCloser, error) {
	path, err := s.getPath(name)
	if err != nil {
		return nil, err
	}
	return os.Open(path)
}

func (s directoryStore) List(_ context.Context, directory, namePrefix string) ([]Object, error) {
	return s.listFiles(directory, func(name string) bool {
		return strings.HasPrefix(strings.TrimPrefix(name, directory+"/"), namePrefix) && !isUnfinished(name)
	})
}

func (s directoryStore) listFiles(directory string, isIncluded func(name string) bool) (objects []Object, err error) {
	err = fs.WalkDir(os.DirFS(s.root), directory, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && isIncluded(name) {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				objects = append(objects, Object{name, info.Size(), info.ModTime()})
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	return sortObjects(objects), err
}

func (s directoryStore) Delete(_ context.Context, name string) error {
	path, err := s.getPath(name)
	if err != nil {
		return err
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
