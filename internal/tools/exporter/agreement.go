package exporter

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
)

// Only a recovery removes committed writes. So the tokens form a cut without half payments
// if the channels agree at its start, and no shard's generation changes until its end.

// readCommittedToken fails if the shard has had a recovery since the first call. The scan or the feed may have read what that has lost.
func (s *shardExport) readCommittedToken(ctx context.Context) (client.Token, error) {
	token, err := s.cluster.GetCommittedToken(ctx, s.index)
	if err != nil {
		return token, err
	}
	if s.firstEpoch == 0 {
		s.firstEpoch = token.Epoch
	}
	if token.Epoch.Generation() != s.firstEpoch.Generation() {
		return token, fmt.Errorf("a recovery has replaced epoch=%d by epoch=%d during the export, and may have lost writes; run it again", s.firstEpoch, token.Epoch)
	}
	return token, nil
}

func (s *shardExport) checkGeneration(ctx context.Context) error {
	_, err := s.readCommittedToken(ctx)
	return err
}

// waitForAgreement waits only for channels that have yet to compare their ends after a recovery.
func (x *exporter) waitForAgreement(ctx context.Context) error {
	for deadline := time.Now().Add(retryTimeout); ; {
		var reads [3]map[int]channel.State
		epochs := map[int]gtid.Epoch{}
		for index := range reads {
			reads[index] = map[int]channel.State{}
			if err := x.forEachShard(ctx, func(s *shardExport, ctx context.Context) error {
				state, err := s.readChannels(ctx)
				x.mutex.Lock()
				defer x.mutex.Unlock()
				reads[index][s.index], epochs[s.index] = state, s.firstEpoch
				return err
			}); err != nil {
				return err
			}
		}
		err := reconcile.CheckAgreement(reads, epochs)
		if err == nil {
			return nil
		}
		if errors.Is(err, reconcile.ErrMissingPeer) {
			return fmt.Errorf(`%w; run the export again if a split has just ended, and otherwise "cascade reconcile"`, err)
		}
		if !errors.Is(err, reconcile.ErrUnconfirmed) || time.Now().After(deadline) || !wakeup.Sleep(ctx, retryInterval) {
			return fmt.Errorf(`%w, so the files could hold half payments; run "cascade reconcile --repair" first`, err)
		}
	}
}

func (s *shardExport) readChannels(ctx context.Context) (state channel.State, err error) {
	token, err := s.readCommittedToken(ctx)
	if err != nil {
		return state, err
	}
	encoded, err := s.readBatch(ctx, [][]string{{"READAFTER", s.routingKey, token.String(), "CASCADE.CHANNELS"}})[0].AsBytes()
	if err != nil {
		return state, fmt.Errorf("read the channels: %w", err)
	}
	return state, json.Unmarshal(encoded, &state)
}
