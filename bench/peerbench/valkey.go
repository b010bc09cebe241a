package main

import (
	"context"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/devtools/bench/load"
)

//go:embed valkey.lua
var valkeyLibrary string

// valkeyShard runs each payment as one function call, and ends each pipeline
// with WAITAOF. With several addresses it follows failovers in cluster mode.
type valkeyShard struct {
	failoverClient
	nodes        []valkey.Client
	accountCount int
}

func openValkey(options connectionOptions) (database, error) {
	shard := &valkeyShard{failoverClient: failoverClient{nodeCount: len(options.addresses)}}
	for _, address := range options.addresses {
		// WAITAOF blocks its connection, so each call takes one from a pool.
		node, err := valkey.NewClient(valkey.ClientOption{
			InitAddress: []string{address}, ForceSingleClient: true, DisableAutoPipelining: true, DisableCache: true, DisableRetry: true,
			BlockingPoolSize: 10_000, ReadBufferEachConn: 32 << 10, WriteBufferEachConn: 64 << 10,
		})
		if node == nil { // A node that is still starting only yields an error.
			return nil, err
		}
		shard.nodes = append(shard.nodes, node)
	}
	return shard, nil
}

func (v *valkeyShard) call(ctx context.Context, command ...string) valkey.ValkeyResult {
	node := v.nodes[v.getCurrentNode()]
	return node.Do(ctx, node.B().Arbitrary(command...).Build())
}

func formatValkeyAccount(account int) string {
	return "a:{0}:" + strconv.Itoa(account)
}

func (v *valkeyShard) findPrimary(ctx context.Context) (int, error) {
	replication, err := v.call(ctx, "INFO", "replication").ToString()
	if err := checkReplicaCount(strings.Count(replication, "state=online"), err); err != nil || len(v.nodes) == 1 {
		return 0, err
	}
	for _, node := range v.nodes {
		info, err := node.Do(ctx, node.B().ClusterInfo().Build()).ToString()
		if !strings.Contains(info, "cluster_state:ok") {
			return 0, errors.Join(errors.New("cluster_state is not ok"), err)
		}
	}
	return 0, nil
}

func (v *valkeyShard) prepare(ctx context.Context, accountCount, _ int) error {
	v.accountCount = accountCount
	if err := v.call(ctx, "FUNCTION", "LOAD", valkeyLibrary).Error(); err != nil {
		return err
	}
	for _, node := range v.nodes {
		go requestAcknowledgements(ctx, node)
	}
	return forEachAccountChunk(accountCount, func(accounts []int) error {
		command := []string{"MSET"}
		for _, account := range accounts {
			command = append(command, formatValkeyAccount(account), strconv.Itoa(load.OpeningBalance))
		}
		return v.call(ctx, command...).Error()
	})
}

// requestAcknowledgements keeps a WAIT that cannot succeed running on a
// primary. A replica reports its fsync only when asked again, so WAITAOF would
// otherwise stall for up to a second whenever no other write follows.
func requestAcknowledgements(ctx context.Context, node valkey.Client) {
	for ctx.Err() == nil {
		if node.Do(ctx, node.B().Wait().Numreplicas(replicaCount+1).Timeout(1).Build()).Error() != nil {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func (v *valkeyShard) transfer(ctx context.Context, _ int, payments []load.Payment) error {
	return v.retry(ctx, func(ctx context.Context, nodeIndex int) error {
		node := v.nodes[nodeIndex]
		commands := make([]valkey.Completed, 0, len(payments)+1)
		for _, payment := range payments {
			record := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(payment.From)), uint64(payment.To))
			record = append(binary.AppendVarint(record, payment.Amount), payment.Memo[:]...)
			commands = append(commands, node.B().Arbitrary("FCALL", "transfer", "3",
				"p:{0}:"+payment.HexID(), formatValkeyAccount(payment.From), formatValkeyAccount(payment.To),
				strconv.FormatInt(payment.Amount, 10), string(record)).Build())
		}
		// Without a timeout, WAITAOF succeeds only after an fsync here and on two replicas.
		commands = append(commands, node.B().Waitaof().Numlocal(1).Numreplicas(2).Timeout(0).Build())
		for _, reply := range node.DoMulti(ctx, commands...) {
			if err := reply.Error(); err != nil {
				return fmt.Errorf("node_index=%d: %w", nodeIndex, err)
			}
		}
		return nil
	})
}

func (v *valkeyShard) readState(ctx context.Context) (paymentCount int, balances []int64, err error) {
	keyCount, err := v.call(ctx, "DBSIZE").AsInt64()
	if err != nil {
		return 0, nil, err
	}
	err = forEachAccountChunk(v.accountCount, func(accounts []int) error {
		command := []string{"MGET"}
		for _, account := range accounts {
			command = append(command, formatValkeyAccount(account))
		}
		chunk, err := v.call(ctx, command...).AsIntSlice()
		balances = append(balances, chunk...)
		return err
	})
	return int(keyCount) - v.accountCount, balances, err
}
