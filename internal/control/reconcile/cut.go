package reconcile

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
)

// This file has the checks of a whole cluster's ends that a restore, an export and `cascade reconcile` share. They read no journal.

var (
	// ErrMissingPeer means that a channel names a shard that does not exist.
	ErrMissingPeer = errors.New("has only one end")
	// ErrUnconfirmed means that nothing is known yet of a channel's losses.
	ErrUnconfirmed = errors.New("has not compared its ends since a recovery")
)

// CheckPeers returns an error if state has an end whose other shard is not among shards. No audit could compare that end, and no repair complete its payments.
func CheckPeers(state channel.State, shards []int) error {
	var ids []channel.ID
	for _, end := range state.Outbound {
		ids = append(ids, end.ID)
	}
	for _, end := range state.Inbound {
		ids = append(ids, end.ID)
	}
	for _, id := range ids {
		for _, shard := range []int{id.Source, id.Destination} {
			if !slices.Contains(shards, shard) {
				return fmt.Errorf("channel=%s %w, because the cluster has no shard=%d", id, ErrMissingPeer, shard)
			}
		}
	}
	return nil
}

// ChannelCheck compares the two ends of a channel.
type ChannelCheck struct {
	channel.ID
	// UnsettledCount is the number of entries that the source has sent, and not settled.
	UnsettledCount uint64 `json:"unsettled_count"`
	// Lost is empty unless one end lacks LostCount entries of the other.
	Lost      Half   `json:"lost,omitempty"`
	LostCount uint64 `json:"lost_count,omitempty"`
}

// CheckChannels returns the channels that have unsettled or lost entries. reads holds three consecutive
// linearizable reads of the same shards, as a Cut does. Only an Audit finds ends that have diverged.
func CheckChannels(reads [3]map[int]channel.State) (checks []ChannelCheck) {
	shards := slices.Sorted(maps.Keys(reads[0]))
	for _, source := range shards {
		for _, destination := range shards {
			id := channel.ID{Source: source, Destination: destination}
			cut := NewCut(id, [3]channel.State{reads[0][source], reads[1][destination], reads[2][source]})
			loss := NewAudit(id, cut).loss
			if check := (ChannelCheck{id, cut.Later.Sent.Number - cut.Later.Settled.Number, loss.Half, loss.Last - loss.After}); check != (ChannelCheck{ID: id}) {
				checks = append(checks, check)
			}
		}
	}
	return checks
}

// CheckAgreement returns an error unless reads, as in CheckChannels, show that no payment between shards has lost a half.
// epochs has each shard's present epoch. In place of the journals, it requires that the primaries have compared their hashes since each shard's last recovery.
func CheckAgreement(reads [3]map[int]channel.State, epochs map[int]gtid.Epoch) error {
	for _, check := range CheckChannels(reads) {
		if check.Lost != "" {
			return fmt.Errorf("channel=%s lacks the %ss of entry_count=%d", check.ID, check.Lost, check.LostCount)
		}
	}
	shards := slices.Sorted(maps.Keys(epochs))
	for _, shard := range shards {
		state := reads[2][shard]
		if err := CheckPeers(state, shards); err != nil {
			return err
		}
		for _, end := range state.Outbound {
			if end.Stop.NeedsRepair() {
				return fmt.Errorf("channel=%s has stop=%s", end.ID, end.Stop)
			}
			inbound := reads[2][end.Destination].FindInbound(end.ID)
			isSourceRecovered, isDestinationRecovered := end.AgreedEpoch.Generation() < epochs[shard].Generation(), end.CreditedAt.Epoch.Generation() < epochs[end.Destination].Generation()
			if end.Sent.Number > 0 && isSourceRecovered || end.Settled.Number > 0 && isDestinationRecovered && inbound.AgreedEpoch.Generation() < epochs[end.Destination].Generation() {
				return fmt.Errorf("channel=%s %w", end.ID, ErrUnconfirmed)
			}
		}
		for _, required := range state.HeirRanges {
			if missing, found := reads[2][required.Child].HeirRanges.FindMissing(required); found && required.GetShard() == shard {
				return fmt.Errorf("shard=%d lacks the repair of channel=%s after number=%d, from before a split", required.Child, required.ID, missing.After)
			}
		}
	}
	return nil
}
