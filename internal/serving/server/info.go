package server

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/handshake"
)

// formatRole returns the protocol's word for a role. Its word for a replica depends on the reply.
func formatRole(isPrimary bool, replicaWord string) string {
	if isPrimary {
		return "master"
	}
	return replicaWord
}

// formatLines formats alternating names and values as the lines of INFO.
func formatLines(namesAndValues ...any) string {
	var text strings.Builder
	for pair := range slices.Chunk(namesAndValues, 2) {
		fmt.Fprintf(&text, "%v:%v\r\n", pair...)
	}
	return text.String()
}

func runInfo(c *connection, operands [][]byte) {
	s := c.server
	progress, applied := s.executor.Progress(), s.options.Engine.Applied().History.Last()
	hasLargeRequests := 0
	if s.executor.HasLargeRequests() {
		hasLargeRequests = 1
	}
	sections := []struct{ name, lines string }{
		{"Server", formatLines("redis_version", handshake.CompatibleVersion, "server_name", "cascade", "redis_mode", "cluster",
			"process_id", os.Getpid(), "uptime_in_seconds", int(s.memory.GetUptime().Seconds()), "node_id", s.options.NodeID,
			"cascade_version", shard.CurrentBuild.Version, "max_format_version", shard.MaxFormatVersion,
			"format_version", max(progress.FormatVersion, shard.MinFormatVersion))},
		{"Clients", formatLines("connected_clients", s.connections.count(), "maxclients", s.connections.limit.Load(), "has_large_requests", hasLargeRequests)},
		{"Memory", formatLines("mem_clients_normal", s.memory.Used(), "maxmemory_clients", s.options.BufferSize)},
		// A replica that is catching up still redirects, so clients need not wait for it.
		{"Persistence", formatLines("loading", 0)},
		{"Replication", formatLines("role", formatRole(progress.LeaderEpoch != 0, "slave"), "shard", s.options.Shard,
			"primary", progress.Primary, "primary_epoch", progress.PrimaryEpoch, "applied_gtid", applied,
			"master_repl_offset", applied.Sequence)},
		{"Cluster", formatLines("cluster_enabled", 1, "cluster_id", s.options.ClusterID)},
	}
	var selected []string
	for _, section := range sections {
		if len(operands) == 0 || slices.ContainsFunc(operands, func(name []byte) bool {
			return isKeyword(name, section.name) || isKeyword(name, "all") || isKeyword(name, "default") || isKeyword(name, "everything")
		}) {
			selected = append(selected, "# "+section.name+"\r\n"+section.lines)
		}
	}
	c.replies.WriteBulkString(strings.Join(selected, "\r\n"))
}

// runConfig answers CONFIG GET for the parameters that clients and tools ask about.
func runConfig(c *connection, operands [][]byte) {
	if !isKeyword(operands[0], "get") || len(operands) < 2 {
		writeSubcommandError(&c.replies, "config", operands[0])
		return
	}
	var selected []any
	for _, parameter := range [][2]string{
		{"appendfsync", "always"},
		{"appendonly", "yes"},
		{"cluster-enabled", "yes"},
		{"databases", "1"},
		{"maxclients", strconv.FormatInt(c.server.connections.limit.Load(), 10)},
		{"maxmemory-clients", strconv.Itoa(c.server.options.BufferSize)},
		{"maxmemory-policy", "noeviction"},
		{"proto-max-bulk-len", strconv.Itoa(resp.MaxRequestSize)},
		{"save", ""},
	} {
		if slices.ContainsFunc(operands[1:], func(pattern []byte) bool {
			isMatch, _ := path.Match(strings.ToLower(string(pattern)), parameter[0]) // A malformed pattern matches nothing.
			return isMatch
		}) {
			selected = append(selected, parameter[0], parameter[1])
		}
	}
	c.replies.WriteMap(len(selected) / 2)
	writeValues(&c.replies, selected...)
}
