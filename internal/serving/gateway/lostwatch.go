package gateway

import "net"

// mayLackWatch reports whether the prepared transaction, whose connection has no watch, may rely on that of another connection.
func (s *session) mayLackWatch() bool {
	if s.KeepsWatch {
		return false
	}
	call, history, digest := s.call, s.pipeline.history, s.digestWatch(s.findShard())
	if s.PoolsWatch && history.RecordPooledTransaction(s.digestAccount().AddCommands(call.VisitCommands)) && call.IsWrite() && call.IsIdempotent() {
		return false
	}
	// The gateway does not know whether a watched key has changed, so it suspects a silent connection only across a network.
	hasSilentWatch, openedAt := false, *s.resetAt.Load()
	if !isLoopback(s.socket.RemoteAddr()) && history.HasSilentWatches(digest, call.Keys(), openedAt) {
		s.pipeline.dispatch()
		s.socket.Detach()
		_, hasSilentWatch = history.WaitForSilentWatches(digest, call.Keys(), openedAt)
	}
	return history.MayLackWatch(digest, call) || hasSilentWatch
}

// checkWatchedTransaction precedes the admission of a prepared transaction whose connection has a watch.
func (s *session) checkWatchedTransaction() {
	if s.pipeline.history.MayContinueLostWatch(s.digestWatch(s.findShard()), s.call) {
		s.watch.Invalidate()
	}
	s.pipeline.history.RetainWatchedKeys()
}

func isLoopback(address net.Addr) bool {
	tcpAddress, isTCP := address.(*net.TCPAddr)
	return isTCP && tcpAddress.IP.IsLoopback()
}
