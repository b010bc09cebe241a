package incarnation

import "fmt"

// describeMove says why a disk on another machine does not answer for a process that may still run on the old one (D12).
func describeMove(movedFrom string) string {
	return fmt.Sprintf("; this voter's disk has moved from machine_id=%s, where the node may still run; "+
		"stop that machine for good, then start this node with --confirm-stopped %[1]s", movedFrom)
}
