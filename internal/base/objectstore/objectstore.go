// Package objectstore gives a directory and an S3-compatible bucket one interface.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
)

// Object describes a stored object. Names are relative paths with forward slashes.
type Object struct {
	Name       string
	Size       int64
	ModifiedAt time.Time
}

// Store holds named objects. It is safe for concurrent use.
type Store interface {
	// Put atomically and durably creates or replaces an object of size bytes.
	Put(ctx context.Context, name string, size int64, contents io.Reader) error
	// Get opens an object. If it is missing, Get or the first read fails.
	Get(ctx context.Context, name string) (io.ReadCloser, error)
	// List returns the objects below directory, at any depth, whose names continue with namePrefix.
	// Each appears once, in the order of the names.
	List(ctx context.Context, directory, namePrefix string) ([]Object, error)
	// Delete removes an object, if it exists.
	Delete(ctx context.Context, name string) error
	// DeleteUnfinished removes what the Put calls of killed processes have left below directory, which List omits.
	// It spares what was written since the store was opened. If another Put is still running, only that fails.
	DeleteUnfinished(ctx context.Context, directory string) error
}

// IsNotFound reports whether err, from Get or a read, means that the object does not exist.
func IsNotFound(err error) bool {
	var response minio.ErrorResponse
	return errors.Is(err, fs.ErrNotExist) || errors.As(err, &response) && response.Code == minio.NoSuchKey
}

// IsArchived reports whether err, from Get or a read, means that the object is in an archive tier.
func IsArchived(err error) bool {
	var response minio.ErrorResponse
	return errors.As(err, &response) && response.Code == "InvalidObjectState"
}

// sortObjects orders objects by name, and removes repeated names.
func sortObjects(objects []Object) []Object {
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(objects, func(a, b Object) bool { return a.Name == b.Name })
}

// IsFull reports whether err, from Put, means that the store has no space or quota left.
func IsFull(err error) bool {
	var response minio.ErrorResponse
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) ||
		errors.As(err, &response) && (response.StatusCode == http.StatusInsufficientStorage || strings.HasSuffix(response.Code, "QuotaExceeded"))
}

// Open returns the store at location, which is the path of a directory or
// "s3://BUCKET[/PREFIX][?endpoint=URL&region=REGION]". It makes no request.
func Open(location string) (Store, error) {
	if location == "" {
		return nil, errors.New("backup location is empty")
	}
	if !strings.Contains(location, "://") {
		return directoryStore{location, time.Now()}, nil
	}
	parsed, err := url.Parse(location)
	if err != nil || parsed.Scheme != "s3" || parsed.Host == "" || parsed.User != nil {
		// The location is not quoted, because it may hold a secret.
		return nil, errors.New("invalid backup location: expected a directory, or s3://BUCKET[/PREFIX] without credentials")
	}
	store, err := openBucket(parsed, stallTimeout)
	if err != nil {
		return nil, fmt.Errorf("open bucket=%s: %w", parsed.Host, err)
	}
	return store, nil
}
