package node

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/disk/audit"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// The donor has matched no primary's log since its start, and has applied a frame that the reader's log lacks.
func TestRestartedNodeDonatesToVoterWithShorterLog(t *testing.T) {
	source := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	frames := []frame.Frame{source.Commit(2, 10), source.Commit(2, 1)}
	reader, donor := newNodeWithoutStorage(t, source, frames[0]), startDiskTasks(t, vfs.NewMem(), "donor")
	requireNoError(t, errors.Join(donor.log.Append(frames[0]), donor.log.Append(frames[1]), donor.log.Sync(), donor.engine.Apply(frames)))
	server := httptest.NewServer(http.HandlerFunc(donor.host.serveDonor))
	t.Cleanup(server.Close)
	reader.Cluster.ID = donor.host.Cluster.ID
	reader.view.Load().Nodes["donor"] = topology.NodeSpec{ID: "donor", AdminAddress: strings.TrimPrefix(server.URL, "http://")}

	newState := func(origin gtid.Epoch, verified gtid.GTID) shard.DurableState {
		return shard.DurableState{Incarnation: "original", Election: &shard.ElectionState{Origin: shard.Origin{Epoch: origin}, VerifiedCommit: verified}}
	}
	last, recovered := frames[1].Position(), gtid.Epoch(1).NextGeneration()
	verified := newState(1, last.GTID)
	trailing := newState(1, frames[0].Position().GTID)
	errant, copied, unsealed, purged := verified, verified, trailing, trailing
	errant.Errant, copied.Incarnation, unsealed.UnsealedFrom, purged.HasUnverifiedBase = true, "", last.Sequence, true
	requestLog := func(readerState, donorState shard.DurableState) error {
		requireNoError(t, errors.Join(reader.directory.SaveState(readerState), donor.host.directory.SaveState(donorState)))
		_, err := snapshot.Client{HTTPClient: newKeptLogClient(reader), URL: server.URL, ClusterID: donor.host.Cluster.ID}.Contains(t.Context(), last)
		return err
	}
	for name, states := range map[string]struct{ reader, donor shard.DurableState }{
		"unsealed frame":         {verified, unsealed},
		"unverified base":        {verified, purged},
		"no verified commit":     {verified, newState(1, gtid.GTID{})},
		"other verified frame":   {verified, newState(1, gtid.GTID{Epoch: 3, Sequence: last.Sequence})},
		"missed recovery":        {newState(recovered, gtid.GTID{}), verified},
		"verified before origin": {newState(recovered, gtid.GTID{}), newState(recovered, last.GTID)},
		"fenced reader":          {shard.DurableState{}, verified},
		"fenced nodes":           {},
		"errant donor":           {verified, errant},
		"copied donor":           {verified, copied},
	} {
		if requestLog(states.reader, states.donor) == nil {
			t.Errorf("the donor serves the reader in case=%q", name)
		}
	}
	requireNoError(t, errors.Join(requestLog(verified, trailing), requestLog(newState(1, gtid.GTID{}), verified)))
	applied := reinstallAndOpen(t, reader).engine.Applied().Position()
	if incarnation := reader.directory.State().Incarnation; applied != last || incarnation == "" {
		t.Errorf("applied=%s incarnation=%q, expected %s and the original incarnation", applied, incarnation, last)
	}
}

// The periodic save is up to a second behind, and these voters have no host mark.
func TestStoppedNodeSavesVerifiedCommit(t *testing.T) {
	s := startShard(t, sizedFS{vfs.NewMem()}, "/")
	last := s.write(10)
	s.waitUntilApplied(last, s.voters...)
	for _, voter := range s.voters {
		requireNoError(t, voter.shutDown())
		log, err := audit.OpenLog(voter.host.directory.Layout, voter.host.directory.LogPath())
		requireNoError(t, err)
		if commit := log.GetVerifiedCommit(); commit.Sequence < last {
			t.Errorf("verified_commit=%s of node=%s, expected sequence=%d or later", commit, voter.host.NodeID, last)
		}
	}
}
