package planner

import (
	"fmt"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// checkMembers refuses members that would contradict each other or the rest of
// fleet. They replace the nodes with the same IDs.
func checkMembers(members []topology.NodeSpec, fleet map[int]topology.Shard) error {
	shardsByID := make(map[string]int)
	for _, member := range members {
		if _, isRepeated := shardsByID[member.ID]; isRepeated {
			return fmt.Errorf("node=%s is listed twice", member.ID)
		}
		shardsByID[member.ID] = member.Shard
	}
	var locations config.Locations
	idsByAddress := make(map[string]string)
	add := func(node topology.NodeSpec) error {
		for _, address := range node.ListAddresses() {
			if owner, isTaken := idsByAddress[address]; isTaken {
				return fmt.Errorf("address=%s belongs to node=%s", address, owner)
			}
			idsByAddress[address] = node.ID
		}
		return locations.Add(config.Process{ID: node.ID, Host: node.Host, Zone: node.Zone, Region: node.Region}, node.ListAddresses()...)
	}
	for id, shard := range fleet {
		for _, member := range members {
			// A certificate names no shard, and only the shard that removed its ID knows that it is revoked.
			_, wasRemoved := shard.Layout.MinIssueTimes[member.ID]
			if _, isMember := fleet[member.Shard].Layout.Nodes[member.ID]; wasRemoved && !isMember && id != member.Shard {
				return fmt.Errorf("node=%s was removed from shard=%d, and its revoked certificate would be valid in shard=%d; give the node a new id", member.ID, id, member.Shard)
			}
		}
		for _, node := range shard.Layout.Nodes {
			shardID, isReplaced := shardsByID[node.ID]
			if !isReplaced {
				_ = add(node) // A contradiction among the others must not block its repair.
			} else if shardID != node.Shard {
				return fmt.Errorf("node=%s already exists in shard=%d", node.ID, node.Shard)
			}
		}
	}
	for _, member := range members {
		if err := add(member); err != nil {
			return err
		}
	}
	return nil
}

// checkVoterReplacement refuses a request that replaces a voter of shardID by no voter.
func checkVoterReplacement(request adminapi.Request, shardID int, layout topology.Layout) error {
	isVoter := func(node topology.NodeSpec) bool { return node.Shard == shardID && node.Role == shard.RoleVoter }
	for _, node := range layout.ListNodes() {
		if matchNamed(request)(node) && isVoter(node) && !slices.ContainsFunc(request.ListMembers(), isVoter) {
			return fmt.Errorf("node=%s is a voter, and its replacement is not; to continue with fewer voters, use `cascade remove-node`", node.ID)
		}
	}
	return nil
}

// editMembers returns a stage that calls change with each of the members that
// belong to its shard, and is complete when those that are not drained are current.
func editMembers(members []topology.NodeSpec, change func(shard *Shard, member topology.NodeSpec) error) Stage {
	isListed := func(node topology.NodeSpec) bool {
		return !node.Drained && slices.ContainsFunc(members, matchNode(node.ID))
	}
	return Stage{
		edit: func(shard *Shard) error {
			for _, member := range members {
				if member.Shard != shard.ID {
					continue
				}
				if err := change(shard, member); err != nil {
					return err
				}
			}
			return nil
		},
		describePending: waitForNodes(isListed, Shard.describePendingNode),
	}
}

// buildAddition is complete when every member is current, even one that has been drained meanwhile.
func buildAddition(members []topology.NodeSpec) Stage {
	stage := editMembers(members, func(shard *Shard, added topology.NodeSpec) error {
		existing, isMember := shard.Layout.Nodes[added.ID]
		switch existing.Drained = added.Drained; {
		case !isMember:
			shard.Layout.AddNode(added)
		case existing != added:
			return fmt.Errorf("node=%s already exists with another role, location or address; use `cascade set-role` or `cascade readdress`, or remove it first", added.ID)
		}
		return nil
	})
	stage.describePending = waitForNodes(matchMembers(members), Shard.describePendingNode)
	stage.waitsForCopy = true
	return stage
}

func matchMembers(members []topology.NodeSpec) selector {
	return func(node topology.NodeSpec) bool { return slices.ContainsFunc(members, matchNode(node.ID)) }
}

// buildReplacement is buildAddition that also waits until no member is drained,
// since the nodes that they replace are removed next.
func buildReplacement(members []topology.NodeSpec) Stage {
	stage := buildAddition(members)
	stage.describePending = waitForNodes(matchMembers(members), func(shard Shard, node topology.NodeSpec) string {
		if node.Drained {
			return node.ID + " is drained, and replaces no node until `cascade undrain`"
		}
		return shard.describePendingNode(node)
	})
	return stage
}

// buildReaddress gives nodes the addresses and host of members, and keeps their
// roles. It skips those that the shard does not have.
func buildReaddress(members []topology.NodeSpec) []Stage {
	edit := editMembers(members, func(shard *Shard, moved topology.NodeSpec) error {
		node, isMember := shard.Layout.Nodes[moved.ID]
		health, addresses := shard.Health[moved.ID], moved.ListAddresses()
		switch {
		case !isMember:
			return nil
		case node.Zone != moved.Zone || node.Region != moved.Region:
			return fmt.Errorf("node=%s cannot move from zone=%s/%s to zone=%s/%s, since the rule has counted its copy there; use `cascade replace-host`",
				node.ID, node.Region, node.Zone, moved.Region, moved.Zone)
		case health.Reachable && !slices.Equal(node.ListAddresses(), addresses) && !slices.Equal(health.Status.Addresses, addresses):
			return fmt.Errorf("node=%s still runs at its old addresses; restart it with the new cluster file first", node.ID)
		}
		node.Host, node.ClientAddress, node.PeerAddress, node.AdminAddress = moved.Host, moved.ClientAddress, moved.PeerAddress, moved.AdminAddress
		shard.Layout.Nodes[node.ID] = node
		return nil
	})
	return []Stage{edit, {describePending: func(shard Shard) (string, error) { return shard.DescribeOutage(), nil }}}
}

func buildRemoval(isSelected selector) Stage {
	return Stage{edit: editNodes(isSelected, func(shard *Shard, node topology.NodeSpec) error {
		if node.Drained && shard.isInAckSet(node.ID) && shard.isPlaceholder(node) {
			return fmt.Errorf("rule=%s needs node=%s in region=%s; use `cascade replace-node`", shard.Layout.Rule, node.ID, node.Region)
		}
		if !node.Drained || shard.isInAckSet(node.ID) {
			return fmt.Errorf("node=%s was put back in service before it could be removed", node.ID)
		}
		delete(shard.Layout.Nodes, node.ID)
		shard.Layout.RevokeCertificates(node.ID)
		return nil
	})}
}

// AdmitCertificates returns the layout in which each ID that was added again accepts
// only the keys with which its node has answered at its address since then.
func AdmitCertificates(shard Shard) topology.Layout {
	layout := shard.Layout.Clone()
	for id, health := range shard.Health {
		minIssueTime, wasRemoved := layout.MinIssueTimes[id]
		if _, isMember := layout.Nodes[id]; !wasRemoved || !isMember || !health.Reachable {
			continue
		}
		certificate := health.Status.Certificate
		if minIssueTime == topology.AllRevoked {
			layout.MinIssueTimes[id] = certificate.NotBefore
		}
		if certificate.KeyID == "" { // A node of format version 4 reports no key, so it could not renew an admitted one.
			delete(layout.AdmittedKeys, id)
		} else if certificate.NotBefore >= layout.MinIssueTimes[id] && !slices.Contains(layout.AdmittedKeys[id], certificate.KeyID) {
			layout.AdmittedKeys[id] = append(slices.Clip(layout.AdmittedKeys[id]), certificate.KeyID)
		}
	}
	return layout
}

// matchNamed selects the nodes that request names by ID or by host.
func matchNamed(request adminapi.Request) selector {
	return func(node topology.NodeSpec) bool {
		return slices.Contains(request.Nodes, node.ID) || request.Host != "" && node.Host == request.Host
	}
}
