package operations

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/tree"
	"example.com/cascade/internal/tools/provision"
)

// useCertificate returns access to the cluster with the certificate of identity.
func (h *harness) useCertificate(identity string) *network.Network {
	h.Helper()
	access, err := network.New(network.Options{TLSDirectory: h.Config.Security.TLSDirectory, Identity: identity})
	h.check(err)
	h.Cleanup(access.HTTPClient().CloseIdleConnections)
	return access
}

// requestAs returns the response's status code, or 0 if the handshake fails.
func (h *harness) requestAs(identity, method, url string) int {
	h.Helper()
	request, err := http.NewRequestWithContext(h.ctx, method, "https://"+url, nil)
	h.check(err)
	response, err := h.useCertificate(identity).HTTPClient().Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func (h *harness) dialStoreAs(identity string) *grpc.ClientConn {
	h.Helper()
	connection, err := metadata.DialMember(h.Config.Controllers[0].StoreClient.Address, metadata.Options{TLS: h.useCertificate(identity).NewClientTLS()})
	h.check(err)
	h.Cleanup(func() { connection.Close() })
	return connection
}

// isAllowedInStore submits operation in the branch of a transaction that does not run.
func (h *harness) isAllowedInStore(identity string, operation clientv3.Op) bool {
	h.Helper()
	_, err := clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(h.dialStoreAs(identity)), nil).Txn(h.ctx).Else(operation).Commit()
	if status.Code(err) != codes.PermissionDenied {
		h.check(err)
	}
	return err == nil
}

// subscribeAs opens a stream from parent in the name of childID, and sends acks. The function
// that it returns discards up to byteCount bytes, and reports whether the stream is still open.
func (h *harness) subscribeAs(identity, childID string, parent config.Node, mode tree.Mode, acks ...any) (receive func(byteCount int64) bool) {
	h.Helper()
	const readTimeout = 10 * time.Second
	child, err := h.Config.FindNode(childID)
	h.check(err)
	connection, err := h.useCertificate(identity).Dial(h.ctx, parent.Peer.Address)
	h.check(err)
	h.Cleanup(func() { connection.Close() })
	hello := map[string]any{
		"Version": 1, "Build": shard.CurrentBuild, "ClusterID": h.Config.ID, "Shard": parent.Shard, "From": childID, "To": parent.ID,
		"Subscription": map[string]any{"Mode": mode, "Epoch": h.getShard(parent.Shard).Epoch, "Child": durability.Member{ID: childID, Zone: child.Zone, Region: child.Region}},
	}
	for _, packet := range append([]any{hello}, acks...) {
		encoded, err := cbor.Marshal(packet)
		h.check(err)
		_, err = connection.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(encoded))), encoded...))
		h.check(err)
	}
	return func(byteCount int64) bool {
		h.check(connection.SetReadDeadline(time.Now().Add(readTimeout)))
		_, err := io.CopyN(io.Discard, connection, byteCount)
		return err == nil || errors.Is(err, os.ErrDeadlineExceeded)
	}
}

func TestCertificatePermitsOnlyItsPresentRole(t *testing.T) {
	h := startHarness(t, devcluster.Options{ShardCount: 2, IsSecure: true})
	finishPayments := h.startPayments()
	voter, err := h.Config.FindNode("s0-voter1")
	h.check(err)
	prefix := "/cascade/v1/" + h.Config.ID + "/"
	h.checkPeerPermissions(voter)
	h.checkHTTPPermissions(voter)
	h.checkStorePermissions(prefix)

	putRecord := clientv3.OpPut(prefix+"shards/0/record", "")
	h.run("set-role s0-voter5 reader")
	if h.isAllowedInStore("s0-voter5", putRecord) {
		t.Error("a demoted voter may still write the shard record")
	}
	h.run("set-role s0-voter5 voter")
	if !h.isAllowedInStore("s0-voter5", putRecord) {
		t.Error("a promoted reader may not write the shard record")
	}

	receive := h.subscribeAs("s0-reader1", "s0-reader1", voter, tree.ModeCommitted)
	if !receive(1) {
		t.Error("a member's stream was refused")
	}
	h.run("remove-node s0-reader1")
	for access, isAllowed := range map[string]bool{
		"keep its stream": receive(1 << 40),
		"open a stream":   h.subscribeAs("s0-reader1", "s0-reader1", voter, tree.ModeCommitted)(1),
		"read the log":    h.requestAs("s0-reader1", http.MethodGet, voter.Admin.Address+"/v1/log") != http.StatusForbidden,
		"read the store":  h.isAllowedInStore("s0-reader1", clientv3.OpGet(prefix+"shards/0/record")),
	} {
		if isAllowed {
			t.Errorf("a removed node may still %s", access)
		}
	}
	finishPayments()
}

func TestAcknowledgementBeyondTheLogClosesTheStream(t *testing.T) {
	h := startHarness(t, devcluster.Options{IsSecure: true})
	h.run("pause 0") // A change of primary would close the stream too.
	finishPayments := h.startPayments()
	primary, err := h.WaitForPrimary(h.ctx, 0)
	h.check(err)
	voterID := slices.DeleteFunc(h.getShard(0).AckSet, func(id string) bool { return id == primary.ID })[0]
	h.check(h.Kill(voterID))
	for _, synced := range []gtid.Sequence{1, 1 << 40} {
		if isOpen := h.subscribeAs(voterID, voterID, primary, tree.ModeTail, tree.Ack{Synced: synced})(100_000); isOpen != (synced == 1) {
			t.Errorf("after an acknowledgement of sequence=%d the stream has is_open=%t", synced, isOpen)
		}
	}
	finishPayments()
}

func (h *harness) checkPeerPermissions(parent config.Node) {
	for _, testCase := range []struct {
		identity, childID string
		mode              tree.Mode
		expected          bool
	}{
		{"s0-reader1", "s0-reader1", tree.ModeCommitted, true},
		{"s0-voter2", "s0-voter2", tree.ModeTail, true},
		{"s0-reader1", "s0-reader1", tree.ModeTail, false},
		{"s0-reader1", "s0-voter2", tree.ModeTail, false},
		{"s0-voter3", "s0-voter2", tree.ModeTail, false},
		{"s1-reader1", "s0-voter2", tree.ModeTail, false},
		{"s1-voter1", "s1-voter1", tree.ModeCommitted, false},
		{"c1", "s0-reader1", tree.ModeCommitted, false},
		{network.AdminIdentity, "s0-voter2", tree.ModeTail, false},
	} {
		if isAnswered := h.subscribeAs(testCase.identity, testCase.childID, parent, testCase.mode)(1); isAnswered != testCase.expected {
			h.Errorf("subscription %+v: is_answered=%t", testCase, isAnswered)
		}
	}
}

func (h *harness) checkHTTPPermissions(voter config.Node) {
	node, controller := voter.Admin.Address, h.Config.Controllers[0]
	for _, testCase := range []struct {
		identity, method, url string
		expected              int
	}{
		{"c1", http.MethodGet, node + "/v1/status", http.StatusOK},
		{"c1", http.MethodPost, node + "/v1/switchover", http.StatusBadRequest},
		{"c1", http.MethodGet, node + "/v1/log", http.StatusForbidden},
		{"s0-voter2", http.MethodPost, node + "/v1/switchover", http.StatusForbidden},
		{"s1-voter1", http.MethodGet, node + "/v1/log", http.StatusForbidden},
		{network.BackupIdentity, http.MethodGet, node + "/v1/log", http.StatusUpgradeRequired},
		{network.BackupIdentity, http.MethodGet, node + "/debug/pprof/heap", http.StatusForbidden},
		{network.AdminIdentity, http.MethodGet, node + "/debug/pprof/heap", http.StatusOK},
		{network.AdminIdentity, http.MethodPost, node + "/v1/adopt-store", http.StatusForbidden},
		{network.AdminIdentity, http.MethodGet, controller.Admin.Address + "/v1/status", http.StatusUnauthorized},
		{"c2", http.MethodGet, controller.StorePeer.Listen + "/members", http.StatusOK},
		{"s0-voter1", http.MethodGet, controller.StorePeer.Listen + "/members", 0},
	} {
		if actual := h.requestAs(testCase.identity, testCase.method, testCase.url); actual != testCase.expected {
			h.Errorf("request %+v: status=%d", testCase, actual)
		}
	}
}

func (h *harness) checkStorePermissions(prefix string) {
	put := func(key string) clientv3.Op { return clientv3.OpPut(prefix+key, "") }
	for index, testCase := range []struct {
		identity  string
		operation clientv3.Op
		expected  bool
	}{
		{"s0-voter1", put("shards/0/record"), true},
		{"s0-voter1", put("shards/0/layout"), false},
		{"s0-voter1", put("shards/1/record"), false},
		{"s0-voter1", put("boot/0/s0-voter2"), false},
		{"s0-voter1", clientv3.OpDelete(prefix + "watermarks/0/"), false},
		{"s0-voter1", clientv3.OpTxn(nil, nil, []clientv3.Op{put("control/leader")}), false},
		{"s0-reader1", clientv3.OpGet(prefix+"shards/0/", clientv3.WithPrefix()), true},
		{"s0-reader1", clientv3.OpGet(prefix+"shards/0/", clientv3.WithFromKey()), false},
		{"s0-reader1", put("shards/0/record"), false},
		{"s0-reader1", put("watermarks/0/"), false},
		{"s0-reader1", put("routes/0/primary"), false},
		{network.AdminIdentity, clientv3.OpGet(prefix + "shards/0/record"), false},
		{"c2", put("shards/1/layout"), true},
	} {
		if actual := h.isAllowedInStore(testCase.identity, testCase.operation); actual != testCase.expected {
			h.Errorf("operation %d of identity=%s on key=%s: is_allowed=%t", index, testCase.identity, testCase.operation.KeyBytes(), actual)
		}
	}
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	stream, err := etcdserverpb.NewMaintenanceClient(h.dialStoreAs("s0-voter1")).Snapshot(ctx, &etcdserverpb.SnapshotRequest{})
	h.check(err)
	if _, err := stream.Recv(); status.Code(err) != codes.PermissionDenied {
		h.Errorf("a voter's request for a snapshot of the store returned %v; expected a refusal", err)
	}
}

func TestCertificateStaysRevokedWhenItsIDIsAddedAgain(t *testing.T) {
	const id, removedID = "s0-reader1", "s0-reader2"
	h := startHarness(t, devcluster.Options{IsSecure: true})
	tlsDirectory, leakedDirectory := h.Config.Security.TLSDirectory, t.TempDir()
	h.check(os.CopyFS(leakedDirectory, os.DirFS(tlsDirectory)))
	h.run("remove-node " + id)
	h.check(h.Stop(id))
	h.check(os.Remove(network.NewFiles(tlsDirectory, id).Certificate))
	_, err := provision.IssueCertificates(h.Config, false)
	h.check(err)
	h.check(h.StartProcesses(id))
	h.run("add-node " + id)
	h.expectRevocation(id, leakedDirectory)

	// The cluster file still lists removedID when the store is lost.
	h.run("remove-node " + removedID)
	memberIDs := []string{"s0-voter1", "s0-voter2", "s0-voter3", "s0-voter4", "s0-voter5", id}
	h.waitForLayout(memberIDs...)
	h.destroy(controllerIDs...)
	h.startControllers()
	h.run("recover-store", "remove "+removedID)
	h.waitForLayout(memberIDs...)
	h.expectRevocation(id, leakedDirectory)
	if h.isAllowedInStore(removedID, clientv3.OpGet("/cascade/v1/"+h.Config.ID+"/shards/0/record")) {
		t.Errorf("the removed node=%s may read the rebuilt store", removedID)
	}
}

// The node keeps running, so its open connections have the certificate from before the renewal.
func TestRenewedNodeFollowsStoreAfterItIsAddedAgain(t *testing.T) {
	const id = "s0-reader1"
	h := startHarness(t, devcluster.Options{IsSecure: true})
	oldDirectory := t.TempDir()
	h.check(os.CopyFS(oldDirectory, os.DirFS(h.Config.Security.TLSDirectory)))
	_, err := provision.IssueCertificates(h.Config, true)
	h.check(err)
	h.run("remove-node " + id)
	h.run("add-node " + id)
	h.run("reparent " + id + " --to s0-reader2")
	h.expectRevocation(id, oldDirectory)
}

// expectRevocation checks that node id has access with its present certificate, and none with that in leakedDirectory.
func (h *harness) expectRevocation(id, leakedDirectory string) {
	h.Helper()
	tlsDirectory := h.Config.Security.TLSDirectory
	voter, err := h.Config.FindNode("s0-voter1")
	h.check(err)
	defer func() { h.Config.Security.TLSDirectory = tlsDirectory }()
	for _, directory := range []string{tlsDirectory, leakedDirectory} {
		h.Config.Security.TLSDirectory = directory
		for access, isAllowed := range map[string]bool{
			"open a stream":  h.subscribeAs(id, id, voter, tree.ModeCommitted)(1),
			"read status":    h.requestAs(id, http.MethodGet, voter.Admin.Address+"/v1/status") == http.StatusOK,
			"read the store": h.isAllowedInStore(id, clientv3.OpGet("/cascade/v1/"+h.Config.ID+"/shards/0/record")),
		} {
			if isAllowed != (directory == tlsDirectory) {
				h.Errorf("the certificate with is_leaked=%t may %s: %t", directory == leakedDirectory, access, isAllowed)
			}
		}
	}
}
