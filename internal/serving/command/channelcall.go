package command

import (
	"cmp"
	"errors"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/hashslot"
)

// The calls of a channel come from the node itself. No client can send them, and their result is no reply.

// ChannelResult is the result of such a call. It is valid only once the call has committed.
type ChannelResult struct {
	// Err is set if the call has done nothing.
	Err error
	// Receipt is that of a delivery or a replay.
	Receipt channel.Receipt
	// Heads holds the outbound ends that the call has read or changed.
	Heads []channel.Outbound
	// Entries is the result of a load.
	Entries []channel.Queued
	// FirstEntryTimeMs is the Unix time of the first one's payment, or 0 if it has no record.
	FirstEntryTimeMs int64
	// Held is the result of a survey, and HasInherited says that entries await their takeovers.
	Held         channel.Held
	HasInherited bool
	// HasWaitingGroups, from a survey, covers a restored group that holds no leg.
	HasWaitingGroups bool
	// HasAgreedEverywhere and HeirRanges, by destination, from a survey, and CededSlots are those of the deliveries that follow Heads.
	HasAgreedEverywhere bool
	HeirRanges          map[int]channel.HeirRanges
	CededSlots          hashslot.Ranges
	// Moves lists the entries of a settlement whose outcomes are not those of their payments.
	Moves []Move
	// HasAgreed says that a settlement has compared its receipt with the outbound end, and found no difference.
	HasAgreed bool
	// NeedsSurvey says that a settlement has opened its channel, held an entry, or learned of another shard.
	NeedsSurvey bool
	// NeedsMoreSteps says that the call has left work for a repetition.
	NeedsMoreSteps bool
	// Finished lists the groups that the call has ended.
	Finished []FinishedGroup
	// Warnings is the result of NewRepairWarningsCall.
	Warnings channel.RepairWarningPage
}

// FinishedGroup is the end of a request with several legs.
type FinishedGroup struct {
	Group   uint64
	Outcome Outcome
	// IsForeign says that Outcome is unknown, because a split has given the group to another shard.
	IsForeign bool
}

// ErrChannelsUnsupported is the ChannelResult.Err of a shard below format version 5.
var ErrChannelsUnsupported = errors.New("payments between shards need format_version=5")

// flagsAlwaysAccepted marks a call that no full disk refuses.
const flagsAlwaysAccepted = commandspec.FlagWrite | commandspec.FlagPayment | commandspec.FlagRemoves | commandspec.FlagSession

func newChannelCall(name string, flags commandspec.Flags, run func(e *execution, result *ChannelResult) error) *Call {
	spec := &definition{Spec: commandspec.Spec{Name: name, Flags: flags}}
	spec.run = func(e *execution, call *Call) error {
		if *call.channelResult = (ChannelResult{}); !call.IsWrite() {
			return run(e, call.channelResult)
		}
		if !e.transaction.FormatVersion().GetFeatures().HasChannels {
			call.channelResult.Err = ErrChannelsUnsupported
			return nil
		}
		return e.runMetered(run, call.channelResult)
	}
	call := &Call{spec: spec, flags: flags, slot: NoSlot, channelResult: new(ChannelResult)}
	call.AppendArgument([]byte(name))
	return call
}

// GetChannelResult returns nil for a client's call.
func (c *Call) GetChannelResult() *ChannelResult { return c.channelResult }

// NewSurveyCall returns a call that reads the ends of the channels to all other shards.
func NewSurveyCall() *Call {
	return newChannelCall("cascade.survey", flagsAlwaysAccepted, func(e *execution, result *ChannelResult) (err error) {
		heads, err := listHeads(e.reader, prefixOutbound, decodeOutbound)
		if err != nil {
			return err
		}
		destinations := e.primary.listPeers()
		for _, head := range heads { // The routes may not have them yet.
			if !slices.Contains(destinations, head.Destination) {
				destinations = append(destinations, head.Destination)
			}
		}
		for _, destination := range destinations {
			head, err := e.getOutbound(destination)
			if err != nil {
				return err
			}
			result.Heads = append(result.Heads, head.Outbound)
		}
		inherited, inheritedErr := e.listInheritedHeads()
		result.HasInherited, result.CededSlots = len(inherited) > 0, e.primary.getSplits().cededSlots
		if len(result.CededSlots) > 0 {
			refusal, err := e.checkAgreement()
			var rangesErr error
			result.HeirRanges, rangesErr = e.listRequiredRanges()
			result.HasAgreedEverywhere = cmp.Or(refusal, err, rangesErr) == nil
		}
		result.Held, err = readHeld(e.reader, e.shard)
		return cmp.Or(inheritedErr, err, e.reader.IterateElements([]byte{prefixWaitingGroup}, []byte{prefixWaitingGroup + 1}, false, func(_, _ []byte) bool {
			result.HasWaitingGroups = true
			return false
		}))
	})
}

// NewBarrierCall returns a call without an effect, which only a primary of format version 5 can commit.
func NewBarrierCall() *Call {
	return newChannelCall("cascade.barrier", flagsAlwaysAccepted, func(*execution, *ChannelResult) error { return nil })
}

// NewLoadCall returns a call that reads about maxSize bytes of the unsettled entries of the channel id after the number after.
// It is for ExecuteRead on committed state, because it may read the disk for each entry.
func NewLoadCall(id channel.ID, after uint64, maxSize int) *Call {
	return newLoadCall(commandspec.FlagReadOnly, id, after, maxSize)
}

// NewUnappliedLoadCall is NewLoadCall for the executor, which has in memory the entries that storage has yet to apply.
func NewUnappliedLoadCall(id channel.ID, after uint64, maxSize int) *Call {
	return newLoadCall(flagsAlwaysAccepted, id, after, maxSize)
}

func newLoadCall(flags commandspec.Flags, id channel.ID, after uint64, maxSize int) *Call {
	return newChannelCall("cascade.load", flags, func(e *execution, result *ChannelResult) (err error) {
		if result.Entries, err = loadEntries(e.reader, id, after, maxSize); len(result.Entries) > 0 {
			for entry := range channel.Entries(result.Entries[0].Encoded).List() {
				record, _, _ := readPaymentRecord(e.reader, entry.Key) // The time only informs, so a missing one stops no delivery.
				result.FirstEntryTimeMs = record.timeMs
			}
		}
		return err
	})
}

// RetryKindCount is the number of kinds of held work. Each has a transaction of its own, so that none delays or undoes another.
const RetryKindCount = 4

// NewRetryCall returns the call for a kind below RetryKindCount. Together they apply the blocked amounts that
// now fit, and send the takeovers, displaced entries and groups whose channels have opened.
func NewRetryCall(kind int) *Call {
	handlers := [RetryKindCount]func(*execution, *ChannelResult) error{
		(*execution).retryBlocked, (*execution).takeOverEntries, (*execution).retryDisplaced, (*execution).retryReleases,
	}
	call := newChannelCall("cascade.retry", flagsAlwaysAccepted, handlers[kind])
	call.mayWriteAnyKey = true
	return call
}
