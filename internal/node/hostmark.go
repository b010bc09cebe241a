package node

import (
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/hostmark"
)

func (n *node) openHostMark() {
	if n.HostMarkPath == "" {
		return
	}
	var err error
	if n.hostMark, err = hostmark.Open(n.HostMarkPath); err != nil {
		n.reportHostMarkFailure(err)
	}
}

func (n *node) closeHostMark() {
	if n.hostMark != nil {
		_ = n.hostMark.Close() // Nothing is buffered.
		n.hostMark = nil
	}
}

func (n *node) reportHostMarkFailure(err error) {
	n.Logger.Warn("cannot keep a mark in this machine's memory; only other nodes can notice a rollback of the disk", "error", err)
}

func (n *node) getHostMarks() shard.Marks {
	if n.hostMark == nil {
		return nil
	}
	return n.hostMark.GetMarks()
}

func (e effects) SaveHostMark(mark shard.Mark) {
	if e.i.hostMark == nil {
		return
	}
	if err := e.i.hostMark.Save(mark); err != nil {
		e.i.reportHostMarkFailure(err)
		e.i.closeHostMark()
	}
}
