package snapshot

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/gtid"
	"example.com/cascade/internal/jsonhttp"
	"example.com/cascade/internal/wal"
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

// openFile opens the exported file that request names. It returns the file's
// size, and the query parameter with the given name, which is an offset in it.
func (d *Donor) openFile(request *http.Request, parameter string) (file vfs.File, size, offset int64, err error) {
	id := request.PathValue("session")
	files, err := d.useSession(id, 0)
	if err != nil {
		return nil, 0, 0, err
	}
	indexText, offsetText := request.PathValue("index"), request.URL.Query().Get(parameter)
	index, indexErr := strconv.Atoi(indexText)
	offset, offsetErr := strconv.ParseInt(offsetText, 10, 64)
	if indexErr != nil || index < 0 || index >= len(files) || offsetErr != nil || offset < 0 || offset > files[index].Size {
		return nil, 0, 0, jsonhttp.Errorf(http.StatusBadRequest,
			"file index=%.32q with %s=%.32q is outside the manifest", indexText, parameter, offsetText)
	}
	file, err = d.options.FS.Open(d.getPath(id, files[index].Name), vfs.SequentialReadsOption)
	return file, files[index].Size, offset, err
}

func (d *Donor) sendFile(response *stream, request *http.Request) error {
	file, size, offset, err := d.openFile(request, "offset")
	if err != nil {
		return err
	}
	defer file.Close()
	remainder := io.NewSectionReader(file, offset, size-offset)
	buffer := make([]byte, chunkHeaderSize+min(maxChunkSize, size-offset))
	for ; offset < size; offset += maxChunkSize {
		chunk := buffer[:chunkHeaderSize+min(maxChunkSize, size-offset)]
		if _, err := io.ReadFull(remainder, chunk[chunkHeaderSize:]); err != nil {
			return err
		}
		sealChunk(chunk, offset)
		if err := response.send(chunk, d.bandwidth); err != nil {
			return err
		}
	}
	return nil
}

func (d *Donor) getDigest(request *http.Request) (string, error) {
	file, _, prefixSize, err := d.openFile(request, "size")
	if err != nil {
		return "", err
	}
	defer file.Close()
	return computeDigest(request.Context(), file, prefixSize)
}

// sendLog sends the frames that were committed when the request arrived (C4).
func (d *Donor) sendLog(response *stream, request *http.Request) error {
	query := request.URL.Query()
	id, gtidErr := gtid.Parse(query.Get("after"))
	hash, hashErr := strconv.ParseUint(query.Get("hash"), 16, 64)
	if err := errors.Join(gtidErr, hashErr); err != nil {
		return jsonhttp.Errorf(http.StatusBadRequest, "parse log position: %v", err)
	}
	bandwidth := d.bandwidth
	if session := query.Get("session"); session != "" {
		if _, err := d.useSession(session, id.Sequence); err != nil {
			return err
		}
		// A spool is a live stream: a budget could keep it behind for ever.
		bandwidth = nil
	}
	commit := min(max(d.options.Engine.AppliedSequence(), d.options.Commit()), d.options.Log.Last().Sequence)
	cursor, err := d.openCursor(gtid.Position{GTID: id, Hash: hash}, commit)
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
func (d *Donor) openCursor(after gtid.Position, commit gtid.Sequence) (*wal.Cursor, error) {
	history := d.options.Log.History().Prefix(commit)
	if after.Sequence > commit && after.Epoch >= history.Last().Epoch {
		return nil, jsonhttp.Errorf(http.StatusServiceUnavailable, "donor has committed gtid=%s, which is behind position=%s", history.Last(), after)
	}
	diverged := jsonhttp.Errorf(http.StatusConflict, "position=%s is not in the donor's history, which ends at gtid=%s", after, history.Last())
	if !history.Contains(after.GTID) {
		return nil, diverged
	}
	cursor, err := d.options.Log.NewCursor(after.Sequence)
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
