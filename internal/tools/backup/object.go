package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/model/shard"
)

const (
	// maxObjectSize bounds the objects that are read into memory.
	maxObjectSize = 256 << 20
	// A failed download is repeated for retryTimeout, at growing intervals.
	retryTimeout    = 10 * time.Minute
	maxAttemptCount = 16
)

var firstRetryDelay = 50 * time.Millisecond

// ErrDamaged means that an object of a backup is missing, is unreadable or fails its checksum.
var ErrDamaged = errors.New("damaged backup")

// objectError is the failure to read one object.
type objectError struct {
	name  string
	cause error
}

func (e objectError) Error() string { return fmt.Sprintf("read backup object=%s: %v", e.name, e.cause) }

func (e objectError) Unwrap() error { return e.cause }

// locationError is a failure of the store, which another donor would not avoid.
type locationError struct{ error }

func (e locationError) Unwrap() error { return e.error }

func isLocationError(err error) bool { return errors.As(err, new(locationError)) }

func (r Repository) writeObject(ctx context.Context, name string, size int64, contents io.Reader) error {
	if err := r.Store.Put(ctx, name, size, contents); err != nil {
		return locationError{fmt.Errorf("write backup object=%s: %w", name, err)}
	}
	return nil
}

func (r Repository) readOnce(ctx context.Context, name string, read func(io.Reader) error) error {
	contents, err := r.Store.Get(ctx, name)
	if err != nil {
		return err
	}
	defer contents.Close()
	return read(contents)
}

// canReadOtherThan reports whether the store serves the newest generation or snapshot description that is not name.
func (r Repository) canReadOtherThan(ctx context.Context, name string) bool {
	for _, list := range []func(context.Context) ([]objectstore.Object, error){r.listGenerationObjects, r.listSnapshotObjects} {
		objects, _ := list(ctx)
		objects = slices.DeleteFunc(objects, func(object objectstore.Object) bool { return object.Name == name })
		if len(objects) > 0 && r.readOnce(ctx, objects[len(objects)-1].Name, func(contents io.Reader) error {
			_, err := io.Copy(io.Discard, contents)
			return err
		}) == nil {
			return true
		}
	}
	return false
}

// readObject passes an object's contents to read, and starts again after any error but ErrDamaged or one
// that is marked with backoff.Permanent. An object that stays unreadable while the store serves another is damaged.
func (r Repository) readObject(ctx context.Context, name string, read func(io.Reader) error) error {
	attempt := func() error {
		err := r.readOnce(ctx, name, read)
		if objectstore.IsNotFound(err) || objectstore.IsArchived(err) {
			err = fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if errors.Is(err, ErrDamaged) {
			err = backoff.Permanent(err)
		}
		return err
	}
	isRetriable := func(err error) bool { return err != nil && !errors.As(err, new(*backoff.PermanentError)) }
	var lastErr error
	delays := backoff.NewExponentialBackOff()
	delays.InitialInterval = firstRetryDelay
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		lastErr = attempt()
		return struct{}{}, lastErr
	}, backoff.WithBackOff(delays), backoff.WithMaxTries(maxAttemptCount), backoff.WithMaxElapsedTime(retryTimeout))
	if isRetriable(lastErr) && ctx.Err() == nil && r.canReadOtherThan(ctx, name) {
		// The store may have just recovered from an outage.
		if err = attempt(); isRetriable(err) && ctx.Err() == nil {
			err = fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	}
	if err != nil {
		return objectError{name, err}
	}
	return nil
}

func (r Repository) readBytes(ctx context.Context, name string) (contents []byte, err error) {
	err = r.readObject(ctx, name, func(reader io.Reader) (err error) {
		contents, err = io.ReadAll(io.LimitReader(reader, maxObjectSize))
		return err
	})
	return contents, err
}

func (r Repository) verifyPart(ctx context.Context, part StoredPart) error {
	return r.readObject(ctx, r.formatName(filesDirectory, part.Object), func(contents io.Reader) error { return part.copyVerified(io.Discard, contents) })
}

// copyVerified copies the part's contents to output, and checks their SHA-256.
func (p StoredPart) copyVerified(output io.Writer, contents io.Reader) error {
	hash := sha256.New()
	if _, err := io.Copy(io.MultiWriter(hash, output), io.LimitReader(contents, p.Size)); err != nil {
		return err
	}
	if actual := hex.EncodeToString(hash.Sum(nil)); actual != p.SHA256 {
		return fmt.Errorf("%w: sha256=%s, expected %s", ErrDamaged, actual, p.SHA256)
	}
	return nil
}

// document is the envelope of every JSON object.
type document struct {
	// Version is the shard's, so that a build which cannot read the data refuses it.
	Version shard.FormatVersion `json:"version"`
	Value   json.RawMessage     `json:"value"`
	// SHA256 is that of Value. The first release wrote none.
	SHA256 string `json:"sha256,omitempty"`
}

func computeDigest(contents []byte) string { return fmt.Sprintf("%x", sha256.Sum256(contents)) }

func (r Repository) writeDocument(ctx context.Context, name string, version shard.FormatVersion, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		encoded, err = json.Marshal(document{max(version, shard.FormatVersion1), encoded, computeDigest(encoded)})
	}
	if err != nil {
		return err
	}
	return r.writeObject(ctx, name, int64(len(encoded)), bytes.NewReader(encoded))
}

func (r Repository) readDocument(ctx context.Context, name string, value any) error {
	encoded, err := r.readBytes(ctx, name)
	if err != nil {
		return err
	}
	var decoded document
	if err = json.Unmarshal(encoded, &decoded); err == nil && decoded.SHA256 != "" && decoded.SHA256 != computeDigest(decoded.Value) {
		err = errors.New("checksum mismatch")
	}
	if err == nil {
		if err := shard.CurrentBuild.CheckFormat("this process", decoded.Version); err != nil {
			return fmt.Errorf("object=%s has an unsupported format version: %w", name, err)
		}
		err = json.Unmarshal(decoded.Value, value)
	}
	if err != nil {
		return objectError{name, fmt.Errorf("%w: %w", ErrDamaged, err)}
	}
	return nil
}
