//go:build upgrade

package upgrade

import (
	"errors"
	"strings"
	"testing"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
)

func TestOldClusterRefusesTokenOfAnother(t *testing.T) {
	c := startReleaseCluster(t, secondRelease)
	connected := connectAsApplication(c.ctx, t, c.Cluster)
	reply, oldToken := connected.Write(c.ctx, "MSET", "key", "1", "{key}to", "0")
	requireNoError(t, reply.Error())
	payment := client.Payment{Key: "{key}payment", From: "key", To: "{key}to", Amount: 1}
	_, err := connected.Transfer(c.ctx, payment)
	requireNoError(t, err)
	c.restartOnThisBuild()
	c.waitForShard(func(status adminapi.ShardStatus) bool { return status.Healthy && !status.Epoch.IsShared() })
	reply, token := connected.Write(c.ctx, "SET", "second", "1")
	requireNoError(t, reply.Error())
	requireNoError(t, connected.ReadAfter(c.ctx, token, "GET", "key").Error())

	// Another old cluster has issued oldToken too.
	if err := connected.ReadAfter(c.ctx, oldToken, "GET", "key").Error(); err == nil || !strings.Contains(err.Error(), "BADTOKEN token="+oldToken.String()+" names no cluster") {
		t.Errorf("token=%s gave error=%v, expected a refusal", oldToken, err)
	}
	receipt, err := connected.Transfer(c.ctx, payment)
	if err != nil || !receipt.Duplicate || receipt.Token.Epoch.IsShared() || receipt.Token.Sequence >= token.Sequence {
		t.Fatalf("the old payment has receipt=%+v error=%v, expected a duplicate with a token of the shard's own epochs before %s", receipt, err, token)
	}
	requireNoError(t, connected.ReadAfter(c.ctx, receipt.Token, "GET", "key").Error())
	for _, testCase := range []struct {
		options  client.ChangeOptions
		expected error
	}{
		{client.ChangeOptions{}, nil},
		{client.ChangeOptions{After: &oldToken, ClusterID: c.Config.ID}, nil},
		{client.ChangeOptions{After: &oldToken}, client.ErrForeignToken},
		{client.ChangeOptions{After: &oldToken, ClusterID: "another"}, client.ErrForeignToken},
	} {
		var last client.Change
		for last, err = range connected.Changes(c.ctx, 0, testCase.options) {
		}
		if !errors.Is(err, testCase.expected) || err == nil && last.Token.Sequence < token.Sequence {
			t.Errorf("options=%+v: the feed ends at token=%s with error=%v, expected %v", testCase.options, last.Token, err, testCase.expected)
		}
	}

	token.Epoch = oldToken.Epoch.ComputeOwnEpoch("another cluster")
	if err := connected.ReadAfter(c.ctx, token, "GET", "key").Error(); err == nil || !strings.Contains(err.Error(), "token="+token.String()) {
		t.Errorf("token=%s of another cluster gave error=%v, expected a refusal", token, err)
	}
}
