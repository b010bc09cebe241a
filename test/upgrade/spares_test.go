//go:build upgrade

package upgrade

import (
	"slices"
	"testing"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
)

func (c *mixedCluster) waitForSpares(expected adminapi.SpareState) {
	c.t.Helper()
	var status adminapi.Status
	wakeup.PollUntil(c.ctx, func() bool {
		var err error
		status, err = c.Admin.GetStatus(c.ctx)
		return err == nil && !slices.ContainsFunc(status.Spares, func(spare adminapi.SpareStatus) bool { return spare.State != expected })
	})
	if c.ctx.Err() != nil || len(status.Spares) == 0 {
		c.t.Fatalf("spares=%+v, expected state=%s", status.Spares, expected)
	}
}

func TestSpareNodesOfReleaseGetNoShardUntilRollingRestart(t *testing.T) {
	c := startReleaseCluster(t, fifthRelease, "--spare-hosts", "1", "--topology", "../operations/testdata/one_reader.yaml")
	c.waitForSpares(adminapi.SpareFree)
	c.rollOut(c.current, "--only", "controller")
	c.waitForSpares(adminapi.SpareUnusable)
	c.expectFailure("too few spare nodes are free", c.current, "split-shard", "0")
	c.rollOut(c.current, "--only", "node")
	c.waitForSpares(adminapi.SpareFree)
	c.runCommand(c.current, "split-shard", "0")
	c.runCommand(c.current, "verify")
}
