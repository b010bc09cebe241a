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

// storeSource names the store as the source of a statement. It is no valid node ID.
const storeSource = "the store"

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
func (h *Host) loadRecovery() *cacheFile[[]byte] {
	h.evidence.file = newCacheFile[[]byte](h, recoveryFileName)
	if signed := h.evidence.file.load(); signed != nil {
		h.offerRecovery(*signed, recoveryFileName)
	}
	return h.evidence.file
}

// offerRecovery verifies a statement from source, which may be empty, and keeps it if it is the latest. It returns the latest proof.
func (h *Host) offerRecovery(signed []byte, source string) lineage.Proof {
	k := &h.evidence
	if known := k.get().Proof; bytes.Equal(signed, known.GetSigned()) {
		return known
	}
	// The controllers that replace those of a lost region may have IDs that an old voter's cluster file lacks.
	proof, err := h.newVerifier(network.ControllerUnit).VerifyRecovery(signed)
	if err != nil {
		h.Logger.Debug("ignoring a report of a forced failover", "source", source, "error", err)
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	// The store has the signature of the present authority.
	if k.evidence.AddProof(proof) || source == storeSource && k.evidence.RenewProof(proof) {
		k.file.save(&signed)
		h.notifyViewChange()
	}
	return k.evidence.Proof
}

// QueryHistory asks for a route, which a member gives even to a node that the shard has removed.
func (e effects) QueryHistory(poll lineage.PollID, memberID string) {
	r := e.runtime
	r.spawn(func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, lineage.QueryTimeout)
		defer cancel()
		var report lineage.Report
		route, err := r.host.newMemberClient().GetHistoryReport(ctx, r.host.getMembers()[memberID].AdminAddress)
		if err == nil && route.ClusterID == r.host.Cluster.ID && route.Shard == r.host.spec.Shard {
			report = lineage.Report{IsAnswer: true, Proof: r.host.offerRecovery(route.SignedRecovery, memberID), Claims: route.Claims, PrimaryEpoch: route.Epoch}
		}
		r.step(func(replica *protocol.Replica) { replica.HandleHistoryReport(poll, memberID, report) })
		return nil
	})
}

func (e effects) Fence(storeID string, origin shard.Origin) {
	e.runtime.stop(lifecycle.RestartWithStore(storeID, &origin, ""))
}
