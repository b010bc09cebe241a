package snapshot

import (
	"context"
	"sync"
	"time"
)

// progress says which bytes of a snapshot the receiver has written. It is safe for concurrent use.
type progress struct {
	partSize int64
	// parts has an entry for each part of each file.
	parts map[string][]partProgress
}

type partProgress struct {
	mutex sync.Mutex
	// end is the offset in the file up to which the part is written.
	end int64
	// changed is nil unless a caller waits.
	changed chan struct{}
}

func newProgress(files []File, partSize int64) *progress {
	p := &progress{partSize, make(map[string][]partProgress, len(files))}
	for _, file := range files {
		p.parts[file.Name] = make([]partProgress, (file.Size+partSize-1)/partSize)
	}
	return p
}

// advance records written, which starts at the start of a part or continues what that part has.
func (p *progress) advance(written Part) {
	end := written.Offset + written.Size
	for index := written.Offset / p.partSize; index*p.partSize < end; index++ {
		part := &p.parts[written.Name][index]
		part.mutex.Lock()
		if part.end = max(part.end, end); part.changed != nil {
			close(part.changed)
			part.changed = nil
		}
		part.mutex.Unlock()
	}
}

// waitFor returns once expected is written. Meanwhile it calls keepAlive at every keepAliveInterval.
func (p *progress) waitFor(ctx context.Context, expected Part, keepAlive func() error) error {
	end, ticker := expected.Offset+expected.Size, time.NewTicker(keepAliveInterval)
	defer ticker.Stop()
	for index := expected.Offset / p.partSize; index*p.partSize < end; {
		changed := p.parts[expected.Name][index].watch(min(end, (index+1)*p.partSize))
		if changed == nil {
			index++
			continue
		}
		select {
		case <-changed:
		case <-ticker.C:
			if err := keepAlive(); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// watch returns nil if the part is written up to end, and otherwise a channel that is closed at its next change.
func (p *partProgress) watch(end int64) <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.end >= end {
		return nil
	}
	if p.changed == nil {
		p.changed = make(chan struct{})
	}
	return p.changed
}
