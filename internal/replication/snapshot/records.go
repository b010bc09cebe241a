package snapshot

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/disk/storage"
)

// This file is the donor's side of the reuse of records (reuse.go).

const (
	// recordHashSize makes two records of neighboring files collide about once in 10,000 files, which the file's digest then shows.
	recordHashSize = 7
	// scanSpeedup is how many times faster than its bandwidth a donor reads the records that it does not send.
	scanSpeedup = 5
	// maxSelectionSize bounds a bitmap of a file's records.
	maxSelectionSize = 64 << 20
)

func hashRecord(record []byte) uint64 { return xxh3.Hash(record) >> (64 - 8*recordHashSize) }

// pacedReader limits the rate of a sequential scan, and passes what it reads to digest.
type pacedReader struct {
	ctx    context.Context
	file   io.ReaderAt
	budget *budget
	digest io.Writer
}

func (r pacedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := r.file.ReadAt(buffer, offset)
	_, _ = r.digest.Write(buffer[:size]) // A hash never fails.
	for unpaidSize := size; unpaidSize > 0; {
		paidSize, err := r.budget.acquire(r.ctx, unpaidSize)
		if err != nil {
			return 0, err
		}
		unpaidSize -= paidSize
	}
	return size, err
}

// scanRecordFile visits the records of the file that request names, and passes all its bytes to digest.
func (d *Donor) scanRecordFile(output *chunkWriter, request *http.Request, digest io.Writer, visit func(record []byte) error) error {
	id, name := request.PathValue("session"), request.URL.Query().Get("name")
	session, err := d.useSession(id, 0)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(session.recordFiles, func(file storage.RecordFile) bool { return file.Name == name })
	if index < 0 {
		return jsonhttp.Errorf(http.StatusBadRequest, "name=%.200q is not a record file of the snapshot", name)
	}
	recordFile := session.recordFiles[index]
	if err := session.waitFor(output.stream.ctx, Part{Name: name, Size: recordFile.Size}, output.stream.sendKeepAlive); err != nil {
		return err
	}
	file, err := d.options.FS.Open(d.getPath(id, name))
	if err != nil {
		return err
	}
	defer file.Close()
	return recordFile.Scan(pacedReader{output.stream.ctx, file, d.scanBudget, digest}, func(_ int64, record []byte) error {
		return errors.Join(visit(record), output.keepAlive())
	})
}

// sendRecordHashes sends the hash of each record of a file, and then the file's SHA-256.
func (d *Donor) sendRecordHashes(response *stream, request *http.Request) error {
	output, digest, encoded := newChunkWriter(response, d.bandwidth), sha256.New(), make([]byte, 8)
	if err := d.scanRecordFile(output, request, digest, func(record []byte) error {
		binary.LittleEndian.PutUint64(encoded, hashRecord(record))
		return output.write(encoded[:recordHashSize])
	}); err != nil {
		return err
	}
	return errors.Join(output.write(digest.Sum(nil)), output.flush())
}

// sendRecords sends the records of a file whose bits the request's body sets, each after its size as a uvarint.
func (d *Donor) sendRecords(response *stream, request *http.Request) error {
	selection, err := io.ReadAll(io.LimitReader(request.Body, maxSelectionSize))
	if err != nil {
		return err
	}
	output, index, size := newChunkWriter(response, d.bandwidth), -1, []byte(nil)
	if err := d.scanRecordFile(output, request, io.Discard, func(record []byte) error {
		if index++; index/8 >= len(selection) || selection[index/8]>>(index%8)&1 == 0 {
			return nil
		}
		size = binary.AppendUvarint(size[:0], uint64(len(record)))
		return errors.Join(output.write(size), output.write(record))
	}); err != nil {
		return err
	}
	return output.flush()
}
