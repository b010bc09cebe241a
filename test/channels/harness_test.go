package channels

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/hashslot"
)

// harness is a dev cluster with a stock client.
type harness struct {
	testing.TB
	*devcluster.Cluster
	ctx    context.Context
	client *redis.ClusterClient
	slots  *hashslot.Map
}

func startHarness(t testing.TB, options devcluster.Options) *harness {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	h := &harness{TB: t, Cluster: devtest.Start(t, options), ctx: ctx, slots: hashslot.NewEvenMap(options.ShardCount)}
	clientOptions := &redis.ClusterOptions{Addrs: h.ListClientAddresses(), TLSConfig: h.NewClientTLS()}
	if options.IsSecure {
		clientOptions.Username, clientOptions.Password = config.DefaultUser, h.ReadPassword(config.DefaultUser)
	}
	h.client = redis.NewClusterClient(clientOptions)
	t.Cleanup(func() { _ = h.client.Close() })
	return h
}

func (h *harness) check(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

// getTag returns the hash tag number index among those of shard.
func (h *harness) getTag(shard, index int) string {
	for number := 0; ; number++ {
		if tag := fmt.Sprintf("{%d}", number); h.slots.GetKeyOwner(tag) == shard {
			if index--; index < 0 {
				return tag
			}
		}
	}
}

// send returns the reply as text, and an error reply with a leading "-".
func (h *harness) send(request string) string {
	var arguments []any
	for word := range strings.FieldsSeq(request) {
		arguments = append(arguments, word)
	}
	command := redis.NewCmd(h.ctx, arguments...)
	command.SetFirstKeyPos(1)
	if _ = h.client.Process(h.ctx, command); command.Err() != nil {
		h.client.ReloadState(h.ctx)
		return "-" + command.Err().Error()
	}
	return fmt.Sprint(command.Val())
}

func isUndecided(reply string) bool {
	code, _, _ := strings.Cut(reply, " ")
	switch code {
	case "-NOACCOUNT", "-INSUFFICIENT", "-OVERFLOW", "-WRONGTYPE", "-EXECABORT", "-CONFLICT", "-ERR", "-CROSSSLOT", "-NOPERM":
		return false
	}
	return code == "[pending" || strings.HasPrefix(code, "-")
}

// sendUntilDecided repeats request while it is pending, or has an unknown outcome.
func (h *harness) sendUntilDecided(request string) (reply string) {
	for reply = h.send(request); isUndecided(reply) && wakeup.Sleep(h.ctx, 10*time.Millisecond); {
		reply = h.send(request)
	}
	return reply
}

func (h *harness) expect(request string, expectedPrefixes ...string) string {
	h.Helper()
	reply := h.sendUntilDecided(request)
	for _, prefix := range expectedPrefixes {
		if strings.HasPrefix(reply, prefix) {
			return reply
		}
	}
	h.Fatalf("%s: reply=%q, expected one that starts with any of %q", request, reply, expectedPrefixes)
	return reply
}

// waitForReply repeats request until its reply starts with expectedPrefix.
func (h *harness) waitForReply(request, expectedPrefix string) {
	h.Helper()
	for reply := h.send(request); !strings.HasPrefix(reply, expectedPrefix); reply = h.send(request) {
		if !wakeup.Sleep(h.ctx, 10*time.Millisecond) {
			h.Fatalf("%s: reply=%q, expected %q", request, reply, expectedPrefix)
		}
	}
}

// waitForChannels returns the state of shard's channels once isExpected accepts it.
func (h *harness) waitForChannels(shard int, isExpected func(channel.State) bool) (state channel.State) {
	h.Helper()
	for {
		primary, err := h.client.MasterForKey(h.ctx, h.getTag(shard, 0))
		var encoded string
		if err == nil {
			encoded, err = primary.Do(h.ctx, "CASCADE.CHANNELS").Text()
		}
		if state = (channel.State{}); err == nil && json.Unmarshal([]byte(encoded), &state) == nil && isExpected(state) {
			return state
		}
		if h.client.ReloadState(h.ctx); !wakeup.Sleep(h.ctx, 20*time.Millisecond) {
			h.Fatalf("shard=%d has channels=%+v and error=%v", shard, state, err)
		}
	}
}

func isSettled(state channel.State) bool {
	for _, head := range state.Outbound {
		if head.Sent != head.Settled || head.Stop != "" {
			return false
		}
	}
	return len(state.Outbound) > 0 && state.Held == channel.Held{}
}

// run runs `cascade COMMAND_LINE --dir DIRECTORY`, which must succeed.
func (h *harness) run(commandLine string) string {
	h.Helper()
	output, err := h.tryRun(commandLine)
	if err != nil {
		h.Fatalf("cascade %s: %v\n%s", commandLine, err, output)
	}
	return output
}

// tryRun is run for a command that may fail.
func (h *harness) tryRun(commandLine string) (string, error) {
	output, err := exec.CommandContext(h.ctx, devtest.BuildBinary(h), append(strings.Fields(commandLine), "--dir", h.Directory)...).CombinedOutput()
	return string(output), err
}

// listVoters returns the voters of shard.
func (h *harness) listVoters(shard int) (ids []string) {
	for index := range 5 {
		ids = append(ids, fmt.Sprintf("s%d-voter%d", shard, index+1))
	}
	return ids
}

func (h *harness) getPrimary(shard int) string {
	h.Helper()
	primary, err := h.WaitForPrimary(h.ctx, shard)
	h.check(err)
	return primary.ID
}
