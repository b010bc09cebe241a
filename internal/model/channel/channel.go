// Package channel holds the data of payments between shards.
//
// Each ordered pair of shards has one channel: a numbered series of entries that the
// source appends and the destination decides, each once and in order. Both ends keep a
// running hash of the entries, so they notice if a forced failover has removed some.
package channel

import (
	"fmt"

	"example.com/cascade/internal/model/gtid"
)

// ID names a channel by its shards.
type ID struct {
	Source      int `json:"source"`
	Destination int `json:"destination"`
}

func (id ID) String() string { return fmt.Sprintf("%d->%d", id.Source, id.Destination) }

// IsAmong reports whether id joins two different shards of a cluster that has shardCount.
func (id ID) IsAmong(shardCount int) bool {
	return id.Source != id.Destination && min(id.Source, id.Destination) >= 0 && max(id.Source, id.Destination) < shardCount
}

// Position summarizes the first Number entries of a channel.
type Position struct {
	Number uint64 `json:"number"`
	Hash   uint64 `json:"hash,string"`
	// Total is the sum of the amounts that they move. Every total wraps at 2^64.
	Total uint64 `json:"total,string"`
	// Size is their encoded size in bytes, without Memo and Legs.
	Size uint64 `json:"size"`
}

// Matches reports whether both positions follow the same entries.
func (p Position) Matches(other Position) bool {
	return p.Number == other.Number && p.Hash == other.Hash
}

// Stop is the reason for which a source accepts no payment for a channel.
type Stop string

const (
	// StopUnconfirmed means that the destination has not answered since the channel was created, or since a recovery of the source.
	StopUnconfirmed Stop = "unconfirmed"
	// StopLostDebits means that the destination has decided entries that the source lacks.
	StopLostDebits Stop = "lost_debits"
	// StopLostCredits means that the source has settled entries that the destination lacks.
	StopLostCredits Stop = "lost_credits"
	// StopDiverged means that the ends have different entries, or different outcomes, under one number.
	StopDiverged Stop = "diverged"
	// StopFenced means that the destination has heard from a later epoch of the source, or lacks entries that its heir has.
	StopFenced Stop = "fenced"
	// StopImposedSplit means that the source is the child of an imposed fork, and awaits the repair of its own source's channels. No head stores it.
	StopImposedSplit Stop = "imposed_split"
)

// NeedsRepair reports whether a receipt has contradicted the source's end.
func (s Stop) NeedsRepair() bool { return s != "" && s != StopUnconfirmed }

// Outbound is the source's end of a channel.
type Outbound struct {
	ID
	// Sent ends the entries that are debited, and Settled those whose outcome the source has applied.
	Sent    Position `json:"sent"`
	Settled Position `json:"settled"`
	// RefundedTotal is the part of Settled.Total that was rejected.
	RefundedTotal uint64 `json:"refunded_total,string"`
	// MovedTotal is the part of RefundedTotal that another entry has carried on after a split.
	MovedTotal uint64 `json:"moved_total,string,omitempty"`
	// Rejections summarizes those up to Settled, and LastRefund is the number of the last one.
	Rejections uint64 `json:"rejection_hash,string"`
	LastRefund uint64 `json:"last_refund"`
	// LastBlocked is the highest number whose refund or promised credit has been blocked, or whose refund another shard makes.
	LastBlocked uint64 `json:"last_blocked,omitempty"`
	// CreditedAt is a transaction of the destination that follows the settled credits.
	CreditedAt gtid.GTID `json:"credited_at"`
	// AgreedEpoch is the source's epoch in which a receipt last agreed with this end.
	AgreedEpoch gtid.Epoch `json:"agreed_epoch"`
	// Stop is empty if the channel is open.
	Stop Stop `json:"stop,omitempty"`
	// DisplacementCount rises whenever a repair takes unsettled entries out of the channel, to give them other numbers.
	DisplacementCount uint64 `json:"displacement_count,omitempty"`
	// Journal is the time in the key of the newest journal batch.
	Journal int64 `json:"journal_time"`
}

// IsConfirmedIn reports whether history, which is the source's, has had no forced failover or restore
// since the ends last agreed. One may have removed entries, whose numbers must not be used again.
func (o *Outbound) IsConfirmedIn(history gtid.Set) bool {
	return o.AgreedEpoch != 0 && !history.HasRecoveryAfter(o.AgreedEpoch)
}

// Inbound is the destination's end of a channel.
type Inbound struct {
	ID
	// Applied ends the entries that are decided.
	Applied Position `json:"applied"`
	// CreditedTotal is the part of Applied.Total that was accepted.
	CreditedTotal uint64 `json:"credited_total,string"`
	// Rejections summarizes those up to Applied, and LastRejection is the number of the last one.
	Rejections    uint64 `json:"rejection_hash,string"`
	LastRejection uint64 `json:"last_rejection"`
	// LastBlocked is the highest number whose credit has been blocked.
	LastBlocked uint64 `json:"last_blocked,omitempty"`
	// Confirmed is a number up to which the source has settled these very outcomes.
	Confirmed uint64 `json:"confirmed"`
	// ReplayEpoch is the destination's epoch at the last repair of this end.
	ReplayEpoch gtid.Epoch `json:"replay_epoch,omitempty"`
	// LastTaken is the highest number that a takeover has decided or adopted.
	LastTaken uint64 `json:"last_taken,omitempty"`
	// AgreedEpoch is an epoch of the destination in which the source has held the ends to agree. It is renewed after each recovery.
	AgreedEpoch gtid.Epoch `json:"agreed_epoch,omitempty"`
	// IsSourceRepaired is set once the source of the destination's imposed fork has delivered with HasAgreedEverywhere, and with no HeirRanges that are missing here.
	IsSourceRepaired bool `json:"source_repaired,omitempty"`
	// RewindCount rises whenever a repair removes entries from this end, whose numbers others then take.
	RewindCount uint64 `json:"rewind_count,omitempty"`
	// SourceEpoch is the highest that has delivered. Earlier ones no longer can.
	SourceEpoch gtid.Epoch `json:"source_epoch"`
	// Journal is the time in the key of the newest journal batch.
	Journal int64 `json:"journal_time"`
}

// Held describes the money of a shard that is in no balance and in no channel.
type Held struct {
	// HeldTotal is the sum of both kinds below. After a split, one shard's total can have an amount
	// that another shard pays out and subtracts from its own, so only the sum over all shards is meaningful.
	HeldTotal uint64 `json:"held_total,string"`
	// HeldLegCount counts the debits of requests with several legs that await promises, and the entries that a repair has displaced.
	HeldLegCount int64 `json:"held_leg_count"`
	// BlockedCount counts the refunds and promised credits whose account has another type, or would overflow.
	BlockedCount int64 `json:"blocked_count"`
}

// State is one shard's ends of all its channels. On a causally consistent cut of a cluster, all
// balances, each HeldTotal, and each channel's Sent.Total - RefundedTotal - CreditedTotal have a constant sum.
type State struct {
	Outbound []Outbound `json:"outbound"`
	Inbound  []Inbound  `json:"inbound"`
	Held
	// ReplayedAt is the last replay of any channel to this shard.
	ReplayedAt gtid.GTID `json:"replayed_at,omitzero"`
	// HasInherited says that the shard has copies of its ancestors' ends, which a split has given it.
	HasInherited bool `json:"has_inherited,omitempty"`
	// HeirRanges has those that the shard requires of its heirs, and those that it has applied as one.
	HeirRanges HeirRanges `json:"heir_ranges,omitempty"`
	// Blocked lists the first 100 blocked amounts.
	Blocked []Blocked `json:"blocked,omitempty"`
}

// Blocked is an amount that waits until Account can take it.
type Blocked struct {
	Account string `json:"account"`
	Amount  int64  `json:"amount,string"`
}

// Status is a primary's view of one of its channels.
type Status struct {
	Destination int  `json:"destination"`
	Stop        Stop `json:"stop,omitempty"`
	// BacklogCount counts the entries that the destination is not known to have decided.
	BacklogCount uint64 `json:"backlog_count"`
	// DelayMs is for how long some have waited without any being decided.
	DelayMs int64 `json:"delay_ms"`
	// BacklogTimeMs, unless 0, is the Unix time since which they have waited, perhaps under an earlier primary.
	BacklogTimeMs int64 `json:"-"`
	// UnsettledCount counts the decided entries whose outcomes the source has yet to apply.
	UnsettledCount uint64 `json:"unsettled_count,omitempty"`
	// SettlementDelayMs is for how long some of those have waited without any being settled.
	SettlementDelayMs int64 `json:"settlement_delay_ms,omitempty"`
	// Refusal is that of the last receipt.
	Refusal string `json:"refusal,omitempty"`
	// IsDiskFull is that of the last receipt without a refusal.
	IsDiskFull bool `json:"disk_full,omitempty"`
}

// Report is a primary's view of its payments to other shards.
type Report struct {
	// Channels lists those that are stopped, have a backlog or a late settlement, or lead to a full disk.
	Channels []Status `json:"channels,omitempty"`
	// BlockedCount is that of Held.
	BlockedCount int64 `json:"blocked_count,omitempty"`
}
