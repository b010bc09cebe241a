package channels

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/resp"
)

func TestDeferredReplyDelaysNoLaterRequest(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{ShardCount: 2, HasNoDelay: true})
	h.check(h.ExecuteUntilDone(h.ctx, adminapi.Request{Kind: adminapi.KindPause, Shard: new(0)}))
	payer, payee := h.getTag(0, 0), h.getTag(1, 0)
	h.expect("SETNX "+payer+" 100", "1", "0")
	h.expect("SETNX "+payee+" 0", "1", "0")
	h.expect(fmt.Sprintf("TRANSFER %s1 %[1]s %s 1", payer, payee), "[ok", "[duplicate")
	primary, err := h.WaitForPrimary(h.ctx, 0)
	h.check(err)
	socket, err := net.Dial("tcp", primary.Client.Address)
	h.check(err)
	defer socket.Close()

	h.check(h.Kill(h.listVoters(1)...))
	_, err = fmt.Fprintf(socket, "CLIENT CAPA deferred\r\nTRANSFER %s2 %[1]s %s 2\r\nGET %[1]s\r\n", payer, payee)
	h.check(err)
	reader := resp.NewReader(socket)
	const pending = ":1\r\n*2\r\n$7\r\npending\r\n"
	for _, expected := range []string{"+OK", string(resp.StageProvisional) + pending, "$2\r\n97\r\n", string(resp.StageFinal) + pending} {
		if reply, err := reader.ReadReply(nil); err != nil || !strings.HasPrefix(string(reply), expected) {
			t.Fatalf("reply=%q error=%v, expected one that starts with %q", reply, err, expected)
		}
	}
}

func TestToolsPayBetweenShards(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{ShardCount: 2, HasNoDelay: true, Topology: filepath.Join("..", "..", "bench", "topologies", "three-voters.yaml")})
	gateway := devtest.StartGateway(t, h.ListClientAddresses())
	payer, payee := h.getTag(0, 0), h.getTag(1, 0)
	for _, step := range []struct{ commandLine, expected string }{
		{"write SETNX " + payer + " 100", "ok token=0:"},
		{"write SETNX " + payee + " 0", "ok token=1:"},
		{fmt.Sprintf("write TRANSFER %s1 %[1]s %s 1", payer, payee), "token=0:"},
		{fmt.Sprintf("write TRANSFER %s1 %[1]s %s 1", payer, payee), "duplicate token=0:"},
		{"bench --cross-shard-percent 80 --accounts 1000 --rate 200 --warmup 0s --duration 1s --library go-redis --gateway " + gateway, "2000 keys and 6 replicas verified"},
		{"check --duration 2s --rate 100 --record " + filepath.Join(t.TempDir(), "record") + " --gateway " + gateway, "attempts of payments between shards"},
		{"reconcile", "each debit is accounted for"},
	} {
		if output := h.run(step.commandLine); !strings.Contains(output, step.expected) {
			t.Errorf("cascade %s did not print %q:\n%s", step.commandLine, step.expected, output)
		}
	}
}
