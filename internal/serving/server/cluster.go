package server

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/topology"
)

var topologyWriters = map[string]func(*topologyView, *resp.Writer, []shardView){
	"slots":  (*topologyView).writeClusterSlots,
	"shards": (*topologyView).writeClusterShards,
	"nodes":  (*topologyView).writeClusterNodes,
	"info":   (*topologyView).writeClusterInfo,
}

// formatNodeID returns the 40 hexadecimal digits that clients expect as a node's identifier.
func formatNodeID(nodeID string) string {
	hash := sha256.Sum256([]byte(nodeID))
	return hex.EncodeToString(hash[:20])
}

func splitAddress(node topology.NodeSpec) (host string, port int64) {
	host, portText, _ := net.SplitHostPort(node.ClientAddress) // The configuration has validated the address.
	port, _ = strconv.ParseInt(portText, 10, 64)
	return host, port
}

func runCluster(c *connection, operands [][]byte) {
	subcommand, topology := strings.ToLower(string(operands[0])), c.server.topology
	writeTopology, routes := topologyWriters[subcommand], c.server.options.Routes()
	switch {
	case subcommand == "keyslot" && len(operands) == 2:
		c.replies.WriteInteger(int64(hashslot.Compute(operands[1])))
	case subcommand == "myid" && len(operands) == 1:
		c.replies.WriteBulkString(formatNodeID(c.server.options.NodeID))
	case writeTopology == nil || len(operands) != 1:
		writeSubcommandError(&c.replies, "cluster", operands[0])
	case c.server.checkRoutes(&c.replies, routes):
		// Clients take an empty list for the truth, whereas an error makes them ask another node.
		if shards := topology.listShards(routes, c.session.Name, c.Socket.RemoteAddr()); len(shards) > 0 || subcommand == "info" {
			writeTopology(topology, &c.replies, shards)
		} else {
			c.router.refuse("no_primary", errorcode.ClusterDown, "This node knows no working primary; ask another node")
		}
	}
}

func (t *topologyView) writeClusterSlots(replies *resp.Writer, shards []shardView) {
	rangeCount := 0
	for _, shard := range shards {
		rangeCount += len(shard.ranges)
	}
	replies.WriteArray(rangeCount)
	for _, shard := range shards {
		for _, slots := range shard.ranges {
			replies.WriteArray(2 + len(shard.members))
			writeValues(replies, int64(slots.First), int64(slots.Last))
			for _, node := range shard.members {
				host, port := splitAddress(node)
				replies.WriteArray(3)
				writeValues(replies, host, port, formatNodeID(node.ID))
			}
		}
	}
}

func (t *topologyView) writeClusterShards(replies *resp.Writer, shards []shardView) {
	replies.WriteArray(len(shards))
	for _, shard := range shards {
		replies.WriteMap(2)
		writeValues(replies, "slots")
		replies.WriteArray(2 * len(shard.ranges))
		for _, slots := range shard.ranges {
			writeValues(replies, int64(slots.First), int64(slots.Last))
		}
		writeValues(replies, "nodes")
		replies.WriteArray(len(shard.members))
		for _, node := range shard.members {
			host, port := splitAddress(node)
			replies.WriteMap(7)
			writeValues(replies, "id", formatNodeID(node.ID), "port", port, "ip", host, "endpoint", host,
				"role", formatRole(node.ID == shard.Primary, "replica"), "replication-offset", int64(0), "health", "online")
		}
	}
}

func (t *topologyView) writeClusterNodes(replies *resp.Writer, shards []shardView) {
	var text strings.Builder
	selfID := t.options.NodeID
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
				primaryID = "-"
				for _, owned := range shard.ranges {
					slots += fmt.Sprintf(" %d-%d", owned.First, owned.Last)
				}
			}
			host, port := splitAddress(node)
			fmt.Fprintf(&text, "%s %s:%d@0 %s %s 0 0 %d connected%s\n",
				formatNodeID(node.ID), host, port, flags, primaryID, shard.Epoch, slots)
		}
	}
	replies.WriteBulkString(text.String())
}

// writeClusterInfo reports "ok" while any shard has a primary: clients refuse to
// connect to a failed cluster, and the other shards do not depend on a failed one.
func (t *topologyView) writeClusterInfo(replies *resp.Writer, shards []shardView) {
	state, slotCount, nodeCount, epoch := "fail", 0, 0, gtid.Epoch(0)
	for _, shard := range shards {
		state, epoch = "ok", max(epoch, shard.Epoch)
		for _, slots := range shard.ranges {
			slotCount += slots.Last - slots.First + 1
		}
		nodeCount += len(shard.members)
	}
	replies.WriteBulkString(formatLines("cluster_state", state, "cluster_slots_assigned", slotCount,
		"cluster_slots_ok", slotCount, "cluster_slots_pfail", 0, "cluster_slots_fail", 0,
		"cluster_known_nodes", nodeCount, "cluster_size", len(shards), "cluster_current_epoch", epoch))
}

// runWaitPrimary handles CASCADE.WAITPRIMARY epoch timeout_ms. It blocks until the
// node knows a primary of a higher epoch, or for the timeout, and then replies
// [shard, epoch, address] of the newest primary known. A node that becomes a
// candidate replies at once, and adds its own address. It also replies once if the
// voters or the slots have changed since CASCADE.ROUTE listed them on this connection.
func runWaitPrimary(c *connection, operands [][]byte) {
	epoch, isEpochValid := resp.ParseInteger(operands[0])
	timeoutMs, isTimeoutValid := resp.ParseInteger(operands[1])
	if !isEpochValid || !isTimeoutValid || epoch < 0 || timeoutMs < 0 {
		writeErrorf(&c.replies, "epoch=%.32q and timeout_ms=%.32q must be non-negative integers", operands[0], operands[1])
		return
	}
	s := c.server
	c.pipeline.detach()
	ctx, cancel := context.WithTimeout(c.Socket.InputContext(), limitBlockTimeout(timeoutMs))
	if c.listedVoters != nil {
		stop := context.AfterFunc(c.listedVoters, cancel)
		defer func() {
			if !stop() {
				c.listedVoters = nil
			}
		}()
	}
	progress := s.topology.waitForOwnPrimary(ctx, gtid.Epoch(epoch))
	cancel()
	findAddress := func(id string) string { return s.topology.findShardMember(s.options.Routes(), id).ClientAddress }
	fields := []any{int64(s.options.Shard), int64(progress.PrimaryEpoch), findAddress(progress.Primary)}
	if progress.IsCandidate {
		fields = append(fields, findAddress(s.options.NodeID))
	}
	c.replies.WriteArray(len(fields))
	writeValues(&c.replies, fields...)
}

// runUnreachable handles CASCADE.UNREACHABLE epoch: the client cannot connect to that epoch's primary.
func runUnreachable(c *connection, operands [][]byte) {
	epoch, isValid := resp.ParseInteger(operands[0])
	if !isValid || epoch < 0 {
		writeErrorf(&c.replies, "epoch=%.32q must be a non-negative integer", operands[0])
		return
	}
	c.server.options.ReportUnreachable(gtid.Epoch(epoch), c.session.role == config.RoleReadWrite || c.session.role == config.RolePayments)
	c.replies.WriteSimpleString("OK")
}
