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
func (n *node) serveExcluded(writer http.ResponseWriter, request *http.Request) {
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
	if err := n.visitExcluded(sendFrame); err != nil {
		result = err.Error()
	}
	writer.Header().Set(nodeapi.ResultTrailer, result)
}

func (n *node) visitExcluded(visit func(f frame.Frame, isUndecided bool) error) error {
	i := n.instance.Load()
	if i == nil || !i.diskUsers.TryRLock() {
		return errOpening
	}
	defer i.diskUsers.RUnlock()
	epochs, err := i.engine.ReadEpochRanges()
	return errors.Join(err, i.log.FinalizeDiscards(i.getCommit()), audit.VisitExcluded(n.directory.Layout, audit.NewHistory(i.log, epochs), visit))
}
