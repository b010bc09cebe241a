package protocol

import "example.com/cascade/internal/model/shard"

// advanceStandby keeps a relay's second stream, from another relay of its
// region. Each relay then takes a frame from whichever of two long links
// delivers it first, so a lost packet or a dead parent on one of them delays no
// reader, and no further copy crosses a long link.
func (r *Replica) advanceStandby(isWorking bool) {
	u := &r.upstream
	if r.self.Role != shard.RoleRelay && u.standby == nil {
		return
	}
	sibling := r.findSibling()
	if s := u.standby; s != nil && (s.parent != sibling || r.isSilent(s)) {
		r.closeStreams(func(other *stream) bool { return other == s })
	}
	if u.standby == nil && sibling != "" && isWorking && !u.current.isBehind && u.standbyRetry.isDue(r.now, returnInterval) {
		u.standby = r.openStream(source{parent: sibling, isStandby: true})
	}
}

// findSibling returns the relay of this region that follows this one in a
// ring, or "" if there is none or it is the parent or a child.
func (r *Replica) findSibling() string {
	if r.self.Role != shard.RoleRelay {
		return ""
	}
	var sibling shard.Peer
	for _, peer := range r.plan.Peers {
		if peer.Role != shard.RoleRelay || peer.Region != r.self.Region || peer.Drained || peer.ID == r.self.ID {
			continue
		}
		if sibling.ID == "" || sibling.ID < r.self.ID && peer.ID > r.self.ID {
			sibling = peer
		}
	}
	if current := r.upstream.current; sibling.Parent == r.self.ID || current != nil && current.parent == sibling.ID {
		return ""
	}
	return sibling.ID
}
