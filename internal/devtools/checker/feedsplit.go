package checker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"

	"github.com/gomodule/redigo/redis"
	"github.com/segmentio/encoding/json"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
)

// findMove returns the token with which the feed of the workload's keys continues on another shard, if line is such a split.
func (w *workload) findMove(line []byte) (after gtid.Token, isMoved bool, err error) {
	if !w.followsSplits {
		return after, false, nil
	}
	var decoded struct {
		Splits []struct {
			Slots hashslot.Ranges `json:"slots"`
			After string          `json:"after"`
		} `json:"splits"`
	}
	err = json.Unmarshal(line, &decoded)
	for _, split := range decoded.Splits {
		if split.Slots.Contains(hashslot.Compute([]byte(w.Prefix))) {
			after, err = gtid.ParseToken(split.After)
			return after, true, err
		}
	}
	return after, false, err
}

func (w *workload) getShardOffset() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.shardOffset
}

// listOwnerNodes asks one of Options.Nodes for the nodes that now serve the workload's keys.
func (r *Recorder) listOwnerNodes(ctx context.Context) (nodes []Node, err error) {
	connection, err := r.dial(ctx, r.options.Nodes[rand.IntN(len(r.options.Nodes))], RouteDirect, routedTimeout)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	entries, err := redis.Values(connection.Do("CLUSTER", "SLOTS"))
	slot := hashslot.Compute([]byte(r.workload.Prefix))
	for _, entry := range entries {
		var first, last int
		fields, _ := redis.Values(entry, nil) // Scan refuses the nil of an error.
		endpoints, err := redis.Scan(fields, &first, &last)
		if err != nil {
			return nil, fmt.Errorf("parse CLUSTER SLOTS: %w", err)
		}
		if slot < first || slot > last {
			continue
		}
		for _, endpoint := range endpoints {
			var host string
			var port int
			fields, _ = redis.Values(endpoint, nil)
			if _, err := redis.Scan(fields, &host, &port); err != nil {
				return nil, fmt.Errorf("parse CLUSTER SLOTS: %w", err)
			}
			address := net.JoinHostPort(host, strconv.Itoa(port))
			nodes = append(nodes, Node{ID: address, Address: address})
		}
	}
	return nodes, err
}
