//go:build compat

package compat

import (
	"errors"
	"io"
	"net"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/shard"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// listSeeds returns the voters' addresses, as an application in their region would have them.
func listSeeds(cluster *devcluster.Cluster) []string {
	var addresses []string
	for _, node := range cluster.Config.Nodes {
		if node.Role == shard.RoleVoter {
			addresses = append(addresses, node.Client.Address)
		}
	}
	return addresses
}

// newPrimaryConnector opens each connection to the node that is then the primary of shard 0.
func newPrimaryConnector(cluster *devcluster.Cluster) connectFunc {
	return func(t *testing.T, version resp.Version) executeFunc {
		primary, err := cluster.WaitForPrimary(t.Context(), 0)
		requireNoError(t, err)
		return newSocketConnector("tcp", primary.Client.Address)(t, version)
	}
}

// TestClusterMatchesValkey adds the overlay, the storage engine and the gateway to the comparison.
func TestClusterMatchesValkey(t *testing.T) {
	cluster, connectToValkey := devtest.Start(t, devcluster.Options{HasNoDelay: true, Role: config.RoleReadWrite}), startValkey(t)
	for name, connect := range map[string]connectFunc{
		"primary": newPrimaryConnector(cluster),
		"gateway": newSocketConnector("tcp", devtest.StartGateway(t, listSeeds(cluster))),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+2; seed++ {
				waitUntil(t, "one primary answers every request", func() bool {
					before, err := cluster.Admin.GetShardStatus(t.Context(), 0)
					requireNoError(t, err)
					reply := compareWithValkey(t, seed, connectToValkey, connect)
					if reply != "" {
						waitUntil(t, "a new epoch explains reply="+reply, func() bool {
							after, err := cluster.Admin.GetShardStatus(t.Context(), 0)
							return err == nil && after.Epoch > before.Epoch
						})
					}
					return reply == ""
				})
			}
		})
	}
}

func TestGatewayOnSecureCluster(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{ShardCount: 2, HasNoDelay: true, IsSecure: true})
	address := devtest.StartGateway(t, listSeeds(cluster), "--ca-file", network.NewFiles(cluster.Config.Security.TLSDirectory, "").Authority,
		"--user-password-file", config.GetPasswordPath(cluster.Directory, config.DefaultUser))
	execute := newSocketConnector("tcp", address)(t, resp.Version2)
	issuedAtMs := strconv.FormatInt(time.Now().UnixMilli(), 10)
	// Keys a and b are on different shards. The gateway's own account grants the client nothing.
	for _, step := range []struct{ request, expected string }{
		{"INCR a", "-NOAUTH"}, {"INCR b", "-NOAUTH"},
		{"AUTH " + config.DefaultUser + " wrong", "-WRONGPASS"}, {"GET a", "-NOAUTH"},
		{"AUTH " + config.DefaultUser + " " + cluster.ReadPassword(config.DefaultUser), "+OK"},
		{"INCR a", "-NOPERM"}, {"HINCRBY a f 1", "-NOPERM"},
		{"IDEMPOTENT {a}request " + issuedAtMs + " 1 HINCRBY a f 1", "*2\r\n:1\r\n"}, {"IDEMPOTENT {b}request " + issuedAtMs + " 1 HINCRBY b f 1", "*2\r\n:1\r\n"},
		{"HELLO 3", "%"}, {"GET {a}none", "_"}, {"GET {b}none", "_"},
	} {
		if reply := mustExecute(t, execute, strings.Fields(step.request)...); !strings.HasPrefix(reply, step.expected) {
			t.Errorf("%.8s: reply=%q, expected %s", step.request, reply, step.expected)
		}
	}

	output, err := exec.CommandContext(t.Context(), devtest.BuildBinary(t), "gateway", "--listen", ":0", "--address", listSeeds(cluster)[0]).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "needs --cert-file") {
		t.Errorf("gateway on all interfaces: error=%v output=%q, expected a refusal", err, output)
	}
}

func countReplicaRequests(t *testing.T, cluster *devcluster.Cluster, primary config.Node) (total int) {
	for _, node := range cluster.Config.Nodes {
		if node.ID == primary.ID {
			continue
		}
		response, err := cluster.Network.HTTPClient().Get(cluster.Network.URL(node.Admin.Address) + "/metrics")
		requireNoError(t, err)
		metrics, err := io.ReadAll(response.Body)
		requireNoError(t, errors.Join(err, response.Body.Close()))
		count, err := strconv.Atoi(string(regexp.MustCompile(`(?m)^cascade_requests_total\S* (\d+)`).FindSubmatch(metrics)[1]))
		requireNoError(t, err)
		total += count
	}
	return total
}

func TestLibrariesReadFromReplicas(t *testing.T) {
	const readCount = 200
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true, Role: config.RoleReadWrite})
	for _, l := range libraries {
		t.Run(l.name, func(t *testing.T) {
			primary, err := cluster.WaitForPrimary(t.Context(), 0)
			requireNoError(t, err)
			sendCommands := l.connect(t, settingsDefault, listSeeds(cluster))
			send := func(command ...string) (string, error) { return sendCommands(batchingNone, strings.Join(command, " ")) }
			_, token, _ := strings.Cut(mustExecute(t, send, "FCALL", "withgtid", "1", "key", "SET", "key", l.name), " ")
			previousCount := countReplicaRequests(t, cluster, primary)
			for range readCount {
				if value := mustExecute(t, send, "FCALL_RO", "readafter", "1", "key", token, "GET", "key"); value != l.name {
					t.Fatalf("value=%q, expected %q", value, l.name)
				}
			}
			// node-redis also gives the primary its share.
			if count := countReplicaRequests(t, cluster, primary) - previousCount; count < readCount/2 {
				t.Errorf("replicas received request_count=%d for read_count=%d", count, readCount)
			}
		})
	}
}

func TestCommandLineTools(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{ShardCount: 3, HasNoDelay: true, Role: config.RoleReadWrite})
	// valkey-benchmark exits when a primary changes, which a stall of the host could cause.
	for index := range cluster.Config.ShardCount {
		_, err := cluster.Admin.Execute(t.Context(), adminapi.Request{Kind: adminapi.KindPause, Shard: &index}, nil)
		requireNoError(t, err)
	}
	host, port, err := net.SplitHostPort(listSeeds(cluster)[1])
	requireNoError(t, err)
	for _, testCase := range []struct{ command, expected string }{
		{"valkey-cli -c MSET {a}from 100 {a}to 0", `^OK`},
		{"valkey-cli -c TRANSFER {a}p {a}from {a}to 30", `^ok\n2:\d+:\d+`},
		{"valkey-cli -c -3 HGET {a}p amount", `^30`},
		{"valkey-cli --scan --pattern none*", `^$`},
		{"valkey-benchmark --cluster -n 600 -c 6 -r 100 --csv -t set,get,incr,hset,zadd,zpopmin,mset", `(?s)"SET".*"GET".*"INCR".*"HSET".*"ZADD".*"ZPOPMIN".*"MSET`},
		{"valkey-benchmark --cluster -n 600 -c 6 -P 4 --csv WITHGTID {tag} INCR {tag}counter", `"WITHGTID`},
	} {
		words := strings.Fields(testCase.command)
		output, err := exec.CommandContext(t.Context(), words[0], append([]string{"-h", host, "-p", port}, words[1:]...)...).CombinedOutput()
		if err != nil || !regexp.MustCompile(testCase.expected).Match(output) {
			t.Errorf("%s: error=%v, expected output to match %s:\n%s", testCase.command, err, testCase.expected, output)
		}
	}
}
