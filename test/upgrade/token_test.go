//go:build upgrade

package upgrade

import (
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
)

func TestOldClusterRefusesTokenOfAnother(t *testing.T) {
	c := startReleaseCluster(t, secondRelease)
	connected := connectAsApplication(c.ctx, t, c.Cluster)
	reply, oldToken := connected.Write(c.ctx, "SET", "key", "1")
	requireNoError(t, reply.Error())
	c.restartOnThisBuild()
	c.waitForShard(func(status adminapi.ShardStatus) bool { return status.Healthy && !status.Epoch.IsShared() })
	reply, token := connected.Write(c.ctx, "SET", "second", "1")
	requireNoError(t, reply.Error())
	requireNoError(t, connected.ReadAfter(c.ctx, token, "GET", "key").Error())
	requireNoError(t, connected.ReadAfter(c.ctx, oldToken, "GET", "key").Error())

	token.Epoch = oldToken.Epoch.ComputeOwnEpoch("another cluster")
	if err := connected.ReadAfter(c.ctx, token, "GET", "key").Error(); err == nil || !strings.Contains(err.Error(), "token="+token.String()) {
		t.Errorf("token=%s of another cluster gave error=%v, expected a refusal", token, err)
	}
}
