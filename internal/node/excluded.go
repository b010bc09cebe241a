package node

import (
	"errors"
	"net/http"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/audit"
	"example.com/cascade/internal/model/frame"
)

// serveExcluded sends the node's discarded and errant frames, or else the undecided ones. A trailer says
// that they are all that it holds, or why they may not be.
func (h *Host) serveExcluded(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Trailer", nodeapi.ResultTrailer)
	result := nodeapi.ResultComplete
	sendsUndecided := request.URL.Query().Has(nodeapi.UndecidedParameter)
	sendFrame := func(f frame.Frame, isUndecided bool) (err error) {
		if isUndecided == sendsUndecided {
			_, err = writer.Write(f)
		}
		return err
	}
	if err := h.visitExcluded(sendFrame); err != nil {
		result = err.Error()
	}
	writer.Header().Set(nodeapi.ResultTrailer, result)
}

func (h *Host) visitExcluded(visit func(f frame.Frame, isUndecided bool) error) error {
	r := h.runtime.Load()
	if r == nil || !r.diskUsers.TryRLock() {
		return errOpening
	}
	defer r.diskUsers.RUnlock()
	epochs, err := r.engine.ReadEpochRanges()
	return errors.Join(err, r.log.FinalizeDiscards(r.getCommit()), audit.VisitExcluded(h.directory.Layout, audit.NewHistory(r.log, epochs), visit))
}
