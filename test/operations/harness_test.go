package operations

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/etcdmember/storetest"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

const (
	testTimeout    = 3 * time.Minute
	initialBalance = 1_000_000_000
	// paymentInterval paces each payer, to leave a small machine's CPU to the cluster.
	paymentInterval = 5 * time.Millisecond
)

// harness is a dev cluster and the commands of an operator.
type harness struct {
	testing.TB
	*devcluster.Cluster
	ctx context.Context
}

func startHarness(t testing.TB, options devcluster.Options) *harness {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return &harness{TB: t, Cluster: devtest.Start(t, options), ctx: ctx}
}

func (h *harness) check(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

// try runs `cascade COMMAND_LINE --dir DIRECTORY`. An error holds its standard error.
func (h *harness) try(commandLine string) (string, error) {
	var errorOutput bytes.Buffer
	command := exec.CommandContext(h.ctx, devtest.BuildBinary(h), append(strings.Fields(commandLine), "--dir", h.Directory)...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("cascade %s: %w\n%s%s", commandLine, err, output, errorOutput.String())
	}
	return string(output), err
}

// run runs a command that must succeed and print each of the expected texts.
func (h *harness) run(commandLine string, expectedTexts ...string) string {
	h.Helper()
	output, err := h.try(commandLine)
	h.check(err)
	h.Logf("$ cascade %s\n%s", commandLine, output)
	for _, expected := range expectedTexts {
		if !strings.Contains(output, expected) {
			h.Errorf("cascade %s did not print %q", commandLine, expected)
		}
	}
	return output
}

func (h *harness) expectRefusal(commandLine, expectedReason string) {
	h.Helper()
	if _, err := h.try(commandLine); err == nil || !strings.Contains(err.Error(), expectedReason) {
		h.Errorf("cascade %s returned %v; expected a failure with %q", commandLine, err, expectedReason)
	}
}

func (h *harness) runJSON(commandLine string, target any) {
	h.Helper()
	output, err := h.try(commandLine + " --json")
	h.check(err)
	h.check(json.Unmarshal([]byte(output), target))
}

func (h *harness) getShard(shard int) adminapi.ShardStatus {
	h.Helper()
	status, err := h.Admin.GetShardStatus(h.ctx, shard)
	h.check(err)
	return status
}

func (h *harness) getNode(shard int, id string) adminapi.NodeStatus {
	h.Helper()
	node, _ := h.getShard(shard).FindNode(id)
	return node
}

func (h *harness) waitForShard(shard int, isExpected func(adminapi.ShardStatus) bool) adminapi.ShardStatus {
	h.Helper()
	status, err := h.WaitForShard(h.ctx, shard, isExpected)
	h.check(err)
	return status
}

// pauseFailover keeps a stall of the host from changing a primary that the next commands name.
func (h *harness) pauseFailover(shardID string) (resume func()) {
	h.Helper()
	h.run("pause " + shardID)
	return func() { h.run("resume " + shardID) }
}

// setPrimary switches over to nodeID, and lets no failover supersede that operation.
func (h *harness) setPrimary(shardID, nodeID string) {
	h.Helper()
	defer h.pauseFailover(shardID)()
	h.run("switchover " + shardID + " --to " + nodeID)
}

// destroy kills processes and deletes their data.
func (h *harness) destroy(ids ...string) {
	h.Helper()
	h.check(h.Kill(ids...))
	for _, id := range ids {
		process, err := h.GetProcess(id)
		h.check(err)
		h.check(os.RemoveAll(process.DataDirectory))
	}
}

func (h *harness) connect() *client.Client {
	h.Helper()
	options := client.Options{Addresses: h.ListClientAddresses(), TLS: h.NewClientTLS()}
	if users := h.Config.Security.Users; len(users) > 0 {
		options.Username, options.Password = users[0].Name, h.ReadPassword(users[0].Name)
	}
	connected, err := client.Connect(h.ctx, options)
	h.check(err)
	h.Cleanup(connected.Close)
	return connected
}

// payer sends payments of 1 between two accounts of one hash tag.
type payer struct {
	tag string
	// paidCount counts the acknowledged payments.
	paidCount   int
	longestWait time.Duration
	err         error
}

func (p *payer) formatKey(name any) string { return fmt.Sprintf("{%s}%v", p.tag, name) }

func (p *payer) pay(ctx context.Context, connected *client.Client) {
	start := time.Now()
	_, err := connected.Transfer(ctx, client.Payment{Key: p.formatKey(p.paidCount), From: p.formatKey("from"), To: p.formatKey("to"), Amount: 1})
	if p.err = err; err != nil {
		return
	}
	p.paidCount, p.longestWait = p.paidCount+1, max(p.longestWait, time.Since(start))
}

// startPayments sends payments to every shard. The function that it returns
// stops them, fails the test if any failed or is missing, and returns the
// longest time that one took.
func (h *harness) startPayments() (finish func() time.Duration) {
	h.Helper()
	const payersPerShard = 2
	connected, stop := h.connect(), make(chan struct{})
	var payers []*payer
	var group sync.WaitGroup
	for index := 0; len(payers) < payersPerShard*h.Config.ShardCount; index++ {
		p := &payer{tag: fmt.Sprint(time.Now().UnixNano(), index)}
		if connected.ShardIndex(p.formatKey("")) != len(payers)/payersPerShard {
			continue
		}
		reply, _ := connected.Write(h.ctx, "MSET", p.formatKey("from"), fmt.Sprint(initialBalance), p.formatKey("to"), "0")
		h.check(reply.Error())
		payers = append(payers, p)
		group.Go(func() {
			for p.pay(h.ctx, connected); p.err == nil; p.pay(h.ctx, connected) {
				select {
				case <-stop:
					return
				case <-time.After(paymentInterval):
				}
			}
		})
	}
	return func() (longestWait time.Duration) {
		h.Helper()
		close(stop)
		group.Wait()
		for _, p := range payers {
			balance, err := connected.Read(h.ctx, "GET", p.formatKey("to")).AsInt64()
			if p.err != nil || err != nil || balance != int64(p.paidCount) {
				h.Errorf("payer has error=%v after paid_count=%d, and balance=%d, %v", p.err, p.paidCount, balance, err)
			}
			longestWait = max(longestWait, p.longestWait)
		}
		h.Logf("the slowest payment took %v", longestWait.Round(time.Millisecond))
		return longestWait
	}
}

// waitForController returns a client of controller's etcd member, once that serves with a quorum.
func (h *harness) waitForController(controller config.Controller) *metadata.Store {
	h.Helper()
	access, err := network.New(network.Options{TLSDirectory: h.Config.Security.TLSDirectory, Identity: controller.ID})
	h.check(err)
	store, err := metadata.Connect(h.Context(), metadata.Options{Endpoints: []string{controller.StoreClient.Address}, ClusterID: h.Config.ID, TLS: access.NewClientTLS()})
	h.check(err)
	h.Cleanup(func() { store.Close() })
	storetest.WaitForQuorum(h, store)
	return store
}

var controllerIDs = []string{"c1", "c2", "c3"}

func (h *harness) startControllers() {
	h.Helper()
	h.check(h.StartProcesses(controllerIDs...))
	for _, controller := range h.Config.Controllers {
		h.waitForController(controller)
	}
}

// waitForNode asks the node itself, which the store may not list.
func (h *harness) waitForNode(id, description string, isExpected func(nodeapi.NodeStatus) bool) {
	h.Helper()
	node, err := h.Config.FindNode(id)
	h.check(err)
	ctx, cancel := context.WithTimeout(h.ctx, time.Minute)
	defer cancel()
	for nodes := nodeapi.NewClient(h.Network.HTTPClient(), h.Network.URL); ; {
		status, err := nodes.GetStatus(ctx, node.Admin.Address)
		if err == nil && isExpected(status) {
			return
		}
		if !wakeup.Sleep(ctx, 50*time.Millisecond) {
			h.Fatalf("node=%s has state=%s, detail=%q and error=%v; expected that it %s", id, status.State, status.Detail, err, description)
		}
	}
}

// waitForLayout returns once each of ids has read the store's present layout.
func (h *harness) waitForLayout(ids ...string) {
	h.Helper()
	stored, err := h.waitForController(h.Config.Controllers[0]).ReadShard(h.ctx, 0)
	h.check(err)
	for _, id := range ids {
		h.waitForNode(id, "has the layout", func(status nodeapi.NodeStatus) bool {
			return status.LayoutStoreID == stored.Record.StoreID && status.LayoutRevision >= stored.Layout.Revision
		})
	}
}
