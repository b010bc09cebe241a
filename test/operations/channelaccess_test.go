package operations

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/config"
)

// callPrimary posts body to the primary of shard with the certificate of identity, until it succeeds or is refused.
func (l *twoShardLedger) callPrimary(identity string, shard int, path string, body any) (response string, err error) {
	caller, err := network.New(network.Options{TLSDirectory: l.Config.Security.TLSDirectory, Identity: identity, ClusterID: l.Config.ID})
	l.check(err)
	for {
		status, err := l.WaitForShard(l.ctx, shard, func(status adminapi.ShardStatus) bool { return status.Writable })
		l.check(err)
		primary, _ := status.FindNode(status.Primary)
		encoded, err := jsonhttp.Call[json.RawMessage](l.ctx, caller.HTTPClient(), http.MethodPost, caller.URL(primary.AdminAddress)+path, body)
		if err == nil || jsonhttp.IsRefusal(err) {
			return string(encoded), err
		}
	}
}

func TestControllerNeitherReadsNorInventsPayments(t *testing.T) {
	t.Parallel()
	l := startTwoShardLedger(t, config.PaymentIDsAny)
	l.pay(buildPayments(2)...)
	l.run("reconcile", "each debit is accounted for")
	id := channel.ID{Source: 0, Destination: 1}
	for shard := range 2 {
		entries := reconcile.Range{ID: id, IsInbound: shard == id.Destination, Last: 2}
		for _, identity := range []string{"c1", l.listNodes(1-shard, "east")[0], network.BackupIdentity} {
			if response, err := l.callPrimary(identity, shard, nodeapi.JournalPath, entries); err == nil {
				t.Errorf("identity=%s has read the journal of shard=%d: %s", identity, shard, response)
			}
		}
		if response, err := l.callPrimary("c1", shard, nodeapi.HalfPaymentsPath, reconcile.Loss{Half: reconcile.HalfDebit, Range: entries}); err == nil {
			t.Errorf("a controller has listed whole payments of shard=%d: %s", shard, response)
		}
		if response, err := l.callPrimary(l.listNodes(1-shard, "home")[0], shard, nodeapi.JournalPath, entries); err != nil || !strings.Contains(response, `"entries"`) {
			t.Errorf("the other shard's voter got response=%s and error=%v from shard=%d", response, err, shard)
		}
	}

	entry := channel.Entry{Kind: channel.KindCredit, Amount: 100, Key: []byte("{x}forged"), From: []byte("{x}"), To: []byte(shardTags[0])}
	for _, source := range []int{1, 2} {
		forged := map[string]any{"source": source, "destination": 0, "lost": "credit", "after": 2, "last": 3, "batch": channel.Batch{Entries: entry.Append(nil)}}
		if response, err := l.callPrimary("c1", 0, nodeapi.RepairPath, forged); err == nil {
			t.Errorf("a repair of an entry that source=%d has never sent got response=%s", source, response)
		}
	}
	for _, destination := range []int{-1, 0, 1 << 62} {
		invalid := nodeapi.RepairRequest{Half: reconcile.HalfDebit, Range: reconcile.Range{ID: channel.ID{Destination: destination}, IsInbound: true, Last: 1}}
		if response, err := l.callPrimary("c1", 0, nodeapi.RepairPath, invalid); err == nil || !strings.Contains(err.Error(), "two different shards") {
			t.Errorf("a repair for destination=%d got response=%s and error=%v", destination, response, err)
		}
	}
	// A range that nobody has lost changes nothing.
	_, err := l.callPrimary("c1", 1, nodeapi.RepairPath, nodeapi.RepairRequest{Half: reconcile.HalfCredit, Range: reconcile.Range{ID: id, Last: 2}})
	l.check(err)
	l.expectBalances()
}

func TestViewerGetsNoKeyOfOverdrawnAccount(t *testing.T) {
	t.Parallel()
	l := startTwoShardLedger(t, config.PaymentIDsAny)
	l.pay(buildPayments(1)...)
	l.stopReplication(0)
	l.pay(newPayment("{ann}", "{ann}empty", 7))
	l.pay(newPayment("{ann}empty", "{bob}", 7))
	l.forceFailover(0)
	l.run("reconcile --repair --id repair", `negative balance: account="{ann}empty" balance=-7`)
	l.run("reconcile --repair", `negative balance: account="{ann}empty" balance=-7`)
	for account, expected := range map[string]bool{"admin": true, "viewer": false} {
		output, err := l.try("operations wait repair --json --operator " + account)
		if err != nil || !strings.Contains(output, `"repaired": true`) || strings.Contains(output, "{ann}") != expected {
			t.Errorf("account=%s got output=%s and error=%v, expected has_key=%t", account, output, err, expected)
		}
	}
	paths, err := filepath.Glob(filepath.Join(l.Directory, "logs", "*.log"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("paths=%q error=%v, expected the logs", paths, err)
	}
	for _, path := range paths {
		if contents, err := os.ReadFile(path); err != nil || strings.Contains(string(contents), "{ann}") {
			t.Errorf("path=%s has an account's key, or error=%v", path, err)
		}
	}
}
