package node

import (
	"errors"
	"net/http"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/audit"
	"example.com/cascade/internal/model/frame"
)

// serveExcluded sends the node's discarded and errant frames. A trailer says
// that they are all that it holds, or why they may not be.
func (n *node) serveExcluded(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Trailer", nodeapi.ResultTrailer)
	result := nodeapi.ResultComplete
	if err := n.visitExcluded(func(f frame.Frame) error { _, err := writer.Write(f); return err }); err != nil {
		result = err.Error()
	}
	writer.Header().Set(nodeapi.ResultTrailer, result)
}

func (n *node) visitExcluded(visit func(frame.Frame) error) error {
	i := n.instance.Load()
	if i == nil || !i.diskUsers.TryRLock() {
		return errOpening
	}
	defer i.diskUsers.RUnlock()
	return errors.Join(i.log.FinalizeDiscards(i.getCommit()), audit.VisitExcluded(n.directory.Layout, i.log, visit))
}
