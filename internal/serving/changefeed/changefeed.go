// Package changefeed reads committed transactions from a replica's log as JSON.
//
// Consumers pull one batch at a time, and a token is their whole state. A node
// keeps nothing between two requests, so a slow consumer holds no memory and no
// log, and any replica can continue where another one stopped.
package changefeed

import (
	"errors"
	"fmt"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
)

// readSize is the size of the frames that are read from the log at once.
const readSize = 256 << 10

var (
	// ErrPurged means that this replica no longer has the transactions after a token.
	ErrPurged = errors.New("is older than the retained log")
	// ErrForeignToken means that the shard's history excludes a token.
	ErrForeignToken = errors.New("is not in this shard's history")
	// ErrAmbiguousToken means that other clusters have issued the same token.
	ErrAmbiguousToken = errors.New(errorcode.AmbiguousTokenText)
	// ErrBehind means that this replica does not know a token to be committed.
	ErrBehind = errors.New("is ahead of this replica")
)

// Request selects a batch.
type Request struct {
	Shard int
	// After is the last transaction to skip, or nil to start at the oldest one retained.
	After *gtid.GTID
	// IsClusterNamed says that the consumer has named this cluster as the issuer of After.
	IsClusterNamed bool
	// FollowsSplits says that the consumer reads the feed of each shard that a line's "splits" names.
	FollowsSplits bool
	// MaxCount bounds the transactions. The last one may exceed MaxSize, in bytes.
	MaxCount, MaxSize int
}

// Batch is a run of transactions without a gap.
type Batch struct {
	// Last is the After of the next request. Frames without transactions advance it too.
	Last gtid.GTID
	// Committed is the end of the history, as far as this replica knows.
	Committed gtid.GTID
	Count     int
	// Lines holds one JSON object for each transaction, each followed by a newline.
	Lines []byte
	// LongLine, unless nil, is the last of the Count transactions, and is not in Lines.
	LongLine *LongLine
}

// Read returns the transactions that request selects from log, up to the
// committed sequence commit.
func Read(log *wal.Log, commit gtid.Sequence, request Request) (Batch, error) {
	history := log.History().Prefix(commit)
	r := reader{log: log, request: request, batch: Batch{Committed: history.Last()}}
	var err error
	if request.After == nil {
		err = r.skipPartlyPurged()
	} else {
		r.batch.Last = *request.After
		err = r.checkStart(history)
	}
	if err == nil {
		err = r.skipInherited()
	}
	if err == nil {
		err = r.readLog()
	}
	token := gtid.Token{Shard: request.Shard, GTID: r.batch.Last}
	switch {
	case errors.Is(err, wal.ErrPurged):
		return Batch{}, fmt.Errorf("token=%s %w, which starts after sequence=%d on this replica", token, ErrPurged, log.Base())
	case err != nil:
		return Batch{}, fmt.Errorf("token=%s %w; committed_gtid=%s", token, err, r.batch.Committed)
	}
	return r.batch, nil
}

const (
	// maxOmittedCount bounds the work of a request that finds only session records.
	maxOmittedCount = 10_000
	// A session record whose sequence is a multiple of checkpointInterval has a line, so that
	// the token of a consumer's last line keeps up with the log.
	checkpointInterval = 256
)

type reader struct {
	log     *wal.Log
	request Request
	batch   Batch
	encoder encoder
	writes  []writeset.Write
	// omittedCount counts the transactions that had only session records.
	omittedCount int
	// splitError is set if the batch ends before a split.
	splitError error
}

func (r *reader) checkStart(history gtid.Set) error {
	if !r.request.IsClusterNamed && history.IsAmbiguous(r.batch.Last) {
		return ErrAmbiguousToken
	}
	if history.MayReach(r.batch.Last) {
		return ErrBehind
	}
	if !history.MayContain(r.batch.Last) {
		return ErrForeignToken
	}
	return nil
}

// skipPartlyPurged makes the feed start at the oldest transaction that the log has whole.
func (r *reader) skipPartlyPurged() (err error) {
	if r.request.After, err = findPartlyPurged(r.log, r.batch.Committed.Sequence); r.request.After != nil {
		r.batch.Last = *r.request.After
	}
	return err
}

func (r *reader) readLog() error {
	start := r.batch.Last.Sequence
	if r.request.After == nil {
		start = r.log.Base()
	}
	cursor, err := r.log.NewCursorNear(start)
	if err != nil {
		return fmt.Errorf("cannot be located: %w", err)
	}
	defer cursor.Close()
	if boundary := cursor.Position().GTID; r.request.After == nil {
		r.batch.Last = boundary
	} else if boundary.Sequence == start && boundary != r.batch.Last {
		return ErrForeignToken // The history may hold an old epoch only in a summary.
	}
	first := r.batch.Last
	for !r.isFull() {
		frames, err := cursor.Next(r.batch.Committed.Sequence, readSize)
		if err != nil {
			return fmt.Errorf("has no readable successor: %w", err)
		}
		if len(frames) == 0 {
			break
		}
		for ; len(frames) > 0 && !r.isFull(); frames = frames[1:] {
			if err := r.addFrame(frames[0]); err != nil {
				return err
			}
		}
	}
	if r.batch.Last == first {
		return r.splitError
	}
	return nil
}

func (r *reader) isFull() bool {
	return r.batch.Count >= r.request.MaxCount || len(r.batch.Lines) >= r.request.MaxSize || r.omittedCount >= maxOmittedCount ||
		r.batch.LongLine != nil || r.splitError != nil
}

// addFrame adds the frame's transactions after Last until the batch is full.
func (r *reader) addFrame(f frame.Frame) (err error) {
	payload := f.Payload()
	if f.Kind() == frame.KindConfiguration && f.FirstSequence() > r.batch.Last.Sequence {
		return r.addSplits(f)
	}
	if f.Kind() != frame.KindTransactions || writeset.DecodeFirst(payload).Kind == writeset.Stage {
		r.batch.Last = f.Position().GTID
		return nil
	}
	token := gtid.Token{Shard: r.request.Shard, GTID: gtid.GTID{Epoch: f.Epoch(), Sequence: f.FirstSequence()}}
	if token.Sequence <= r.batch.Last.Sequence && token.Epoch != r.batch.Last.Epoch {
		return ErrForeignToken
	}
	if token.Sequence > r.batch.Last.Sequence {
		if payload, err = expandStaged(r.log, f); err != nil {
			return fmt.Errorf("has no readable successor: %w", err)
		}
	}
	r.encoder.setTime(f.Time())
	writes := writeset.NewIterator(payload)
	for err == nil && !r.isFull() && writes.Next() {
		if writes.Kind != writeset.EndTransaction {
			r.writes = append(r.writes, writes.Write)
			continue
		}
		if token.Sequence > r.batch.Last.Sequence {
			r.batch.Last = token.GTID
			if command.IsSessionOnly(r.writes) && token.Sequence%checkpointInterval != 0 {
				r.omittedCount++
			} else if err = r.encoder.setTransaction(token, r.writes); err == nil {
				r.addLine(len(payload))
			}
		}
		r.writes = r.writes[:0]
		token.Sequence++
	}
	if err := errors.Join(err, writes.Err()); err != nil {
		return fmt.Errorf("is at a frame that cannot be decoded: %w", err)
	}
	return nil
}

// addLine adds the encoder's transaction, which is from a payload of payloadSize bytes.
func (r *reader) addLine(payloadSize int) {
	r.batch.Count++
	start, flushedSize := len(r.batch.Lines), 0
	r.batch.Lines = r.encoder.appendLine(r.batch.Lines, func(part []byte) bool {
		flushedSize += len(part)
		return true
	})
	if flushedSize == 0 {
		r.batch.Lines = append(r.batch.Lines, '\n')
		return
	}
	const sizePerWrite = 160
	size := flushedSize + len(r.batch.Lines) - start
	r.batch.Lines, r.batch.LongLine = r.batch.Lines[:start], &LongLine{size, payloadSize + sizePerWrite*len(r.writes), &r.encoder}
}

// LongLine is the JSON of a transaction that is never held in memory as a whole. It
// can be far larger than the writes, because it repeats a collection's key for each member.
type LongLine struct {
	// Size is that of the JSON, and MemorySize that of the writes which the LongLine refers to.
	Size, MemorySize int
	encoder          *encoder
}

// VisitParts visits consecutive parts of the line until visit returns false. A part is valid only during the visit.
func (l *LongLine) VisitParts(visit func(part []byte) bool) {
	if rest := l.encoder.appendLine(nil, visit); !l.encoder.isStopped {
		visit(rest)
	}
}
