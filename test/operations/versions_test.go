package operations

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/shard"
)

func TestNewClusterShowsLatestFormatVersion(t *testing.T) {
	h := startHarness(t, devcluster.Options{HasNoDelay: true})
	var status adminapi.Status
	h.runJSON("status", &status)
	node := status.Shards[0].Nodes[0]
	if status.Shards[0].FormatVersion != shard.MaxFormatVersion || node.MaxFormatVersion != shard.MaxFormatVersion || node.Version == "" {
		t.Fatalf("status has format_version=%d and build=%+v", status.Shards[0].FormatVersion, node.Build)
	}
	h.run("status", "nodes: 8 at "+node.Version)

	connection, err := redis.Dial("tcp", node.Address)
	h.check(err)
	defer connection.Close()
	info, err := redis.String(connection.Do("INFO", "server"))
	h.check(err)
	response, err := http.Get(h.Network.URL(node.AdminAddress) + "/metrics")
	h.check(err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	h.check(err)
	for _, expected := range []string{
		"\ncascade_version:" + node.Version, fmt.Sprint("\nformat_version:", shard.MaxFormatVersion),
		fmt.Sprintf("\ncascade_node_build_info{version=%q} 1", node.Version), fmt.Sprint("\ncascade_node_format_version ", shard.MaxFormatVersion),
	} {
		if !strings.Contains(info+string(metrics), expected) {
			t.Errorf("INFO and the metrics lack %q", expected)
		}
	}
}
