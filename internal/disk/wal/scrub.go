package wal

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/gtid"
)

// Scrub reads the synced frames from the disk, and returns their size in bytes.
// It marks each damaged segment as a cursor would, and its error then wraps
// ErrCorrupt. limiter, unless nil, paces the bytes read.
func (l *Log) Scrub(ctx context.Context, limiter *rate.Limiter) (readSize int64, damage error) {
	for sequence, last := l.Base(), l.Synced(); sequence < last; {
		s, start, end, err := l.findSegment(sequence)
		if err != nil {
			sequence = l.Base() // A purge has overtaken the scrub.
			continue
		}
		if end <= sequence {
			break // The rest was truncated.
		}
		size, err := l.scrubSegment(ctx, start, end, limiter)
		readSize, sequence = readSize+size, end
		switch err = l.classifyReadError(s, err); {
		case errors.Is(err, ErrCorrupt):
			damage = errors.Join(damage, fmt.Errorf("scrub log segment=%s: %w", s.number.formatName(), err))
		case err != nil && !errors.Is(err, ErrPurged) && !errors.Is(err, ErrTruncated):
			return readSize, errors.Join(damage, err)
		}
	}
	return readSize, damage
}

func (l *Log) scrubSegment(ctx context.Context, start location, end gtid.Sequence, limiter *rate.Limiter) (readSize int64, err error) {
	file, err := l.options.FS.Open(l.getPath(start.number))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	fsutil.DropPageCache(file)
	defer fsutil.DropPageCache(file)
	_, _, err = readHeader(file, start.number)
	next := start
	for err == nil && next.position.Sequence < end {
		offset := next.offset
		if _, err = next.readFrames(file, end, seekInterval); err == nil {
			err = ctx.Err()
		}
		if err == nil && limiter != nil {
			err = limiter.WaitN(ctx, min(int(next.offset-offset), limiter.Burst()))
		}
	}
	return next.offset - start.offset, err
}
