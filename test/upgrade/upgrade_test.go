// Package upgrade checks that this version serves the data directories of
// earlier ones. A change of any disk format adds a fixture to testdata, and
// leaves the earlier fixtures as they are.
package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

var newFixture = flag.String("new-fixture", "", "name of a fixture to create in testdata")

const (
	clusterID    = "upgrade-fixture"
	nodeID       = "s0-voter1"
	paymentCount = 40
	testTimeout  = 3 * time.Minute
)

func TestServesEarlierDataDirectories(t *testing.T) {
	fixtures, err := filepath.Glob("testdata/*")
	if err != nil || len(fixtures) == 0 {
		t.Fatalf("found fixtures=%v with error %v", fixtures, err)
	}
	for _, fixture := range fixtures {
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			directory := t.TempDir()
			for index := range 5 {
				requireNoError(t, os.CopyFS(filepath.Join(directory, "data", "s0-voter"+strconv.Itoa(index+1)), os.DirFS(fixture)))
			}
			// Their owner would dial the original cluster's ports. The tests of package node read these files.
			for _, name := range []string{"view.json.gz", "routes.json.gz"} {
				requireNoError(t, os.RemoveAll(filepath.Join(directory, "data", nodeID, name)))
			}
			cluster := devtest.Start(t, devcluster.Options{Directory: directory, HasNoDelay: true, SkipWait: true, Configure: setClusterID})
			// The store is new, and copies of a directory cannot vouch for the originals (D2).
			recovery := adminapi.Request{Kind: adminapi.KindRecoverStore, AcceptDataLoss: true}
			for _, node := range cluster.Config.Nodes {
				recovery.ConfirmStopped = append(recovery.ConfirmStopped, node.ID) // The cluster that wrote the fixture has ended.
			}
			requireNoError(t, cluster.ExecuteUntilDone(ctx, recovery))
			requireNoError(t, cluster.WaitUntilHealthy(ctx))

			connected := connect(ctx, t, cluster)
			for index := range paymentCount {
				if receipt, err := connected.Transfer(ctx, buildPayment(index)); err != nil || !receipt.Duplicate {
					t.Fatalf("repeating payment index=%d gave %+v with error %v, expected a duplicate", index, receipt, err)
				}
			}
			if _, err := connected.Transfer(ctx, declinedPayment); !errors.Is(err, client.ErrInsufficientFunds) {
				t.Errorf("repeating the declined payment gave error %v", err)
			}
			if filepath.Base(fixture) != "version1" {
				if _, err := connected.Transfer(ctx, deletedPayment); !errors.Is(err, client.ErrExpired) {
					t.Errorf("repeating the deleted payment gave error %v", err)
				}
			}
			for _, read := range []struct{ command, expected []string }{
				{[]string{"MGET", "{a}alice", "{a}bob"}, []string{"960", "40"}},
				{[]string{"HMGET", "{a}payment-7", "amount", "memo"}, []string{"1", "memo-7"}},
				{[]string{"HKEYS", "{a}profile"}, nil},
				{[]string{"HMGET", "{a}account", "name", "tier"}, []string{"Alice", "gold"}},
				{[]string{"ZRANGE", "{a}statement", "0", "-1"}, []string{"first", "second"}},
			} {
				if actual, err := connected.Read(ctx, read.command...).AsStrSlice(); err != nil || !slices.Equal(actual, read.expected) {
					t.Errorf("%v = %v with error %v, expected %v", read.command, actual, err, read.expected)
				}
			}
			_, err := cluster.Admin.Execute(ctx, adminapi.Request{Kind: adminapi.KindVerify}, nil)
			requireNoError(t, err)
		})
	}
}

// TestCreateFixture leaves half of the data in storage and half only in the log.
func TestCreateFixture(t *testing.T) {
	if *newFixture == "" {
		t.Skip("-new-fixture is not set")
	}
	ctx := t.Context()
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true, Role: config.RoleReadWrite, Configure: setClusterID})
	connected := connect(ctx, t, cluster)
	write := func(command ...string) client.Token {
		reply, token := connected.Write(ctx, command...)
		requireNoError(t, reply.Error())
		return token
	}
	write("MSET", "{a}alice", "1000", "{a}bob", "0")
	write("MSET", "{a}carol", "10", "{a}dave", "0")
	_, err := connected.Transfer(ctx, deletedPayment)
	requireNoError(t, err)
	write("DEL", deletedPayment.Key)
	write("HSET", "{a}account", "name", "Alice")
	write("HSET", "{a}profile", "city", "Oslo")
	write("ZADD", "{a}statement", "1", "first")
	for index := range paymentCount {
		if index == paymentCount/2 {
			if _, err := connected.Transfer(ctx, declinedPayment); !errors.Is(err, client.ErrInsufficientFunds) {
				t.Fatalf("the payment to decline gave error %v", err)
			}
			requireNoError(t, cluster.Stop(nodeID))
			requireNoError(t, cluster.StartProcesses(nodeID))
		}
		_, err := connected.Transfer(ctx, buildPayment(index))
		requireNoError(t, err)
	}
	write("HSET", "{a}account", "tier", "gold")
	write("DEL", "{a}profile")
	token := write("ZADD", "{a}statement", "2", "second")

	node, err := cluster.Config.FindNode(nodeID)
	requireNoError(t, err)
	requireNoError(t, cluster.WaitUntilHealthy(ctx))
	requireNoError(t, connected.ReadAfterOn(ctx, node.Client.Address, token, "GET", "{a}bob").Error())
	requireNoError(t, cluster.Kill(nodeID))
	requireNoError(t, os.CopyFS(filepath.Join("testdata", *newFixture), os.DirFS(node.DataDirectory)))
	saveStoreFixture(t, cluster)
}

// saveStoreFixture writes the keys that nodes use to the testdata of package metadata.
func saveStoreFixture(t *testing.T, cluster *devcluster.Cluster) {
	store, err := clientv3.New(clientv3.Config{Endpoints: cluster.Config.ListStoreAddresses()})
	requireNoError(t, err)
	defer store.Close()
	response, err := store.Get(t.Context(), "/cascade/", clientv3.WithPrefix())
	requireNoError(t, err)
	values := map[string][]byte{}
	for _, entry := range response.Kvs {
		if key := string(entry.Key); !strings.Contains(key, "/control/") {
			values[key] = entry.Value
		}
	}
	encoded, err := json.MarshalIndent(values, "", "\t")
	requireNoError(t, err)
	requireNoError(t, os.WriteFile("../../internal/control/metadata/testdata/"+*newFixture+".json", encoded, 0o600))
}

var deletedPayment = client.Payment{Key: "{a}deleted", From: "{a}carol", To: "{a}dave", Amount: 1}

// declinedPayment would succeed by now, if its decline were not stored.
var declinedPayment = client.Payment{Key: "{a}declined", From: "{a}bob", To: "{a}alice", Amount: 30}

func buildPayment(index int) client.Payment {
	suffix := strconv.Itoa(index)
	return client.Payment{Key: "{a}payment-" + suffix, From: "{a}alice", To: "{a}bob", Amount: 1, Memo: "memo-" + suffix}
}

func setClusterID(cluster *config.Cluster) { cluster.ID = clusterID }

func connect(ctx context.Context, t *testing.T, cluster *devcluster.Cluster) *client.Client {
	t.Helper()
	connected, err := client.Connect(ctx, client.Options{Addresses: cluster.ListClientAddresses()})
	requireNoError(t, err)
	t.Cleanup(connected.Close)
	return connected
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
