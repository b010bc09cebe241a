package adminapi

// NodeProcess is a node process that the controllers know of.
type NodeProcess struct {
	ID, Host string
	// Shard is nil for a spare node that no layout lists.
	Shard *int
	// Exactly one of Member and Spare is set. A node of a child shard without slots counts as a spare node.
	Member *NodeStatus
	Spare  *SpareStatus
}

// ListProcesses returns each member of a shard and each spare node once. A command that acts on all nodes starts from this list.
func (s Status) ListProcesses() (processes []NodeProcess) {
	isMember := make(map[string]bool)
	for _, shard := range s.Shards {
		for _, node := range shard.Nodes {
			processes, isMember[node.ID] = append(processes, NodeProcess{ID: node.ID, Host: node.Host, Shard: &shard.ID, Member: &node}), true
		}
	}
	for _, spare := range s.Spares {
		if !isMember[spare.ID] {
			processes = append(processes, NodeProcess{ID: spare.ID, Host: spare.Host, Shard: spare.Shard, Spare: &spare})
		}
	}
	return processes
}
