//go:build compat

package compat

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/valkey-io/valkey-go"
)

// settings selects a library's defaults, or those that docs/clients.md recommends.
type settings string

const (
	settingsDefault settings = "default"
	settingsTuned   settings = "tuned"
	// settingsPrimary is settingsDefault without reads from replicas.
	settingsPrimary settings = "primary"
)

// batching selects the library's interface for sending commands.
type batching string

const (
	batchingNone        batching = "none"
	batchingPipeline    batching = "pipeline"
	batchingTransaction batching = "transaction"
	// batchingUnpipelinedTransaction waits for the reply to each command. Only ioredis has it.
	batchingUnpipelinedTransaction batching = "unpipelined"
	// batchingWatch increments the key of one command with WATCH, GET and a transaction that
	// follows after watchDuration. Its reply is the new value. An abort is an error, or the reply "aborted".
	batchingWatch batching = "watch"
)

const watchDuration = 5 * time.Millisecond

// sendFunc sends commands, whose arguments are separated by spaces, and returns all items of the
// replies, joined by spaces. A key is the first argument, or the third for FCALL and FCALL_RO.
type sendFunc func(mode batching, commands ...string) (string, error)

// library is a cluster client that is configured to send FCALL_RO to replicas.
type library struct {
	name    string
	connect func(t *testing.T, mode settings, addresses []string) sendFunc
}

var libraries = []library{
	{"go-redis", connectGoRedis},
	{"valkey-go", connectValkeyGo},
	{"redis-py", newDriverConnector("python", "python/redis_py.py")},
	{"ioredis", newDriverConnector("node", "node/ioredis.ts")},
	{"node-redis", newDriverConnector("node", "node/node-redis.ts")},
}

func formatReply(reply any, err error) (string, error) {
	return strings.NewReplacer("[", "", "]", "").Replace(fmt.Sprint(reply)), err
}

func connectGoRedis(t *testing.T, mode settings, addresses []string) sendFunc {
	options := &redis.ClusterOptions{Addrs: addresses, ReadOnly: mode != settingsPrimary}
	if mode == settingsTuned {
		options.DialTimeout, options.ReadTimeout = 2*time.Second, 2*time.Second
		options.ClusterStateReloadInterval = time.Second
	}
	cluster := redis.NewClusterClient(options)
	t.Cleanup(func() { cluster.Close() })
	return func(mode batching, commands ...string) (string, error) {
		if mode == batchingWatch {
			return formatReply(incrementWithGoRedis(t.Context(), cluster, strings.Fields(commands[0])[1]))
		}
		pipeline := cluster.Pipeline()
		if mode == batchingTransaction {
			pipeline = cluster.TxPipeline()
		}
		for _, command := range commands {
			var arguments []any
			for argument := range strings.FieldsSeq(command) {
				arguments = append(arguments, argument)
			}
			if mode == batchingNone {
				return formatReply(cluster.Do(t.Context(), arguments...).Result())
			}
			pipeline.Do(t.Context(), arguments...)
		}
		results, err := pipeline.Exec(t.Context())
		var replies []any
		for _, result := range results {
			replies = append(replies, result.(*redis.Cmd).Val())
		}
		return formatReply(replies, err)
	}
}

func incrementWithGoRedis(ctx context.Context, cluster *redis.ClusterClient, key string) (value int64, err error) {
	err = cluster.Watch(ctx, func(watching *redis.Tx) (err error) {
		if value, err = watching.Get(ctx, key).Int64(); err == nil {
			time.Sleep(watchDuration)
			_, err = watching.TxPipelined(ctx, func(queue redis.Pipeliner) error { return queue.Set(ctx, key, value+1, 0).Err() })
		}
		return err
	}, key)
	return value + 1, err
}

func incrementWithValkeyGo(ctx context.Context, cluster valkey.Client, key string) (value int64, err error) {
	err = cluster.Dedicated(func(c valkey.DedicatedClient) (err error) {
		if err := c.Do(ctx, c.B().Watch().Key(key).Build()).Error(); err != nil {
			return err
		}
		if value, err = c.Do(ctx, c.B().Get().Key(key).Build()).AsInt64(); err != nil {
			return err
		}
		time.Sleep(watchDuration)
		return c.DoMulti(ctx, c.B().Multi().Build(), c.B().Set().Key(key).Value(fmt.Sprint(value+1)).Build(), c.B().Exec().Build())[2].Error()
	})
	return value + 1, err
}

func connectValkeyGo(t *testing.T, mode settings, addresses []string) sendFunc {
	options := valkey.ClientOption{
		InitAddress:    addresses,
		SendToReplicas: func(command valkey.Completed) bool { return command.IsReadOnly() && mode != settingsPrimary },
	}
	if mode == settingsTuned {
		options.Dialer.Timeout, options.ConnWriteTimeout = 2*time.Second, 2*time.Second
		options.ClusterOption.ShardsRefreshInterval = time.Second
	}
	cluster, err := valkey.NewClient(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Close)
	return func(mode batching, commands ...string) (string, error) {
		if mode == batchingWatch {
			return formatReply(incrementWithValkeyGo(t.Context(), cluster, strings.Fields(commands[0])[1]))
		}
		var requests valkey.Commands
		for _, command := range commands {
			requests = append(requests, buildValkeyCommand(cluster, strings.Fields(command)))
		}
		if mode == batchingNone {
			return formatReply(cluster.Do(t.Context(), requests[0]).ToAny())
		}
		if mode == batchingTransaction {
			requests = append(slices.Insert(requests, 0, cluster.B().Multi().Build()), cluster.B().Exec().Build())
			return formatReply(cluster.DoMulti(t.Context(), requests...)[len(requests)-1].ToAny())
		}
		replies, errs := make([]any, len(requests)), make([]error, len(requests))
		for index, result := range cluster.DoMulti(t.Context(), requests...) {
			replies[index], errs[index] = result.ToAny()
		}
		return formatReply(replies, errors.Join(errs...))
	}
}

func buildValkeyCommand(cluster valkey.Client, command []string) valkey.Completed {
	keyIndex := 1
	if strings.HasPrefix(command[0], "FCALL") {
		keyIndex = 3
	}
	request := cluster.B().Arbitrary(command[:keyIndex]...).Keys(command[keyIndex]).Args(command[keyIndex+1:]...)
	if command[0] == "FCALL_RO" {
		return request.ReadOnly()
	}
	return request.Build()
}

var redirectNotice = regexp.MustCompile(`-> Redirected to .*\n`)

// connectValkeyCLI starts the tool for each call, and passes it the commands as its input.
func connectValkeyCLI(t *testing.T, _ settings, addresses []string) sendFunc {
	return func(mode batching, commands ...string) (string, error) {
		switch mode {
		case batchingTransaction:
			commands = slices.Concat([]string{"MULTI"}, commands, []string{"EXEC"})
		case batchingWatch:
			commands = []string{"WATCH " + strings.Fields(commands[0])[1], "MULTI", commands[0], "EXEC"}
		}
		tool := exec.CommandContext(t.Context(), "valkey-cli", "-c", "--csv", "-u", "valkey://"+addresses[0])
		var diagnostics bytes.Buffer
		tool.Stdin, tool.Stderr = strings.NewReader(strings.Join(commands, "\n")), &diagnostics
		output, err := tool.Output()
		reply := strings.TrimSpace(strings.NewReplacer(`"`, "", ",", " ", "\n", " ").Replace(redirectNotice.ReplaceAllString(string(output), "")))
		if err != nil || diagnostics.Len() > 0 || strings.Contains(reply, "ERROR") {
			return "", fmt.Errorf("output=%s diagnostics=%s exit=%w", reply, &diagnostics, err)
		}
		return reply, nil
	}
}

// newDriverConnector runs a library in another language. The driver's arguments
// are the settings and the addresses. It reads lines that hold a batching and its commands,
// separated by semicolons, and prints "+" and the replies, or "-" and an error.
func newDriverConnector(interpreter, script string) func(*testing.T, settings, []string) sendFunc {
	return func(t *testing.T, mode settings, addresses []string) sendFunc {
		driver := exec.CommandContext(t.Context(), interpreter, append([]string{script, string(mode)}, addresses...)...)
		var diagnostics bytes.Buffer
		driver.Stderr = &diagnostics
		input, inputErr := driver.StdinPipe()
		output, outputErr := driver.StdoutPipe()
		if err := errors.Join(inputErr, outputErr, driver.Start()); err != nil {
			t.Fatalf("start %s (test/compat/run installs it): %v", script, err)
		}
		t.Cleanup(func() {
			if err := driver.Wait(); t.Failed() {
				t.Logf("%s %s: %v\n%.2000s", script, mode, err, &diagnostics)
			}
		})
		lines := bufio.NewScanner(output)
		lines.Buffer(nil, 16<<20)
		return func(mode batching, commands ...string) (string, error) {
			if _, err := fmt.Fprintf(input, "%s;%s\n", mode, strings.Join(commands, ";")); err != nil || !lines.Scan() {
				return "", fmt.Errorf("driver=%s has exited", script)
			}
			if reply, isSuccess := strings.CutPrefix(lines.Text(), "+"); isSuccess {
				return reply, nil
			}
			return "", errors.New(lines.Text()[1:])
		}
	}
}
