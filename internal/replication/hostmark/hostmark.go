// Package hostmark keeps a node's own mark in its machine's memory. The mark outlives the
// process, and no snapshot of a disk contains it, so it proves a rollback of the data directory (D11).
package hostmark

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"syscall"

	"example.com/cascade/internal/model/shard"
)

// GetPath returns the file of a node's mark.
func GetPath(clusterID, nodeID string) string {
	return fmt.Sprintf("/dev/shm/cascade-%.16x.mark", sha256.Sum256(fmt.Appendf(nil, "%q %q", clusterID, nodeID)))
}

// File holds one mark. It is not safe for concurrent use.
type File struct {
	file  *os.File
	marks shard.Marks
}

// Open opens or creates the file at path. It refuses a file that another user could have written.
func Open(path string) (*File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	var status syscall.Stat_t
	if err = syscall.Fstat(int(file.Fd()), &status); err == nil && (int(status.Uid) != os.Geteuid() || status.Nlink != 1) {
		err = fmt.Errorf("path=%s has uid=%d and link_count=%d; expected uid=%d and one link", path, status.Uid, status.Nlink, os.Geteuid())
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	f := &File{file: file}
	// The decoder ignores the rest of a longer, earlier mark. A new file has none.
	if mark := new(shard.Mark); json.NewDecoder(file).Decode(mark) == nil {
		f.marks = shard.Marks{*mark}
	}
	return f, nil
}

// GetMarks returns the last saved mark, if there is one.
func (f *File) GetMarks() shard.Marks { return f.marks }

// Save replaces the mark in one write, which waits for no disk.
func (f *File) Save(mark shard.Mark) error {
	f.marks = shard.Marks{mark}
	encoded, err := json.Marshal(mark)
	if err == nil {
		_, err = f.file.WriteAt(encoded, 0)
	}
	return err
}

// Close leaves the mark for the next process.
func (f *File) Close() error { return f.file.Close() }
