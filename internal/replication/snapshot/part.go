package snapshot

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"

	"golang.org/x/sync/errgroup"
)

// MaxPartSize bounds the work of one request, however large a file is.
const MaxPartSize = 64 << 20

// Part is a range of a file, and the unit of transfer.
type Part struct {
	Name   string `json:"name"`
	Offset int64  `json:"offset"`
	Size   int64  `json:"size"`
}

// Split divides files into parts of at most partSize bytes.
func Split(files []File, partSize int64) (parts []Part) {
	for _, file := range files {
		for offset := int64(0); offset < file.Size; offset += partSize {
			parts = append(parts, Part{file.Name, offset, min(partSize, file.Size-offset)})
		}
	}
	return parts
}

// RunStreams calls transfer with each index below partCount, streamCount at
// once, and stops at the first error.
func RunStreams(ctx context.Context, streamCount, partCount int, transfer func(ctx context.Context, index int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(streamCount)
	for index := 0; index < partCount && groupCtx.Err() == nil; index++ {
		group.Go(func() error { return transfer(groupCtx, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// skip returns p without its first size bytes.
func (p Part) skip(size int64) Part { return Part{p.Name, p.Offset + size, p.Size - size} }

// computeDigest returns the hexadecimal SHA-256 of p's bytes in file.
func (p Part) computeDigest(file io.ReaderAt) (string, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, io.NewSectionReader(file, p.Offset, p.Size))
	return hex.EncodeToString(hash.Sum(nil)), err
}
