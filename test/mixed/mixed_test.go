//go:build faults

// Package mixed_test checks a random workload of mixed sizes, beside payments, against a model.
package mixed_test

import (
	"errors"
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/errorcode"
)

var (
	seed          = flag.Uint64("seed", 1, "seed of the workload")
	pipelineCount = flag.Int("pipeline-count", 30, "pipelines that each worker must have answered")
)

const (
	workerCount  = 8
	replyTimeout = time.Minute
	// maxFailureCount bounds a worker's consecutive pipelines with an error.
	maxFailureCount = 50
)

// worker sends pipelines on one connection, to the gateway if it has one and otherwise to the primary.
type worker struct {
	*generator
	t              *testing.T
	cluster        *devcluster.Cluster
	gatewayAddress string
	connection     redis.Conn
	operations     []*operation
}

// sendUntilAnswered sends new pipelines until one has had no error. An error is no
// violation, because a stall of the test's host can cause a refusal or a failover at any time.
func (w *worker) sendUntilAnswered(newPipeline func() []*operation) {
	var err error
	for range maxFailureCount {
		if err = w.send(newPipeline()); err == nil || w.t.Failed() {
			return
		}
		w.t.Logf("worker=%d: %v", w.workerIndex, err)
		w.disconnect()
		time.Sleep(100 * time.Millisecond)
	}
	w.t.Errorf("worker=%d makes no progress: %v", w.workerIndex, err)
}

func (w *worker) disconnect() {
	if w.connection != nil {
		_ = w.connection.Close()
		w.connection = nil
	}
}

func (w *worker) connect() (err error) {
	address := w.gatewayAddress
	if address == "" {
		primary, err := w.cluster.WaitForPrimary(w.t.Context(), 0)
		if address = primary.Client.Address; err != nil {
			return err
		}
	}
	w.connection, err = redis.Dial("tcp", address, redis.DialReadTimeout(replyTimeout), redis.DialWriteTimeout(replyTimeout))
	return err
}

func listWireCommands(o *operation) [][]string {
	if len(o.commands) == 1 {
		return o.commands
	}
	return slices.Concat([][]string{{"MULTI"}}, o.commands, [][]string{{"EXEC"}})
}

func (w *worker) send(pipeline []*operation) (firstErr error) {
	if w.connection == nil {
		if err := w.connect(); err != nil {
			return err
		}
	}
	w.operations = append(w.operations, pipeline...)
	var previous *operation
	for _, o := range pipeline {
		o.sentAt, o.previous, previous = time.Now(), previous, o
	}
	// Replies are read meanwhile, as they may fill the socket.
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() {
		for _, o := range pipeline {
			for _, command := range listWireCommands(o) {
				_ = w.connection.Send(command[0], redis.Args{}.AddFlat(command[1:])...) // Receive reports a failure.
			}
		}
		_ = w.connection.Flush()
	})
	for _, o := range pipeline {
		if err := w.receive(o); firstErr == nil {
			firstErr = err
		}
	}
	return firstErr
}

func (w *worker) receive(o *operation) (err error) {
	var reply any
	for range listWireCommands(o) {
		reply, err = w.connection.Receive()
	}
	o.answeredAt = time.Now()
	if refusal, isReply := errors.AsType[redis.Error](err); isReply {
		switch code := errorcode.Parse(string(refusal)); {
		case code.Outcome() == errorcode.OutcomeRetryable, code.Outcome() == errorcode.OutcomeRejected:
			o.outcome = outcomeRefused
		case code != errorcode.Uncertain && code != errorcode.Executed:
			w.t.Errorf("%s: reply=%q", o, refusal)
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", o, err)
	}
	replies := []any{reply}
	if len(o.commands) > 1 {
		replies, _ = reply.([]any)
	}
	for index, reply := range replies {
		o.replies = append(o.replies, summarizeReply(o.commands[min(index, len(o.commands)-1)][0], reply))
	}
	o.outcome = outcomeAnswered
	return nil
}

// summarizeReply drops what the model cannot know: tokens, and the order of a hash.
func summarizeReply(name string, reply any) string {
	elements, isArray := reply.([]any)
	if !isArray {
		elements = []any{reply}
	}
	items := make([]string, len(elements))
	for index, element := range elements {
		if text, isBulk := element.([]byte); isBulk || element == nil {
			items[index] = string(text)
		} else {
			items[index] = fmt.Sprint(element)
		}
	}
	switch {
	case name == "TRANSFER" && len(items) == 2:
		items = []string{strings.Replace(items[0], "duplicate", "ok", 1)} // The gateway may have sent it again.
	case name == "HGETALL":
		items = slices.Concat(slices.SortedFunc(slices.Chunk(items, 2), slices.Compare)...)
	}
	return summarize(items...)
}

var idPattern = regexp.MustCompile(`"(?:value|memo)":"(#\d+\.\d+#)`)

// listCommittedIDs returns the id of each transaction of the change feed. A marker has precedence, since APPEND repeats another write's id.
func listCommittedIDs(t *testing.T, cluster *devcluster.Cluster) (ids []string) {
	connected, err := client.Connect(t.Context(), client.Options{Addresses: cluster.ListClientAddresses()})
	if err != nil {
		t.Fatal(err)
	}
	defer connected.Close()
	for lines, err := range connected.ChangeLines(t.Context(), 0, client.ChangeOptions{}) {
		if err != nil {
			t.Fatal(err)
		}
		for _, line := range lines {
			if start := strings.LastIndex(line, `"{m}marker`); start >= 0 {
				line = line[start:]
			}
			if match := idPattern.FindStringSubmatch(line); match != nil {
				ids = append(ids, strings.Clone(match[1]))
			}
		}
	}
	return ids
}

func TestMixedSizesBesidePaymentsAreLinearizable(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true, Role: config.RoleReadWrite})
	gatewayAddress := devtest.StartGateway(t, cluster.ListClientAddresses())
	var workers []*worker
	for index := range workerCount + 1 {
		workers = append(workers, &worker{generator: newGenerator(*seed, index), t: t, cluster: cluster, gatewayAddress: []string{"", gatewayAddress}[index%2]})
		defer workers[index].disconnect()
	}
	payer := workers[workerCount]
	payer.sendUntilAnswered(func() []*operation { return []*operation{payer.newTransaction(makeOpeningBalances)} })

	var isFinished atomic.Bool
	var payments, others sync.WaitGroup
	payments.Go(func() {
		// No other request locks these accounts, so the executor always sees payments.
		for ; !isFinished.Load() && !t.Failed(); time.Sleep(10 * time.Millisecond) {
			payer.sendUntilAnswered(func() []*operation { return []*operation{payer.newPayment("private")} })
		}
	})
	for _, w := range workers[:workerCount] {
		others.Go(func() {
			for count := 0; count < *pipelineCount && !t.Failed(); count++ {
				w.sendUntilAnswered(w.newPipeline)
			}
		})
	}
	others.Wait()
	isFinished.Store(true)
	payments.Wait()
	payer.sendUntilAnswered(func() []*operation { return append([]*operation{payer.newPayment("private")}, listFinalReads()...) })

	var operations []*operation
	for _, w := range workers {
		operations = append(operations, w.operations...)
	}
	order := listCommittedIDs(t, cluster)
	violations := checkHistory(operations, order)
	t.Logf("seed=%d operation_count=%d write_count=%d violation_count=%d", *seed, len(operations), len(order), len(violations))
	for _, violation := range violations[:min(len(violations), 10)] {
		t.Error(violation)
	}
}

func makeOpeningBalances(string) (commands [][]string) {
	for index := range keyCountPerType {
		commands = append(commands, []string{"SET", formatKey("account", index), "1000000000"}, []string{"SET", formatKey("private", index), "1000000000"})
	}
	return commands
}

func listFinalReads() (reads []*operation) {
	for index := range keyCountPerType {
		for _, command := range [][]string{
			{"MGET", formatKey("account", index), formatKey("private", index), formatKey("string", index), formatKey("log", index)},
			{"HLEN", formatKey("HSET", index)}, {"HGETALL", formatKey("HSET", index)},
			{"ZCARD", formatKey("ZADD", index)}, {"ZRANGE", formatKey("ZADD", index), "0", "-1", "WITHSCORES"},
		} {
			reads = append(reads, &operation{commands: [][]string{command}})
		}
	}
	return reads
}
