//go:build compat

package compat

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"os/exec"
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
)

// sendFunc sends one command and returns its reply, with an array's items joined
// by spaces. The key is the first argument, or the third for FCALL and FCALL_RO.
type sendFunc func(command ...string) (string, error)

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
	return strings.Trim(fmt.Sprint(reply), "[]"), err
}

func connectGoRedis(t *testing.T, mode settings, addresses []string) sendFunc {
	options := &redis.ClusterOptions{Addrs: addresses, ReadOnly: true}
	if mode == settingsTuned {
		options.DialTimeout, options.ReadTimeout = 2*time.Second, 2*time.Second
		options.ClusterStateReloadInterval = time.Second
	}
	cluster := redis.NewClusterClient(options)
	t.Cleanup(func() { cluster.Close() })
	return func(command ...string) (string, error) {
		arguments := make([]any, len(command))
		for index, argument := range command {
			arguments[index] = argument
		}
		return formatReply(cluster.Do(t.Context(), arguments...).Result())
	}
}

func connectValkeyGo(t *testing.T, mode settings, addresses []string) sendFunc {
	options := valkey.ClientOption{
		InitAddress:    addresses,
		SendToReplicas: func(command valkey.Completed) bool { return command.IsReadOnly() },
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
	return func(command ...string) (string, error) {
		keyIndex := 1
		if strings.HasPrefix(command[0], "FCALL") {
			keyIndex = 3
		}
		request := cluster.B().Arbitrary(command[:keyIndex]...).Keys(command[keyIndex]).Args(command[keyIndex+1:]...)
		if command[0] == "FCALL_RO" {
			return formatReply(cluster.Do(t.Context(), request.ReadOnly()).ToAny())
		}
		return formatReply(cluster.Do(t.Context(), request.Build()).ToAny())
	}
}

// newDriverConnector runs a library in another language. The driver's arguments
// are the settings and the addresses. It reads one command per line, and prints
// "+" and the reply, or "-" and an error.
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
		return func(command ...string) (string, error) {
			if _, err := fmt.Fprintln(input, strings.Join(command, " ")); err != nil || !lines.Scan() {
				return "", fmt.Errorf("driver=%s has exited", script)
			}
			if reply, isSuccess := strings.CutPrefix(lines.Text(), "+"); isSuccess {
				return reply, nil
			}
			return "", errors.New(lines.Text()[1:])
		}
	}
}
