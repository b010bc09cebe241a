package snapshot

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/gtid"
)

const (
	checkpointsPath   = "/v1/snapshot/checkpoints/"
	checkpointTimeout = 15 * time.Second
)

// GetCheckpoint returns the donor's log up to the committed frame that ends at sequence, without its Configuration.
// IsDiscontinuity holds for the error if the donor has purged the frames after it.
func (c Client) GetCheckpoint(ctx context.Context, sequence gtid.Sequence) (gtid.Checkpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	return call[gtid.Checkpoint](ctx, c, http.MethodGet, checkpointsPath+strconv.FormatUint(uint64(sequence), 10), nil)
}

func (d *Donor) getCheckpoint(request *http.Request) (gtid.Checkpoint, error) {
	number, err := strconv.ParseUint(request.PathValue("sequence"), 10, 64)
	if err != nil {
		return gtid.Checkpoint{}, jsonhttp.Errorf(http.StatusBadRequest, "parse sequence: %v", err)
	}
	sequence := gtid.Sequence(number)
	if commit := d.getCommit(request); sequence > commit {
		return gtid.Checkpoint{}, jsonhttp.Errorf(http.StatusServiceUnavailable, "donor has commit=%d, which is behind sequence=%d", commit, sequence)
	}
	cursor, err := d.options.Log.NewCursor(sequence)
	if errors.Is(err, wal.ErrPurged) {
		return gtid.Checkpoint{}, jsonhttp.Errorf(http.StatusGone, "%v", err)
	} else if err != nil {
		return gtid.Checkpoint{}, err
	}
	defer cursor.Close()
	return gtid.Checkpoint{History: d.options.Log.History().Prefix(sequence), Hash: cursor.Position().Hash}, nil
}
