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

// listIntents returns the value that request gives to each property of a shard that it sets.
func listIntents(request adminapi.Request, shardID int, layout topology.Layout) map[intentSubject]any {
	if request.Shard != nil && *request.Shard != shardID {
		return nil
	}
	intents, isNamed := make(map[intentSubject]any), matchNamed(request)
	setOnNodes := func(isSelected selector, property string, value any) {
		for _, node := range layout.Nodes {
			if isSelected(node) {
				intents[intentSubject{property, node.ID}] = value
			}
		}
	}
	for _, member := range request.ListMembers() {
		if member.Shard == shardID {
			intents[intentSubject{"member", member.ID}] = member
		}
	}
	switch request.Kind {
	case adminapi.KindDrain, adminapi.KindUndrain:
		setOnNodes(matchTarget(request.Target), "drained", request.Kind == adminapi.KindDrain)
	case adminapi.KindRemoveNode, adminapi.KindRemoveHost, adminapi.KindReplaceNode, adminapi.KindReplaceHost:
		setOnNodes(isNamed, "drained", true)
		setOnNodes(isNamed, "member", nil)
	case adminapi.KindReparent:
		setOnNodes(isNamed, "parent", request.To)
	case adminapi.KindSetRole:
		setOnNodes(isNamed, "role", request.Role)
	case adminapi.KindSetRule:
		intents[intentSubject{property: "rule"}] = request.Rule
	case adminapi.KindPause, adminapi.KindResume:
		intents[intentSubject{property: "paused"}] = request.Kind == adminapi.KindPause
	case adminapi.KindSwitchover:
		if request.To != "" {
			intents[intentSubject{property: "primary"}] = request.To
		}
	case adminapi.KindRecoverStore, adminapi.KindForceFailover:
		intents[intentSubject{property: "store"}] = request.ID
	}
	return intents
}
