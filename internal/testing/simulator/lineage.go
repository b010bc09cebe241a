package simulator

import (
	"bytes"
	"errors"
	"time"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/lineage"
)

// This file does the I/O of lineage.Guard. A prefix stands for a controller's signature, which only signer gives.

const (
	signaturePrefix = "controller:"
	recoveryPath    = "/data/recovery"
)

var (
	signer   = lineage.Signer{ClusterID: clusterID, Sign: func(message []byte) ([]byte, error) { return append([]byte(signaturePrefix), message...), nil }}
	verifier = lineage.Verifier{ClusterID: clusterID, Verify: func(signed []byte) ([]byte, error) {
		if message, isSigned := bytes.CutPrefix(signed, []byte(signaturePrefix)); isSigned {
			return message, nil
		}
		return signed, errors.New("no controller has signed the statement")
	}}
)

func mustSign(signed []byte, err error) []byte {
	if err != nil {
		panic(err)
	}
	return signed
}

// offerRecovery verifies a statement, and saves it if it is the latest. A full disk loses it, as it does any cache.
func (p *process) offerRecovery(signed []byte) lineage.Proof {
	if bytes.Equal(signed, p.evidence.Proof.GetSigned()) {
		return p.evidence.Proof
	}
	if proof, _ := verifier.VerifyRecovery(signed); p.evidence.AddProof(proof) {
		_ = fsutil.WriteFile(p.disk, recoveryPath, signed)
	}
	return p.evidence.Proof
}

func (p *process) loadRecovery() {
	signed, _ := fsutil.ReadFile(p.disk, recoveryPath)
	proof, _ := verifier.VerifyRecovery(signed)
	p.evidence.AddProof(proof)
}

// QueryHistory implements protocol.Effects.
func (p *process) QueryHistory(poll lineage.PollID, memberID string) {
	member := p.findNode(memberID)
	latency := min(2*p.network.drawLatency(p.index, member.index), lineage.QueryTimeout)
	p.schedule(latency, func() {
		var report lineage.Report
		deliver := func() { p.replica.HandleHistoryReport(poll, memberID, report) }
		switch other := member.process; {
		case latency == lineage.QueryTimeout || member.isPoweredOff || !p.network.isConnected(p.index, member.index) || other != nil && other.isPaused():
			p.schedule(lineage.QueryTimeout-latency, deliver)
			return
		case other != nil && other.directory != nil:
			var signed []byte
			report, signed = other.reportHistory()
			report.Proof = p.offerRecovery(signed)
		}
		deliver()
	})
}

// reportHistory returns the node's route: a report without its Proof, and the statement for that.
func (p *process) reportHistory() (lineage.Report, []byte) {
	report := lineage.Report{IsAnswer: true, Claims: lineage.BuildClaims(p.directory.State()), PrimaryEpoch: p.progress.PrimaryEpoch}
	if p.now >= p.forgesReportsUntil {
		return report, p.evidence.Proof.GetSigned()
	}
	p.statistics["forged_report"]++
	report.Claims.RecoveryEpoch = p.checker.highestRecoveryEpoch.NextGeneration().NextGeneration()
	record := shard.Record{Epoch: report.Claims.RecoveryEpoch, StoreID: "forged"}
	if p.drawChance(0.5) {
		return report, mustSign(signer.SignRecovery(1, record)) // Another shard has had that recovery.
	}
	return report, bytes.TrimPrefix(mustSign(signer.SignRecovery(0, record)), []byte(signaturePrefix))
}

// forgeReports makes the node report a forced failover that has not happened.
func (n *node) forgeReports(duration time.Duration) { n.forgesReportsUntil = n.now + duration }

// Fence implements protocol.Effects.
func (p *process) Fence(storeID string, origin shard.Origin) {
	p.statistics["self_fenced_voter"]++
	p.checker.checkFence(p, storeID)
	p.syncAndStop(lifecycle.RestartWithStore(storeID, &origin, ""))
}

// checkFence checks that no node stops for a generation that no recovery has started (G2).
func (c *checker) checkFence(p *process, storeID string) {
	if epoch := (shard.DurableState{StoreID: storeID}).GetSupersedingEpoch(); c.controller != nil && epoch.Generation() > c.highestRecoveryEpoch.Generation() {
		c.failf("G2", "node=%s fences itself for epoch=%d, but the last recovery has epoch=%d", p.id, epoch, c.highestRecoveryEpoch)
	}
}

// syncAndStop is stop after the sync with which a node closes its log.
func (p *process) syncAndStop(cause error) { p.logWorker.submit(p.log.Sync, func() { p.stop(cause) }) }
