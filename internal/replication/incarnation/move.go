package incarnation

import (
	"fmt"
	"slices"
)

// This file keeps a disk on another machine from answering for a process that may still run on the old one (D12).

// listUnmovedMembers returns the other members that keep this moved disk from inheriting, or nil if it has not moved.
// Any of them could commit together with the original. If there is none, every epoch is new, and no original acknowledges in it (D3).
func (t *Tracker) listUnmovedMembers(view View) (ids []string) {
	if view.State.MovedFrom == "" {
		return nil
	}
	for _, member := range view.Membership.ListMembers() {
		if !t.address.hasMoved[member.ID] && member.ID != t.options.ID && !slices.Contains(ids, member.ID) {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

func describeMove(movedFrom string) string {
	return fmt.Sprintf("; this voter's disk has moved from machine_id=%s, where the node may still run; "+
		"stop that machine for good, then start this node with --confirm-stopped %[1]s", movedFrom)
}
