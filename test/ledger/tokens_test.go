package ledger_test

import (
	"errors"
	"fmt"
	"testing"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

func TestTokenOfAnotherClusterIsRefused(t *testing.T) {
	var clusters [2]*devcluster.Cluster
	var tokens [2]client.Token
	for index := range clusters {
		clusters[index] = devtest.Start(t, devcluster.Options{HasNoDelay: true})
		var reply client.Reply
		reply, tokens[index] = connectClient(t, clusters[index]).Write(t.Context(), "SET", "key", "value")
		requireNoError(t, reply.Error())
	}
	for index, cluster := range clusters {
		foreign := tokens[1-index]
		runScript(t, cluster, fmt.Sprintf("READAFTER key %s GET key -> is not in this shard's history", foreign))
		var err error
		for _, err = range connectClient(t, cluster).Changes(t.Context(), 0, client.ChangeOptions{After: &foreign}) {
			break
		}
		if !errors.Is(err, client.ErrForeignToken) {
			t.Errorf("Changes(after=%s): error=%v, expected %v", foreign, err, client.ErrForeignToken)
		}
	}
}
