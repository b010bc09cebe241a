//go:build compat

package compat

import (
	"fmt"
	"strings"
	"testing"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/shard"
)

// crossShardClient is one library on one route. Its payer is on shard 0, and its payee on shard 1.
type crossShardClient struct {
	name string
	send sendFunc
}

// connectCrossShardClients connects each library directly and through a gateway.
func connectCrossShardClients(t *testing.T, cluster *devcluster.Cluster) (clients []crossShardClient) {
	for route, addresses := range map[string][]string{"direct": listSeeds(cluster), "gateway": {devtest.StartGateway(t, listSeeds(cluster))}} {
		for _, l := range allClients {
			clients = append(clients, crossShardClient{l.name + "-" + route, l.connect(t, settingsPrimary, addresses)})
		}
	}
	return clients
}

func (c crossShardClient) expandKeys(text string) string {
	return strings.NewReplacer("{ann}", "{ann}"+c.name, "{bob}", "{bob}"+c.name).Replace(text)
}

// sendUntilFinal repeats a request until it is neither pending nor without an outcome. It returns the words of the reply or error.
func (c crossShardClient) sendUntilFinal(t *testing.T, mode batching, requests string) (words []string) {
	t.Helper()
	waitUntil(t, requests+" is final", func() bool {
		reply, err := c.send(mode, strings.Split(c.expandKeys(requests), ";")...)
		if err != nil {
			reply = err.Error()
		}
		words = strings.Fields(reply)
		return err == nil && !strings.Contains(reply, "pending") || strings.Contains(reply, "the decline is final")
	})
	return words
}

func (c crossShardClient) expectBalances(t *testing.T, expected string) {
	t.Helper()
	if actual := c.sendUntilFinal(t, batchingNone, "GET {ann}")[0] + " " + c.sendUntilFinal(t, batchingNone, "GET {bob}")[0]; actual != expected {
		t.Errorf("balances=%q, expected %q", actual, expected)
	}
}

func TestLibrariesPayBetweenShards(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{ShardCount: 2, HasNoDelay: true})
	clients := connectCrossShardClients(t, cluster)
	runWithEach := func(phase string, test func(t *testing.T, c crossShardClient)) {
		for _, c := range clients {
			t.Run(phase+"/"+c.name, func(t *testing.T) { test(t, c) })
		}
	}
	runWithEach("healthy", func(t *testing.T, c crossShardClient) {
		c.sendUntilFinal(t, batchingNone, "SETNX {ann} 100")
		c.sendUntilFinal(t, batchingNone, "SETNX {bob} 0")
		const payment = "FCALL transfer 2 {ann}:p1 {ann} {bob} 30"
		paid, repeated := c.sendUntilFinal(t, batchingNone, payment), c.sendUntilFinal(t, batchingNone, payment)
		if len(paid) != 3 || !strings.HasPrefix(paid[1], "0:") || !strings.HasPrefix(paid[2], "1:") || len(repeated) != 3 || repeated[0] != "duplicate" || repeated[1] != paid[1] {
			t.Fatalf("reply=%q and then %q, expected a token of each shard, and then duplicate", paid, repeated)
		}
		if balance := c.sendUntilFinal(t, batchingNone, fmt.Sprintf("FCALL_RO readafter 1 {bob} %s GET {bob}", paid[2])); balance[0] != "30" {
			t.Errorf("balance=%q after the credit token, expected 30", balance)
		}
		refund := c.sendUntilFinal(t, batchingNone, "FCALL transfer 2 {ann}:p2 {ann} {bob}:absent 5")
		expectSubstring(t, "a payment to an absent account", strings.Join(refund, " "), "to_key does not exist")
		pipelined := c.sendUntilFinal(t, batchingPipeline, "FCALL transfer 2 {ann}:p3 {ann} {bob} 1;FCALL transfer 2 {ann}:p4 {ann} {bob} 2")
		if len(pipelined) != 6 {
			t.Errorf("a pipeline of two payments has replies=%q", pipelined)
		}
		c.sendUntilFinal(t, batchingNone, formatAtomic("{ann}", "XX {ann}", "TRANSFER {ann}:p5 {ann} {bob} 3", "TRANSFER {ann}:p6 {ann} {bob} 4"))
		c.expectBalances(t, "60 40")
	})

	var payeeVoters []string
	for _, node := range cluster.Config.Nodes {
		if node.Shard == 1 && node.Role == shard.RoleVoter {
			payeeVoters = append(payeeVoters, node.ID)
		}
	}
	const latePayment = "FCALL transfer 2 {ann}:p7 {ann} {bob} 10"
	requireNoError(t, cluster.Kill(payeeVoters...))
	runWithEach("outage", func(t *testing.T, c crossShardClient) {
		reply := strings.Fields(sendUntilDecided(t, c.send, c.expandKeys(latePayment)))
		if len(reply) != 2 || reply[0] != "pending" {
			t.Errorf("reply=%q, expected pending and a token", reply)
		}
	})
	requireNoError(t, cluster.StartProcesses(payeeVoters...))
	runWithEach("recovered", func(t *testing.T, c crossShardClient) {
		waitUntil(t, "the payment is finished without a retry", func() bool { return c.sendUntilFinal(t, batchingNone, "HGET {ann}:p7 status")[0] == "ok" })
		if reply := c.sendUntilFinal(t, batchingNone, latePayment); len(reply) != 3 || reply[0] != "duplicate" {
			t.Errorf("reply=%q, expected duplicate and two tokens", reply)
		}
	})
	// A direct library may need a minute to notice the payee's new primary.
	other := connectGoRedis(t, settingsPrimary, listSeeds(cluster))
	runWithEach("balances", func(t *testing.T, c crossShardClient) { crossShardClient{c.name, other}.expectBalances(t, "50 50") })
}
