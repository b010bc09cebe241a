package gateway

import (
	"bytes"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/routing"
)

// watch stands for a client's WATCH commands before one transaction. The gateway sends each as
// CASCADE.WATCH, and keeps the token that it returns. The pipeline's mutex guards the fields.
type watch struct {
	unansweredCount int
	tokens          [][]byte
	// isInvalid makes the transaction abort.
	isInvalid bool
	// isAccepted is set once a WATCH has succeeded.
	isAccepted bool
	// isForbidden is set once the account's role has refused one. The transaction then fails, as on a node.
	isForbidden bool
}

// recordReply takes the finished operation of a WATCH, and replaces a token in its reply by OK.
func (w *watch) recordReply(finished *operation) {
	w.unansweredCount--
	token, err := routing.DecodeReply(finished.Reply).AsBytes()
	if err != nil {
		w.isInvalid, w.isForbidden = true, w.isForbidden || command.IsWatchForbidden(finished.Reply)
		return
	}
	if finished.Reply, w.isAccepted = []byte("+OK\r\n"), true; finished.addsWatchedKeys && !w.isInvalid { // A repeated WATCH must not grow the connection's memory.
		w.tokens = append(w.tokens, bytes.Clone(token))
	}
}

// appendExec completes transaction, which depends on w. It returns false, and sets the reply of an abort, if w is invalid.
func (w *watch) appendExec(transaction *operation) bool {
	if w.isForbidden {
		transaction.Reply = routing.EncodeError(command.ErrWatchRefused.Error())
		return false
	}
	if w.isInvalid {
		reply := resp.Writer{Version: transaction.identity.Value().Version}
		reply.WriteNullArray()
		transaction.Reply = reply.Buffer
		return false
	}
	for _, token := range w.tokens {
		transaction.AppendCommand([][]byte{[]byte("CASCADE.REQUIRE"), token})
	}
	transaction.AppendStrings("EXEC")
	return true
}

// invalidateWatch makes the transaction of w abort.
func (p *pipeline) invalidateWatch(w *watch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	w.isInvalid, w.tokens = true, nil
}

// isWatchRefused reports whether every WATCH of w has failed for a transient cause.
func (p *pipeline) isWatchRefused(w *watch) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return w.unansweredCount == 0 && !w.isAccepted && !w.isForbidden
}
