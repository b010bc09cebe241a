package snapshot

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/url"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/frame"
)

// errNotAssembled makes the receiver copy the file instead.
var errNotAssembled = errors.New("assemble the file from the records of an earlier donor")

// assembly builds one of the donor's record files from reused ones, and from the donor's records that those lack.
type assembly struct {
	file    storage.RecordFile
	session *Session
	reader  recordReader
	// hashes has recordHashSize bytes for each record, and digest is the file's SHA-256.
	hashes, digest []byte
	// located has the result of findRecord for each record.
	located []locatedRecord
}

type locatedRecord struct {
	index *recordIndex
	recordLocation
}

// assembleFile returns errNotAssembled if the result is not the donor's file. The donor has then checked the checksum of each record.
func (r *receiver) assembleFile(ctx context.Context, file storage.RecordFile) error {
	a := assembly{file: file, session: r.session}
	var group errgroup.Group
	group.Go(func() error { return a.fetchHashes(ctx) })
	sources := r.reuse.sources[file.Name]
	a.reader.indexes = make([]*recordIndex, len(sources))
	for position, source := range sources {
		group.Go(func() (err error) {
			if a.reader.indexes[position], err = source.loadIndex(); err != nil {
				return fmt.Errorf("%w: %w", errNotAssembled, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	selection := a.locateRecords()
	return r.target.WritePart(Part{Name: file.Name, Size: file.Size}, func(output io.Writer) error {
		if selection == nil {
			return a.writeFile(ctx, output, nil)
		}
		return r.session.readChunks(ctx, "/records", url.Values{"name": {file.Name}}, selection, func(missing io.Reader) error {
			return a.writeFile(ctx, output, bufio.NewReader(missing))
		})
	})
}

func (a *assembly) fetchHashes(ctx context.Context) error {
	return retry(ctx, func() (bool, error) {
		return false, a.session.readChunks(ctx, "/record-hashes", url.Values{"name": {a.file.Name}}, nil, func(body io.Reader) error {
			list, err := io.ReadAll(io.LimitReader(body, a.file.Size+sha256.Size))
			hashesSize := len(list) - sha256.Size
			if err != nil || hashesSize < 0 || hashesSize%recordHashSize != 0 {
				return errors.Join(err, fmt.Errorf("the list of file=%s has size=%d", a.file.Name, len(list)))
			}
			a.hashes, a.digest = list[:hashesSize], list[hashesSize:]
			return nil
		})
	})
}

// locateRecords returns a bitmap of the records that the reused files lack, or nil if they have all.
func (a *assembly) locateRecords() (selection []byte) {
	a.located = make([]locatedRecord, len(a.hashes)/recordHashSize)
	var hash [8]byte
	for position := range a.located {
		copy(hash[:recordHashSize], a.hashes[position*recordHashSize:])
		record := &a.located[position]
		if record.index, record.recordLocation = a.reader.findRecord(binary.LittleEndian.Uint64(hash[:])); record.index == nil {
			if selection == nil {
				selection = make([]byte, len(a.located)/8+1)
			}
			selection[position/8] |= 1 << (position % 8)
		}
	}
	return selection
}

func (a *assembly) writeFile(ctx context.Context, output io.Writer, missing *bufio.Reader) (err error) {
	digest := sha256.New()
	output = io.MultiWriter(digest, output)
	var buffer, received []byte
	var writtenSize int64
	for position, located := range a.located {
		var record []byte
		if located.index == nil {
			if received, err = readRecord(missing, received); err != nil {
				return err
			}
			record = received
		} else if record, err = a.reader.readRecord(located.index, located.recordLocation); err != nil {
			return fmt.Errorf("%w: %w", errNotAssembled, err)
		}
		if buffer = a.file.AppendRecord(buffer, writtenSize+int64(len(buffer)), record); writtenSize+int64(len(buffer)) > a.file.Size {
			break
		}
		if len(buffer) >= maxChunkSize || position == len(a.located)-1 {
			if _, err := output.Write(buffer); errors.Join(err, ctx.Err()) != nil {
				return errors.Join(err, ctx.Err())
			}
			buffer, writtenSize = buffer[:0], writtenSize+int64(len(buffer))
		}
	}
	if !bytes.Equal(digest.Sum(nil), a.digest) || writtenSize != a.file.Size {
		return fmt.Errorf("%w: file=%s has another digest", errNotAssembled, a.file.Name)
	}
	return nil
}

// readRecord reads the next record of Donor.sendRecords into buffer.
func readRecord(stream *bufio.Reader, buffer []byte) ([]byte, error) {
	size, err := binary.ReadUvarint(stream)
	if err != nil || size > frame.MaxPayloadSize {
		return nil, errors.Join(err, fmt.Errorf("read a record of size=%d", size))
	}
	buffer = append(buffer[:0], make([]byte, size)...)
	_, err = io.ReadFull(stream, buffer)
	return buffer, err
}
