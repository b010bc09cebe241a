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
	"time"

	"github.com/cenkalti/backoff/v5"

	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/model/shard"
)

const (
	// maxObjectSize bounds the objects that are read into memory.
	maxObjectSize = 256 << 20
	// A failed download is repeated for retryTimeout, at growing intervals.
	firstRetryDelay = 50 * time.Millisecond
	retryTimeout    = 10 * time.Minute
	maxAttemptCount = 16
)

// ErrDamaged means that an object of a backup is missing or fails its checksum.
var ErrDamaged = errors.New("damaged backup")

// readObject passes an object's contents to read, and starts again after any
// error but ErrDamaged or one that is marked with backoff.Permanent.
func (r Repository) readObject(ctx context.Context, name string, read func(io.Reader) error) error {
	attempt := func() error {
		contents, err := r.Store.Get(ctx, name)
		if err != nil {
			return err
		}
		defer contents.Close()
		return read(contents)
	}
	delays := backoff.NewExponentialBackOff()
	delays.InitialInterval = firstRetryDelay
	_, err := backoff.Retry(ctx, func() (_ struct{}, err error) {
		if err = attempt(); objectstore.IsNotFound(err) {
			err = fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if errors.Is(err, ErrDamaged) {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	}, backoff.WithBackOff(delays), backoff.WithMaxTries(maxAttemptCount), backoff.WithMaxElapsedTime(retryTimeout))
	if err != nil {
		return fmt.Errorf("read backup object=%s: %w", name, err)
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
	return r.Store.Put(ctx, name, int64(len(encoded)), bytes.NewReader(encoded))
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
		return fmt.Errorf("read backup object=%s: %w: %w", name, ErrDamaged, err)
	}
	return nil
}
