package shard

import "strings"

// RestoredPrefix starts the incarnation that a restore from a backup gives a node.
const RestoredPrefix = "restored-"

// IsUnusedRestore reports whether the node has not booted since it was restored.
func (s DurableState) IsUnusedRestore() bool {
	return strings.HasPrefix(s.Incarnation, RestoredPrefix) && s.BootCounter == 1
}
