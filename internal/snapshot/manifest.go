// Package snapshot copies a replica's state to another node or to a backup (T6).
//
// A donor exports its storage as hard links, which starts a session. The
// receiver reads the session's files in parallel and meanwhile spools the
// committed log after the export, so a transfer converges however long it takes.
// Every request has the query parameters version, cluster_id and shard.
//
//	POST   /v1/snapshot/sessions                        Manifest
//	POST   /v1/snapshot/sessions/ID                     renews the session
//	DELETE /v1/snapshot/sessions/ID
//	GET    /v1/snapshot/sessions/ID/files/INDEX?offset= checksummed chunks
//	GET    /v1/snapshot/sessions/ID/digests/INDEX?size= SHA-256 of a prefix
//	GET    /v1/log?after=GTID&hash=[&session=ID]        the committed frames so far
package snapshot

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"regexp"
	"time"

	"example.com/cascade/internal/gtid"
)

const (
	// protocolVersion covers the endpoints, the manifest and the chunks.
	protocolVersion = 1
	sessionsPath    = "/v1/snapshot/sessions"
	logPath         = "/v1/log"
	maxNameSize     = 255
)

// namePattern admits up to four components, none of which starts with a dot.
var namePattern = regexp.MustCompile(`^\w[\w.-]*(/\w[\w.-]*){0,3}$`)

// Manifest describes an export of a donor's storage.
type Manifest struct {
	SessionID  string          `json:"session_id"`
	Checkpoint gtid.Checkpoint `json:"checkpoint"`
	// Time is the donor's clock after the export, so no earlier than its last transaction.
	Time  time.Time `json:"time"`
	Files []File    `json:"files"`
}

// File is one file of an export.
type File struct {
	// Name is a relative path with forward slashes.
	Name string `json:"name"`
	Size int64  `json:"size"`
}

// Validate rejects a file that could be written outside its directory. Names
// come from another machine and are untrusted.
func (f File) Validate() error {
	if !namePattern.MatchString(f.Name) || len(f.Name) > maxNameSize || f.Size < 0 {
		return fmt.Errorf("invalid snapshot file with name=%.200q and size=%d", f.Name, f.Size)
	}
	return nil
}

func (m Manifest) validate() error {
	if !namePattern.MatchString(m.SessionID) || len(m.Files) == 0 {
		return fmt.Errorf("invalid manifest with session_id=%.200q and file_count=%d", m.SessionID, len(m.Files))
	}
	isListed := make(map[string]bool, len(m.Files))
	for _, file := range m.Files {
		if err := file.Validate(); err != nil {
			return err
		}
		if isListed[file.Name] {
			return fmt.Errorf("invalid manifest: file name=%q is listed twice", file.Name)
		}
		isListed[file.Name] = true
	}
	return nil
}

// SumSizes returns the bytes of all files.
func (m Manifest) SumSizes() (size int64) {
	for _, file := range m.Files {
		size += file.Size
	}
	return size
}

// computeDigest returns the hexadecimal SHA-256 of the first size bytes of file.
func computeDigest(ctx context.Context, file io.ReaderAt, size int64) (string, error) {
	hash, prefix := sha256.New(), io.NewSectionReader(file, 0, size)
	for ctx.Err() == nil {
		if copiedSize, err := io.Copy(hash, io.LimitReader(prefix, 16*maxChunkSize)); err != nil || copiedSize == 0 {
			return hex.EncodeToString(hash.Sum(nil)), err
		}
	}
	return "", ctx.Err()
}
