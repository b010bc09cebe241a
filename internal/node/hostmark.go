package node

import (
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/hostmark"
)

func (h *Host) openHostMark() {
	if h.HostMarkPath == "" {
		return
	}
	var err error
	if h.hostMark, err = hostmark.Open(h.HostMarkPath); err != nil {
		h.reportHostMarkFailure(err)
	}
}

func (h *Host) closeHostMark() {
	if h.hostMark != nil {
		_ = h.hostMark.Close() // Nothing is buffered.
		h.hostMark = nil
	}
}

func (h *Host) reportHostMarkFailure(err error) {
	h.Logger.Warn("cannot keep a mark in this machine's memory; only other nodes can notice a rollback of the disk", "error", err)
}

func (h *Host) getHostMarks() shard.Marks {
	if h.hostMark == nil {
		return nil
	}
	return h.hostMark.GetMarks()
}

func (e effects) SaveHostMark(mark shard.Mark) {
	if e.runtime.host.hostMark == nil {
		return
	}
	if err := e.runtime.host.hostMark.Save(mark); err != nil {
		e.runtime.host.reportHostMarkFailure(err)
		e.runtime.host.closeHostMark()
	}
}
