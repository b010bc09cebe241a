package simulator

import (
	"slices"
	"time"
)

// maxCloneCount bounds the clones of one run.
const maxCloneCount = 3

// startClone starts a block-level copy of n's last image on another machine, which has the network links of
// neighbor. It runs beside n until the end of the run. It has n's ID, but what is sent to that ID reaches only n (D3).
func (n *node) startClone(neighbor *node) *node {
	clone := newNode(n.simulation, neighbor.index, n.store.plan.Peers[n.index])
	clone.disk.replaceContents(n.image.root)
	clone.machineID, clone.savedPlan, clone.savedRecord, clone.viewFilter = n.machineID, n.savedPlan, n.savedRecord, n.viewFilter
	clone.isClone, clone.hasLostData, clone.hasForgedDisk, clone.hasDamagedLog = true, true, n.hasForgedDisk, n.hasDamagedLog
	n.clones = append(n.clones, clone)
	clone.start()
	return clone
}

// runClone mostly takes a new image, and silences the original, so that no mark disproves the clone's disk.
func (n *node) runClone(duration time.Duration) {
	if n.drawChance(0.8) {
		n.captureImage()
	}
	if n.image == nil || len(n.clones) == maxCloneCount || n.index >= len(n.store.plan.Peers) || n.store.plan.Peers[n.index].ID != n.id {
		return
	}
	n.startClone(n.drawNode())
	if n.drawChance(0.8) {
		drawElement(n.random, n.pause, n.isolate)(maxFaultDuration + duration)
	}
}

// listMachines returns the nodes and their clones.
func (s *simulation) listMachines() []*node { return slices.Concat(s.nodes, s.clones) }
