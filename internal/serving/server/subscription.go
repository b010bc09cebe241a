package server

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/topology"
)

// This file describes shards to the gateway and the Go client.

// encodedSlots caches the JSON form of a slot map.
type encodedSlots struct {
	slots *hashslot.Map
	text  string
}

// formatSlots returns "" before the cluster's first split.
func (t *topologyView) formatSlots(slots *hashslot.Map) string {
	if len(slots.Splits) == 0 {
		return ""
	}
	cached := t.encodedSlots.Load()
	if cached == nil || cached.slots != slots {
		text, _ := json.Marshal(slots) // Every map encodes.
		cached = &encodedSlots{slots, string(text)}
		t.encodedSlots.Store(cached)
	}
	return cached.text
}

// writeDescription writes [initial_shard_count, epoch, primary's address, [[address, role, region], ...]], with every node that
// is not drained. If there is a split, slotsText and the shard's source, or -1, follow. Release 0.4.0 ignores those two.
func writeDescription(replies *resp.Writer, routes *topology.Routes, route topology.ShardRoute, slotsText string) {
	primary, _ := route.FindNode(route.Primary)
	nodes := slices.DeleteFunc(slices.Clone(route.Nodes), func(node topology.NodeSpec) bool { return node.Drained && node.ID != route.Primary })
	hasSplit := slotsText != "" || route.Source != nil
	if hasSplit {
		replies.WriteArray(6)
	} else {
		replies.WriteArray(4)
	}
	writeValues(replies, int64(routes.Slots.InitialShardCount), int64(route.Epoch), primary.ClientAddress)
	replies.WriteArray(len(nodes))
	for _, node := range nodes {
		replies.WriteArray(3)
		replies.WriteBulkString(node.ClientAddress)
		replies.WriteBulkString(string(node.Role))
		replies.WriteBulkString(node.Region)
	}
	if route.Source != nil {
		writeValues(replies, slotsText, int64(route.Source.Shard))
	} else if hasSplit {
		writeValues(replies, slotsText, int64(-1))
	}
}

// runRoute handles CASCADE.ROUTE shard.
func runRoute(c *connection, operands [][]byte) {
	voters := c.server.options.Voters.getContext()
	routes := c.server.options.Routes()
	if !c.server.checkRoutes(&c.replies, routes) {
		return
	}
	shard, ok := resp.ParseInteger(operands[0])
	if !ok || shard < 0 || shard >= int64(len(routes.Shards)) {
		writeErrorf(&c.replies, "shard=%.32q is not an integer from 0 to %d", operands[0], len(routes.Shards)-1)
		return
	}
	if int(shard) == c.server.options.Shard {
		c.listedVoters = voters
	}
	writeDescription(&c.replies, routes, c.server.topology.getRoute(routes, int(shard)), c.server.topology.formatSlots(routes.Slots))
}

// runRoutes handles CASCADE.ROUTES timeout_ms. It replies [slots, shard, description, shard, description, ...] with what has changed
// since its last reply on this connection, and at first with everything. It blocks for the timeout while nothing has.
func runRoutes(c *connection, operands [][]byte) {
	timeoutMs, isValid := resp.ParseInteger(operands[0])
	if !isValid || timeoutMs < 0 {
		writeErrorf(&c.replies, "timeout_ms=%.32q must be a non-negative integer", operands[0])
		return
	}
	if !c.server.checkRoutes(&c.replies, c.server.options.Routes()) {
		return
	}
	c.pipeline.detach()
	ctx, cancel := context.WithTimeout(c.Socket.InputContext(), limitBlockTimeout(timeoutMs))
	defer cancel()
	for {
		replaced := c.server.options.Voters.watchRoutes()
		routes, ownShard := c.server.options.Routes(), c.server.options.Shard
		if ownShard < len(routes.Shards) {
			if own := c.server.topology.getRoute(routes, ownShard); own.Epoch != routes.Shards[ownShard].Epoch {
				routes = routes.Clone()
				routes.Shards[ownShard] = own
			}
		}
		changed, slotsText := listChangedShards(c.sentRoutes, routes), ""
		if c.sentRoutes == nil || c.sentRoutes.Slots != routes.Slots {
			slotsText = c.server.topology.formatSlots(routes.Slots)
		}
		if c.sentRoutes = routes; len(changed) > 0 || slotsText != "" || ctx.Err() != nil {
			c.replies.WriteArray(1 + 2*len(changed))
			c.replies.WriteBulkString(slotsText)
			for _, shard := range changed {
				c.replies.WriteInteger(int64(shard))
				writeDescription(&c.replies, routes, routes.Shards[shard], "")
			}
			return
		}
		select {
		case <-replaced:
		case <-ctx.Done():
		}
	}
}

// listChangedShards returns the shards whose descriptions may differ between sent, which may be nil, and latest.
func listChangedShards(sent, latest *topology.Routes) (changed []int) {
	for shard, route := range latest.Shards {
		if sent == nil || shard >= len(sent.Shards) || !route.HasSameServers(sent.Shards[shard]) {
			changed = append(changed, shard)
		}
	}
	return changed
}

func limitBlockTimeout(timeoutMs int64) time.Duration {
	const maxTimeout = time.Hour
	return time.Duration(min(timeoutMs, maxTimeout.Milliseconds())) * time.Millisecond
}
