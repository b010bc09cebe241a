// Package snapshot copies a replica's state to another node or to a backup (T6).
//
// A donor exports its storage as hard links, which starts a session. The
// receiver reads the session's files in parallel and meanwhile spools the
// committed log after the export, so a transfer converges however long it takes.
// Every request has the query parameters version, cluster_id and shard.
//
//	POST   /v1/snapshot/sessions                              Manifest
//	POST   /v1/snapshot/sessions/ID                           renews the session
//	DELETE /v1/snapshot/sessions/ID
//	GET    /v1/snapshot/sessions/ID/part?name=&offset=&size=  checksummed chunks
//	GET    /v1/snapshot/sessions/ID/digest?(the same)         SHA-256
//	GET    /v1/snapshot/sessions/ID/record-hashes?name=       chunks: a hash of each record, then the file's SHA-256
//	POST   /v1/snapshot/sessions/ID/records?name=             a bitmap of records -> chunks: those records
//	POST   /v1/snapshot/sessions/ID/verification              whether the export is verified yet
//	GET    /v1/log?after=GTID&hash=[&session=ID]              the committed frames so far
package snapshot

import (
	"fmt"
	"regexp"
	"time"

	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/gtid"
)

const (
	// protocolVersion covers the endpoints, the manifest and the chunks.
	protocolVersion  = 1
	sessionsPath     = "/v1/snapshot/sessions"
	availabilityPath = "/v1/snapshot/availability"
	logPath          = "/v1/log"
	maxNameSize      = 255
	// maxSnapshotSize bounds the parts that a manifest can make a receiver list.
	maxSnapshotSize = 1 << 48
)

// namePattern admits up to four components, none of which starts with a dot.
var namePattern = regexp.MustCompile(`^\w[\w.-]*(/\w[\w.-]*){0,3}$`)

// Manifest describes an export of a donor's storage.
type Manifest struct {
	SessionID  string          `json:"session_id"`
	Checkpoint gtid.Checkpoint `json:"checkpoint"`
	// Time is the donor's clock after the export, so no earlier than its last transaction.
	Time time.Time `json:"time"`
	// LastFrameTime is the time of the frame at Checkpoint, or zero if the donor's log lacks that frame.
	LastFrameTime time.Time `json:"last_frame_time,omitzero"`
	Files         []File    `json:"files"`
	// RecordFiles describes some of Files, oldest first. Donors of format version 4 send none.
	RecordFiles []storage.RecordFile `json:"record_files,omitempty"`
	// Forwarders lists the nodes through which the snapshot comes, the donor's first receiver first.
	Forwarders []string `json:"forwarders,omitempty"`
}

// File is one file of an export.
type File struct {
	// Name is a relative path with forward slashes.
	Name string `json:"name"`
	Size int64  `json:"size"`
	// ModifiedAtNs changes with the contents, so it tells two exports of one donor apart
	// without reading them. Donors of format version 2 send none.
	ModifiedAtNs int64 `json:"modified_at_ns,omitempty"`
}

func (m Manifest) validate() error {
	if !namePattern.MatchString(m.SessionID) {
		return fmt.Errorf("invalid manifest with session_id=%.200q", m.SessionID)
	}
	sizes := mapSizes(m.Files)
	for _, file := range m.RecordFiles {
		if size, isListed := sizes[file.Name]; !isListed || size != file.Size || size == 0 {
			return fmt.Errorf("invalid record file with name=%.200q and size=%d", file.Name, file.Size)
		}
		delete(sizes, file.Name)
	}
	return validateFiles(m.Files)
}

// validateFiles rejects a file that could be written outside its directory.
// Names come from another machine and are untrusted.
func validateFiles(files []File) error {
	remainingSize := int64(maxSnapshotSize)
	for _, file := range files {
		if !namePattern.MatchString(file.Name) || len(file.Name) > maxNameSize || file.Size < 0 || file.Size > remainingSize {
			return fmt.Errorf("invalid snapshot file with name=%.200q and size=%d", file.Name, file.Size)
		}
		remainingSize -= file.Size
	}
	if nameCount := len(mapSizes(files)); nameCount == 0 || nameCount < len(files) {
		return fmt.Errorf("invalid snapshot with file_count=%d and distinct name_count=%d", len(files), nameCount)
	}
	return nil
}

// SumSizes returns the bytes of all files.
func SumSizes(files []File) (size int64) {
	for _, file := range files {
		size += file.Size
	}
	return size
}

func mapSizes(files []File) map[string]int64 {
	sizes := make(map[string]int64, len(files))
	for _, file := range files {
		sizes[file.Name] = file.Size
	}
	return sizes
}
