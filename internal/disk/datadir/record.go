package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/base/fsutil"
)

// The identity and state files hold one line: "CHECKSUM VERSION JSON". The
// checksum is the XXH3-64 of the rest of the line, in 16 hexadecimal digits.
const formatVersion = "1"

var errCorrupt = errors.New("checksum mismatch")

func isMissingOrCorrupt(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errCorrupt)
}

func formatChecksum(body []byte) string { return fmt.Sprintf("%016x", xxh3.Hash(body)) }

func encodeRecord(value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	body := append([]byte(formatVersion+" "), encoded...)
	return fmt.Appendf(nil, "%s %s\n", formatChecksum(body), body), err
}

func (l Layout) readRecord(name string, value any) error {
	contents, err := fsutil.ReadFile(l.FS, l.join(name))
	if err != nil {
		return err
	}
	line, _, _ := bytes.Cut(contents, []byte("\n"))
	checksum, body, _ := bytes.Cut(line, []byte(" "))
	if string(checksum) != formatChecksum(body) {
		return fmt.Errorf("read path=%s: %w", l.join(name), errCorrupt)
	}
	version, encoded, _ := bytes.Cut(body, []byte(" "))
	if string(version) != formatVersion {
		return fmt.Errorf("read path=%s: unsupported format version=%.16q, expected %s", l.join(name), version, formatVersion)
	}
	return json.Unmarshal(encoded, value)
}
