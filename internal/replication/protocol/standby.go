package protocol

import (
	"time"

	"example.com/cascade/internal/model/shard"
)

// advanceStandby keeps a relay's second stream, from another relay of its
// region. Each relay then takes a frame from whichever of two long links
// delivers it first, so a lost packet or a dead parent on one of them delays no
// reader, and no further copy crosses a long link.
func (u *upstream) advanceStandby(now time.Duration, tree treeView, isWorking bool) {
	sibling := u.findSibling(tree)
	if s := u.standby; s != nil && (s.parent != sibling || s.isSilent(now)) {
		u.closeStream(s)
	}
	if u.standby == nil && sibling != "" && isWorking && !u.current.isBehind && u.standbyRetry.tryAcquire(now, returnInterval) {
		u.standby = u.openStream(now, source{parent: sibling, isStandby: true})
	}
}

// findSibling returns the relay of this region that follows this one in a
// ring, or "" if there is none or it is the parent or a child.
func (u *upstream) findSibling(tree treeView) string {
	if tree.self.Role != shard.RoleRelay {
		return ""
	}
	var sibling shard.Peer
	for _, peer := range tree.peers {
		if peer.Role != shard.RoleRelay || peer.Region != tree.self.Region || peer.Drained || peer.ID == tree.self.ID {
			continue
		}
		if sibling.ID == "" || sibling.ID < tree.self.ID && peer.ID > tree.self.ID {
			sibling = peer
		}
	}
	if current := u.current; sibling.Parent == tree.self.ID || current != nil && current.parent == sibling.ID {
		return ""
	}
	return sibling.ID
}
