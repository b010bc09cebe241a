//go:build faults

package operations

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
)

// editClusterFile replaces the file that processes read at their start. It restarts none.
func (h *harness) editClusterFile(edit func(*config.Cluster)) {
	h.Helper()
	path := filepath.Join(h.Directory, config.FileName)
	cluster, err := config.Load(path)
	h.check(err)
	edit(cluster)
	h.check(cluster.Create(path + ".new"))
	h.check(os.Rename(path+".new", path))
}

func TestSpareNodesTakeCurrentClusterFileAndAreReaddressed(t *testing.T) {
	t.Parallel()
	const movedID = "home-a-spare1-1"
	h := startHarness(t, devcluster.Options{Topology: filepath.Join("testdata", "one_reader.yaml"), SpareHostCount: 1, Role: config.RoleReadWrite, Configure: func(cluster *config.Cluster) {
		cluster.SpareNodes = slices.DeleteFunc(cluster.SpareNodes, func(spare config.SpareNode) bool { return spare.ID != spare.Host+"-1" })
	}})
	h.waitForFreeSpares(4)
	h.waitForTexts(func() (string, error) { return h.try("rolling-restart --dry-run") }, "would restart node "+movedID)
	h.editClusterFile(func(cluster *config.Cluster) { cluster.Security.AnonymousRole = config.RolePayments })
	h.run("split-shard 0 --slots 8192-16383")
	user := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{h.getNode(1, movedID).Address}})
	defer user.Close()
	if err := user.HSet(h.ctx, highKey, "field", "value").Err(); err == nil || !strings.Contains(err.Error(), "NOPERM") {
		t.Errorf("HSET on the new shard has error=%v, expected NOPERM by the new anonymous_role", err)
	}

	// Another spelling of the same port needs no free one.
	var movedAddress string
	h.editClusterFile(func(cluster *config.Cluster) {
		spare := &cluster.SpareNodes[slices.IndexFunc(cluster.SpareNodes, func(spare config.SpareNode) bool { return spare.ID == movedID })]
		movedAddress = strings.Replace(spare.Client.Address, ":", ":0", 1)
		spare.Client.Address = movedAddress
	})
	h.check(h.Stop(movedID))
	h.check(h.StartProcesses(movedID))
	h.run("readdress", "shard 1: readdress "+movedID)
	if actual := h.getNode(1, movedID).Address; actual != movedAddress {
		t.Errorf("client_address=%s, expected %s", actual, movedAddress)
	}
}

func TestWaitingSpareAndReplacedPrimaryRefuseRequests(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{
		Topology: filepath.Join("testdata", "one_reader.yaml"), IsSecure: true, ShardCount: 2, SpareHostCount: 1,
		Configure: func(cluster *config.Cluster) {
			cluster.Settings.ReplaceAfter = 2 * time.Second
			cluster.SpareNodes = slices.DeleteFunc(cluster.SpareNodes, func(spare config.SpareNode) bool { return spare.ID != spare.Host+"-1" })
		},
	})
	if code := h.requestAs("s1-voter1", http.MethodGet, h.Config.SpareNodes[0].Admin.Address+nodeapi.SparePath); code != http.StatusForbidden {
		t.Errorf("a waiting spare node answers a node's certificate with status=%d, expected %d", code, http.StatusForbidden)
	}
	old, err := h.WaitForPrimary(h.ctx, 0)
	h.check(err)
	h.check(h.Kill(old.ID))
	h.waitForEvent(adminapi.EventNodeReplaced, old.ID)
	h.check(h.StartProcesses(old.ID))
	user := redis.NewClient(&redis.Options{Addr: old.Client.Address, TLSConfig: h.NewClientTLS(), Username: "application", Password: h.ReadPassword("application")})
	defer user.Close()
	readSlots := func() (string, error) { return user.Do(h.ctx, "CLUSTER", "SLOTS").String(), nil }
	h.waitForTexts(readSlots, "CLUSTERDOWN")

	h.check(h.Kill(controllerIDs...))
	h.check(h.Stop(old.ID))
	h.check(h.StartProcesses(old.ID))
	ownEntry := "[0 8191 [" + strings.Replace(old.Client.Address, ":", " ", 1)
	var slots string
	wakeup.PollUntil(h.ctx, func() bool { // It names itself until it has found no contact.
		slots, _ = readSlots()
		return strings.Contains(slots, "CLUSTERDOWN") || strings.Contains(slots, "[8192 16383") && !strings.Contains(slots, ownEntry)
	})
	if !strings.Contains(slots, "CLUSTERDOWN") && (!strings.Contains(slots, "[0 8191") || strings.Contains(slots, ownEntry)) {
		t.Errorf("without a controller: reply=%s, expected CLUSTERDOWN or another primary", slots)
	}
}
