package server

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
)

// maxWaitPrimaryTimeout caps the timeout_ms of CASCADE.WAITPRIMARY.
const maxWaitPrimaryTimeout = time.Hour

var topologyWriters = map[string]func(*connection, []shardView){
	"slots":  (*connection).writeClusterSlots,
	"shards": (*connection).writeClusterShards,
	"nodes":  (*connection).writeClusterNodes,
	"info":   (*connection).writeClusterInfo,
}

// formatNodeID returns the 40 hexadecimal digits that clients expect as a node's identifier.
func formatNodeID(nodeID string) string {
	hash := sha256.Sum256([]byte(nodeID))
	return hex.EncodeToString(hash[:20])
}

func splitAddress(node metadata.NodeSpec) (host string, port int64) {
	host, portText, _ := net.SplitHostPort(node.ClientAddress) // The configuration has validated the address.
	port, _ = strconv.ParseInt(portText, 10, 64)
	return host, port
}

func (c *connection) runCluster(operands [][]byte) {
	subcommand := strings.ToLower(string(operands[0]))
	writeTopology, routes := topologyWriters[subcommand], c.server.options.Routes()
	switch {
	case subcommand == "keyslot" && len(operands) == 2:
		c.replies.WriteInteger(int64(hashslot.Compute(operands[1])))
	case subcommand == "myid" && len(operands) == 1:
		c.replies.WriteBulkString(formatNodeID(c.server.options.NodeID))
	case writeTopology == nil || len(operands) != 1:
		c.writeSubcommandError("cluster", operands[0])
	case routes == nil:
		c.refuse("loading", messageNoRoutes)
	default:
		writeTopology(c, c.listShards(routes))
	}
}

func (c *connection) writeClusterSlots(shards []shardView) {
	c.replies.WriteArray(len(shards))
	for _, shard := range shards {
		c.replies.WriteArray(2 + len(shard.members))
		c.writeValues(int64(shard.FirstSlot), int64(shard.LastSlot))
		for _, node := range shard.members {
			host, port := splitAddress(node)
			c.replies.WriteArray(3)
			c.writeValues(host, port, formatNodeID(node.ID))
		}
	}
}

func (c *connection) writeClusterShards(shards []shardView) {
	c.replies.WriteArray(len(shards))
	for _, shard := range shards {
		c.replies.WriteMap(2)
		c.writeValues("slots")
		c.replies.WriteArray(2)
		c.writeValues(int64(shard.FirstSlot), int64(shard.LastSlot), "nodes")
		c.replies.WriteArray(len(shard.members))
		for _, node := range shard.members {
			host, port := splitAddress(node)
			c.replies.WriteMap(7)
			c.writeValues("id", formatNodeID(node.ID), "port", port, "ip", host, "endpoint", host,
				"role", formatRole(node.ID == shard.Primary, "replica"), "replication-offset", int64(0), "health", "online")
		}
	}
}

func (c *connection) writeClusterNodes(shards []shardView) {
	var text strings.Builder
	selfID := c.server.options.NodeID
	for _, shard := range shards {
		// Clients expect the answering node among the lines.
		if self, ok := shard.FindNode(selfID); ok && !slices.Contains(shard.members, self) {
			shard.members = append(shard.members, self)
		}
		for _, node := range shard.members {
			flags, primaryID, slots := formatRole(node.ID == shard.Primary, "slave"), formatNodeID(shard.Primary), ""
			if node.ID == selfID {
				flags = "myself," + flags
			}
			if node.ID == shard.Primary {
				primaryID, slots = "-", fmt.Sprintf(" %d-%d", shard.FirstSlot, shard.LastSlot)
			}
			host, port := splitAddress(node)
			fmt.Fprintf(&text, "%s %s:%d@0 %s %s 0 0 %d connected%s\n",
				formatNodeID(node.ID), host, port, flags, primaryID, shard.Epoch, slots)
		}
	}
	c.replies.WriteBulkString(text.String())
}

// writeClusterInfo reports "ok" while any shard has a primary: clients refuse to
// connect to a failed cluster, and the other shards do not depend on a failed one.
func (c *connection) writeClusterInfo(shards []shardView) {
	state, slotCount, nodeCount, epoch := "fail", 0, 0, gtid.Epoch(0)
	for _, shard := range shards {
		state, epoch = "ok", max(epoch, shard.Epoch)
		slotCount += shard.LastSlot - shard.FirstSlot + 1
		nodeCount += len(shard.members)
	}
	c.replies.WriteBulkString(formatLines("cluster_state", state, "cluster_slots_assigned", slotCount,
		"cluster_slots_ok", slotCount, "cluster_slots_pfail", 0, "cluster_slots_fail", 0,
		"cluster_known_nodes", nodeCount, "cluster_size", len(shards), "cluster_current_epoch", epoch))
}

// runRoute handles CASCADE.ROUTE shard. It replies [shard_count, epoch, primary's
// address, [[address, role, region], ...]] with every node that is not drained.
func (c *connection) runRoute(operands [][]byte) {
	routes := c.server.options.Routes()
	if routes == nil {
		c.refuse("loading", messageNoRoutes)
		return
	}
	shard, ok := resp.ParseInteger(operands[0])
	if !ok || shard < 0 || shard >= int64(len(routes.Shards)) {
		c.writeErrorf("ERR shard=%.32q is not an integer from 0 to %d", operands[0], len(routes.Shards)-1)
		return
	}
	route := c.server.getRoute(routes, int(shard))
	primary, _ := route.FindNode(route.Primary)
	nodes := slices.DeleteFunc(slices.Clone(route.Nodes), func(node metadata.NodeSpec) bool {
		return node.Drained && node.ID != route.Primary
	})
	c.replies.WriteArray(4)
	c.writeValues(int64(len(routes.Shards)), int64(route.Epoch), primary.ClientAddress)
	c.replies.WriteArray(len(nodes))
	for _, node := range nodes {
		c.replies.WriteArray(3)
		c.writeValues(node.ClientAddress, node.Role, node.Region)
	}
}

// runWaitPrimary handles CASCADE.WAITPRIMARY epoch timeout_ms. It blocks until the
// node knows a primary of a higher epoch, or for the timeout, and then replies
// [shard, epoch, address] of the newest primary known.
func (c *connection) runWaitPrimary(operands [][]byte) {
	epoch, isEpochValid := resp.ParseInteger(operands[0])
	timeoutMs, isTimeoutValid := resp.ParseInteger(operands[1])
	if !isEpochValid || !isTimeoutValid || epoch < 0 || timeoutMs < 0 {
		c.writeErrorf("ERR epoch=%.32q and timeout_ms=%.32q must be non-negative integers", operands[0], operands[1])
		return
	}
	s := c.server
	c.flush()
	ctx, stop := c.watchForClose(time.Duration(min(timeoutMs, maxWaitPrimaryTimeout.Milliseconds())) * time.Millisecond)
	s.executor.WaitForPrimary(ctx, gtid.Epoch(epoch))
	stop()
	progress := s.executor.Progress()
	c.replies.WriteArray(3)
	c.writeValues(int64(s.options.Shard), int64(progress.PrimaryEpoch),
		s.findShardMember(s.options.Routes(), progress.Primary).ClientAddress)
}
