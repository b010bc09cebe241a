package planner

import (
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/topology"
)

// IsConflicting reports whether two requests ask for different states of the same part of a shard.
// The later one then supersedes the earlier one there.
func IsConflicting(a, b adminapi.Request, shardID int, layout topology.Layout) bool {
	others := listIntents(b, shardID, layout)
	for subject, value := range listIntents(a, shardID, layout) {
		if other, found := others[subject]; found && other != value {
			return true
		}
	}
	return false
}

// intentSubject is a property of a node or, without nodeID, of the shard.
type intentSubject struct{ property, nodeID string }

// intents collects the values that a request gives to the properties of the shard with layout.
type intents struct {
	layout topology.Layout
	values map[intentSubject]any
}

func (i *intents) setOnShard(property string, value any) {
	i.values[intentSubject{property: property}] = value
}

func (i *intents) setOnNodes(isSelected selector, property string, value any) {
	for _, node := range i.layout.Nodes {
		if isSelected(node) {
			i.values[intentSubject{property, node.ID}] = value
		}
	}
}

// listIntents returns the value that request gives to each property of a shard that it sets.
func listIntents(request adminapi.Request, shardID int, layout topology.Layout) map[intentSubject]any {
	if request.Shard != nil && *request.Shard != shardID {
		return nil
	}
	collected := intents{layout, make(map[intentSubject]any)}
	for _, member := range request.ListMembers() {
		if member.Shard == shardID {
			collected.values[intentSubject{"member", member.ID}] = member
		}
	}
	if addIntents := GetOperation(request).addIntents; addIntents != nil {
		addIntents(request, &collected)
	}
	return collected.values
}
