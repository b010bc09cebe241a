package node

import (
	"bytes"
	"context"
	"sync"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/lineage"
	"example.com/cascade/internal/replication/protocol"
)

// This file does the I/O of lineage.Guard.

// recoveryFileName holds the signed statement of the latest recovery that the node knows.
const recoveryFileName = "recovery.json.gz"

// evidenceKeeper holds the process's lineage.Evidence. It is safe for concurrent use.
type evidenceKeeper struct {
	mutex    sync.Mutex
	evidence lineage.Evidence
	file     *cacheFile[[]byte]
}

func (k *evidenceKeeper) get() lineage.Evidence {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.evidence
}

func (k *evidenceKeeper) setRecord(record shard.Record) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.evidence.Record = record
}

// loadRecovery takes the statement that an earlier process has saved, and returns the file, which needs a writer.
func (n *node) loadRecovery() *cacheFile[[]byte] {
	n.evidence.file = newCacheFile[[]byte](n, recoveryFileName)
	if signed := n.evidence.file.load(); signed != nil {
		n.offerRecovery(*signed, recoveryFileName)
	}
	return n.evidence.file
}

// offerRecovery verifies a statement from source, which may be empty, and keeps it if it is the latest. It returns the latest proof.
func (n *node) offerRecovery(signed []byte, source string) lineage.Proof {
	k := &n.evidence
	if known := k.get().Proof; bytes.Equal(signed, known.GetSigned()) {
		return known
	}
	// The controllers that replace those of a lost region may have IDs that an old voter's cluster file lacks.
	proof, err := n.newVerifier(network.ControllerUnit).VerifyRecovery(signed)
	if err != nil {
		n.Logger.Debug("ignoring a report of a forced failover", "source", source, "error", err)
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.evidence.AddProof(proof) {
		k.file.save(&signed)
		n.notifyViewChange()
	}
	return k.evidence.Proof
}

// QueryHistory asks for a route, which a member gives even to a node that the shard has removed.
func (e effects) QueryHistory(poll lineage.PollID, memberID string) {
	i := e.i
	i.spawn(func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, lineage.QueryTimeout)
		defer cancel()
		var report lineage.Report
		route, err := i.newMemberClient().GetHistoryReport(ctx, i.getMembers()[memberID].AdminAddress)
		if err == nil && route.ClusterID == i.Cluster.ID && route.Shard == i.spec.Shard {
			report = lineage.Report{IsAnswer: true, Proof: i.offerRecovery(route.SignedRecovery, memberID), Claims: route.Claims, PrimaryEpoch: route.Epoch}
		}
		i.step(func(replica *protocol.Replica) { replica.HandleHistoryReport(poll, memberID, report) })
		return nil
	})
}

func (e effects) Fence(storeID string, origin shard.Origin) {
	e.i.stop(lifecycle.RestartWithStore(storeID, &origin, ""))
}
