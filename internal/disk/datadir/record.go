package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"syscall"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/shard"
)

// The identity and state files hold one line: "CHECKSUM VERSION JSON". The
// checksum is the XXH3-64 of the rest of the line, in 16 hexadecimal digits.
// A state's VERSION is its format version, so that a build which would take the
// directory's data for damaged stops before it reads any.

var errCorrupt = errors.New("checksum mismatch")

func isMissingOrCorrupt(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || isCorrupt(err)
}

// isCorrupt reports whether err, from a read, means a checksum mismatch or an unreadable sector.
func isCorrupt(err error) bool { return errors.Is(err, errCorrupt) || errors.Is(err, syscall.EIO) }

func formatChecksum(body []byte) string { return fmt.Sprintf("%016x", xxh3.Hash(body)) }

func encodeRecord(version shard.FormatVersion, value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	body := fmt.Appendf(nil, "%d %s", max(version, shard.FormatVersion1), encoded)
	return fmt.Appendf(nil, "%s %s\n", formatChecksum(body), body), err
}

func (l Layout) readRecord(name string, value any) error {
	contents, err := fsutil.ReadFile(l.FS, l.join(name))
	if err != nil {
		return err
	}
	return decodeRecord(l.join(name), contents, value)
}

// padRecord appends newlines up to a multiple of size.
func padRecord(encoded []byte, size int) []byte {
	return append(encoded, bytes.Repeat([]byte("\n"), (size-len(encoded)%size)%size)...)
}

func decodeRecord(path string, contents []byte, value any) error {
	line, _, _ := bytes.Cut(contents, []byte("\n"))
	checksum, body, _ := bytes.Cut(line, []byte(" "))
	if string(checksum) != formatChecksum(body) {
		return fmt.Errorf("read path=%s: %w", path, errCorrupt)
	}
	versionText, encoded, _ := bytes.Cut(body, []byte(" "))
	version, err := strconv.Atoi(string(versionText))
	if err == nil {
		err = shard.CurrentBuild.CheckFormat("this process", shard.FormatVersion(version))
	}
	if err != nil {
		return fmt.Errorf("read path=%s: unsupported format version: %w", path, err)
	}
	return json.Unmarshal(encoded, value)
}
