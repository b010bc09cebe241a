package reconcile

import (
	"maps"
	"slices"

	"example.com/cascade/internal/model/channel"
)

// ChannelCheck compares the two ends of a channel that no longer change.
type ChannelCheck struct {
	channel.ID
	// UnsettledCount is the number of entries that the source has sent, and not settled.
	UnsettledCount uint64 `json:"unsettled_count"`
	// Lost is empty unless one end lacks LostCount entries of the other.
	Lost      Half   `json:"lost,omitempty"`
	LostCount uint64 `json:"lost_count,omitempty"`
}

// CheckChannels returns the channels between the shards of states that have unsettled or lost entries.
// It reads no journal, so only an Audit finds ends that have diverged.
func CheckChannels(states map[int]channel.State) (checks []ChannelCheck) {
	shards := slices.Sorted(maps.Keys(states))
	for _, source := range shards {
		for _, destination := range shards {
			id := channel.ID{Source: source, Destination: destination}
			outbound := states[source].FindOutbound(id)
			loss := NewAudit(id, NewCut(id, [3]channel.State{states[source], states[destination], states[source]})).loss
			if check := (ChannelCheck{id, outbound.Sent.Number - outbound.Settled.Number, loss.Half, loss.Last - loss.After}); check != (ChannelCheck{ID: id}) {
				checks = append(checks, check)
			}
		}
	}
	return checks
}
