package snapshot

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/gtid"
)

// stallTimeout ends a response on which no byte moves.
const stallTimeout = 15 * time.Second

// stream is a response body whose writes end with ctx or after stallTimeout.
type stream struct {
	ctx       context.Context
	writer    http.ResponseWriter
	isStarted bool
	// mutex orders the deadlines, so that a cancellation is never overwritten.
	mutex sync.Mutex
}

// handleStream adapts send to an http.Handler. An error after the first byte
// aborts the connection, so that the receiver cannot mistake it for the end.
func handleStream(send func(*stream, *http.Request) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/octet-stream")
		response, cancelled := &stream{ctx: request.Context(), writer: writer}, make(chan struct{})
		stop := context.AfterFunc(response.ctx, func() {
			response.updateDeadline()
			close(cancelled)
		})
		err := send(response, request)
		if !stop() {
			<-cancelled
		}
		if err != nil && response.isStarted {
			panic(http.ErrAbortHandler)
		}
		if err != nil {
			jsonhttp.WriteError(writer, err)
		}
	}
}

func (s *stream) updateDeadline() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	deadline := time.Now()
	if s.ctx.Err() == nil {
		deadline = deadline.Add(stallTimeout)
	}
	_ = http.NewResponseController(s.writer).SetWriteDeadline(deadline) // Without deadlines, TCP times out.
}

// send writes data as fast as bandwidth allows.
func (s *stream) send(data []byte, bandwidth *budget) error {
	for len(data) > 0 {
		size, err := bandwidth.acquire(s.ctx, min(len(data), chunkHeaderSize+maxChunkSize))
		if err != nil {
			return err
		}
		s.updateDeadline()
		s.isStarted = true
		if _, err := s.writer.Write(data[:size]); err != nil {
			return err
		}
		data = data[size:]
	}
	return nil
}

func (s *stream) sendKeepAlive() error {
	if err := s.send(keepAliveHeader[:], nil); err != nil {
		return err
	}
	return http.NewResponseController(s.writer).Flush()
}

// openPart returns the part that request names, with its exported file and its session.
func (d *Donor) openPart(request *http.Request) (vfs.File, Part, *export, error) {
	id, query := request.PathValue("session"), request.URL.Query()
	session, err := d.useSession(id, 0)
	if err != nil {
		return nil, Part{}, nil, err
	}
	offset, offsetErr := strconv.ParseUint(query.Get("offset"), 10, 62)
	size, sizeErr := strconv.ParseUint(query.Get("size"), 10, 62)
	part := Part{query.Get("name"), int64(offset), int64(size)}
	if offsetErr != nil || sizeErr != nil || size == 0 || size > MaxPartSize || part.Offset+part.Size > session.fileSizes[part.Name] {
		return nil, Part{}, nil, jsonhttp.Errorf(http.StatusBadRequest,
			"name=%.200q offset=%.32q size=%.32q is not a part of the snapshot", part.Name, query.Get("offset"), query.Get("size"))
	}
	file, err := d.options.FS.Open(d.getPath(id, part.Name), vfs.SequentialReadsOption)
	return file, part, session, err
}

func (d *Donor) sendPart(response *stream, request *http.Request) error {
	file, part, session, err := d.openPart(request)
	if err != nil {
		return err
	}
	defer file.Close()
	contents := io.NewSectionReader(file, part.Offset, part.Size)
	buffer := make([]byte, chunkHeaderSize+min(maxChunkSize, part.Size))
	for sentSize := int64(0); sentSize < part.Size; sentSize += maxChunkSize {
		chunk := buffer[:chunkHeaderSize+min(maxChunkSize, part.Size-sentSize)]
		if err := session.waitFor(response.ctx, Part{part.Name, part.Offset + sentSize, int64(len(chunk) - chunkHeaderSize)}, response.sendKeepAlive); err != nil {
			return err
		}
		if _, err := io.ReadFull(contents, chunk[chunkHeaderSize:]); err != nil {
			return err
		}
		sealChunk(chunk, part.Offset+sentSize)
		if err := response.send(chunk, d.bandwidth); err != nil {
			return err
		}
		if session.progress != nil { // The next chunk may be late, and the receiver needs all of this one.
			_ = http.NewResponseController(response.writer).Flush() // The next write reports an error.
		}
	}
	return nil
}

func (d *Donor) getDigest(request *http.Request) (string, error) {
	file, part, session, err := d.openPart(request)
	if err != nil {
		return "", err
	}
	defer file.Close()
	if err := session.waitFor(request.Context(), part, func() error { return nil }); err != nil {
		return "", err
	}
	return part.computeDigest(file)
}

// sendLog sends the frames that were committed when the request arrived (C4).
func (d *Donor) sendLog(response *stream, request *http.Request) error {
	query := request.URL.Query()
	after, err := parsePosition(query)
	if err != nil {
		return err
	}
	bandwidth := d.bandwidth
	if session := query.Get("session"); session != "" {
		if _, err := d.useSession(session, after.Sequence); err != nil {
			return err
		}
		// A spool is a live stream: a budget could keep it behind for ever.
		bandwidth = nil
	}
	return sendFrames(response, d.options.Log, after, d.getCommit(request), bandwidth)
}

// getCommit returns the last sequence of the log that request may read.
func (d *Donor) getCommit(request *http.Request) gtid.Sequence {
	commit := max(d.options.Engine.AppliedSequence(), d.options.Commit())
	if d.options.GetSavedCommit != nil {
		commit = max(commit, d.options.GetSavedCommit(request))
	}
	commit = min(commit, d.options.Log.Last().Sequence)
	if limit, isChild := d.getChildLimit(request); isChild { // After the commit, so that it covers a fork before that.
		return min(commit, limit)
	}
	return commit
}

func (d *Donor) getChildLimit(request *http.Request) (limit gtid.Sequence, isChild bool) {
	if d.options.GetChildLimit == nil {
		return 0, false
	}
	return d.options.GetChildLimit(request.URL.Query().Get("shard"))
}

func parsePosition(query url.Values) (gtid.Position, error) {
	id, gtidErr := gtid.Parse(query.Get("after"))
	hash, hashErr := strconv.ParseUint(query.Get("hash"), 16, 64)
	if err := errors.Join(gtidErr, hashErr); err != nil {
		return gtid.Position{}, jsonhttp.Errorf(http.StatusBadRequest, "parse log position: %v", err)
	}
	return gtid.Position{GTID: id, Hash: hash}, nil
}

// sendFrames sends the frames of log from after to commit.
func sendFrames(response *stream, log *wal.Log, after gtid.Position, commit gtid.Sequence, bandwidth *budget) error {
	cursor, err := openCursor(log, after, commit)
	if err != nil {
		return err
	}
	defer cursor.Close()
	for buffer := []byte(nil); ; buffer = buffer[:0] {
		frames, err := cursor.Next(commit, maxChunkSize)
		if errors.Is(err, wal.ErrPurged) {
			return jsonhttp.Errorf(http.StatusGone, "%v", err)
		}
		if err != nil || len(frames) == 0 {
			return err
		}
		for _, f := range frames {
			buffer = append(buffer, f...)
		}
		if err := response.send(buffer, bandwidth); err != nil {
			return err
		}
	}
}

// openCursor returns a cursor at after, if the history up to commit holds it.
func openCursor(log *wal.Log, after gtid.Position, commit gtid.Sequence) (*wal.Cursor, error) {
	history := log.History().Prefix(commit)
	if after.Sequence > commit && history.MayReach(after.GTID) {
		return nil, jsonhttp.Errorf(http.StatusServiceUnavailable, "donor has committed gtid=%s, which is behind position=%s", history.Last(), after)
	}
	diverged := jsonhttp.Errorf(http.StatusConflict, "position=%s is not in the donor's history, which ends at gtid=%s", after, history.Last())
	if after.Sequence > commit || !log.History().MayContain(after.GTID) {
		return nil, diverged
	}
	cursor, err := log.NewCursor(after.Sequence)
	switch {
	case errors.Is(err, wal.ErrPurged):
		return nil, jsonhttp.Errorf(http.StatusGone, "%v", err)
	case errors.Is(err, wal.ErrNotFrameBoundary):
		return nil, diverged
	case err == nil && cursor.Position() != after:
		cursor.Close()
		return nil, diverged
	}
	return cursor, err
}
