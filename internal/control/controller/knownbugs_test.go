package controller

import (
	"strings"
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/etcdmember/storetest"
	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/model/channel"
)

// An operation is one value in the store, and `cascade reconcile` never ends once that cannot be written.
func TestReconciliationOfManyShardsFitsStore(t *testing.T) {
	cluster := storetest.NewCluster(t, 1)
	storetest.StartMember(t, cluster, 0)
	operations := newOperationStore(storetest.Connect(t, cluster, nil))
	storetest.WaitForQuorum(t, operations.store)
	writeReport := func(id string, shardCount int) error {
		operation := adminapi.Operation{Request: adminapi.Request{ID: id, Kind: adminapi.KindReconcile}, State: adminapi.StateRunning}
		for source := range shardCount {
			report := new(adminapi.Reconciliation)
			for destination := range shardCount {
				entries := reconcile.Range{ID: channel.ID{Source: source, Destination: destination}, After: 1e9, Last: 1e9 + 50}
				report.Losses = append(report.Losses, adminapi.ChannelLoss{Loss: reconcile.Loss{Half: reconcile.HalfCredit, Range: entries, Count: 50, Amount: 1e5}})
			}
			operation.Steps = append(operation.Steps, adminapi.Step{Shard: source, Reconciliation: report})
		}
		_, _, err := operations.write(t.Context(), operation)
		return err
	}
	if err := writeReport("few", 8); err != nil {
		t.Fatal(err)
	}
	err := writeReport("many", 150)
	knownissuetest.ExpectFailure(t, err != nil && strings.Contains(err.Error(), "large"), "error=%v", err)
}
