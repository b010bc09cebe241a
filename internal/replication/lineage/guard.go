package lineage

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

const (
	// PollInterval separates the end of a node's poll of the other members from the start of its next.
	PollInterval = time.Second
	// SampleSize is how many members a poll asks, unless it must ask all.
	SampleSize = 4
	// QueryTimeout is the silence after which a member counts as knowing nothing.
	QueryTimeout = 2 * time.Second
	// nearbyTimeout replaces QueryTimeout for a vote if only one zone of the node's own region is silent.
	// A later history has voters in two zones, so a member that has answered would normally know it.
	nearbyTimeout = 200 * time.Millisecond
)

// State is a Guard's verdict on the history of its node's origin.
type State uint8

// The states of a Guard.
const (
	// Unchecked lasts from a start until the node has asked all members, or has been current with a primary.
	Unchecked State = iota
	// Current means that the node knows of no recovery that has replaced its history.
	Current
	// Superseded lasts until the node has the later origin.
	Superseded
)

// PollID identifies a set of queries that started together.
type PollID uint64

// Effects carries out a Guard's decisions. No method may block or call back.
type Effects interface {
	// QueryHistory asks a member in a way that it answers even after this node's removal.
	// It leads to exactly one HandleReport, within QueryTimeout.
	QueryHistory(poll PollID, memberID string)
	// Fence restarts the replica of origin with storeID, an identity that no store has.
	// It then takes part in nothing until a controller makes it adopt one.
	Fence(storeID string, origin shard.Origin)
}

// View is what a Guard reads of its replica, which has booted and has an origin.
type View struct {
	// Now is the time for which the replica has run.
	Now     time.Duration
	Durable *shard.DurableState
	SelfID  string
	Peers   []shard.Peer
	IsVoter bool
	// HasBeenCurrent is true once a primary with a quorum has confirmed the log since the replica's start.
	HasBeenCurrent bool
}

// Guard keeps a replica whose history a forced failover has replaced from voting, acknowledging and serving reads.
// It learns of that failover from the store, or by polling the other members. The zero value is ready for use.
type Guard struct {
	state    State
	evidence Evidence
	// unsignedReport is the last that claimed a later history.
	unsignedReport Report
	// isFenced is true once Effects.Fence has been called.
	isFenced bool

	polls      []poll
	lastPollID PollID
	// idleSince is the end of the last periodic poll, and sampleIndex the member at which the next sample starts.
	idleSince   time.Duration
	sampleIndex int

	// isNeeded is true once an election has needed this node's check. isCheckDue is true until that check starts.
	isNeeded, isCheckDue bool
	// hasCheckedAll is true once a poll of all members has ended, which did not run without a network.
	hasCheckedAll bool
	// contactIDs lists the voters in the order of their first contact. A check has followed that of the first checkedContactCount.
	contactIDs          []string
	checkedContactCount int
	// hasCheckedReads is true once the process has read its own store, or has waited for that and then asked all members.
	hasCheckedReads, hasReadStore bool
}

type poll struct {
	id                     PollID
	startedAt              time.Duration
	pending                []shard.Peer
	isPeriodic, isComplete bool
	// hasAnswer is true once a member has answered.
	hasAnswer bool
	// contactCount is the length of Guard.contactIDs at the start.
	contactCount int
}

// GetState returns the verdict of the last Advance.
func (g *Guard) GetState() State { return g.state }

// RequestCheck reports whether a restarted voter may inherit its vote, and otherwise starts the check (G4).
func (g *Guard) RequestCheck() bool {
	if !g.isNeeded {
		g.isNeeded, g.isCheckDue = true, true
	}
	return g.state == Current
}

// RequestContactCheck reports whether a restarted voter may elect together with voterID. That needs a
// check that started after the first call with voterID, since an earlier one may have run without a network (G4).
func (g *Guard) RequestContactCheck(voterID string) bool {
	index := slices.Index(g.contactIDs, voterID)
	if index < 0 {
		index, g.contactIDs = len(g.contactIDs), append(g.contactIDs, voterID)
		g.isNeeded, g.isCheckDue = true, true
	}
	return g.state == Current && index < g.checkedContactCount
}

// PermitsReads reports whether the replica may serve reads (G5). Its disk may be a copy from before its fence, while the
// routes list it. hasLed is true once it has been elected, which needs a stronger check.
func (g *Guard) PermitsReads(hasLed bool) bool {
	return g.state != Superseded && (g.hasCheckedReads || hasLed)
}

// MayYieldTo reports whether a leader of epoch may make a node of origin discard its log (G1). A stream names no origin, so a
// later generation could be a conflicting history. A signed recovery must show that it is not.
func (g *Guard) MayYieldTo(epoch gtid.Epoch, origin shard.Origin) bool {
	own, latest := IdentifyOrigin(origin), g.evidence.Proof.history
	return epoch.Generation() <= own.Generation() || own.IsFirst() || epoch.Generation() == latest.Generation() && Compare(own, latest) == Older
}

// HandleEvidence takes what the process has learned from the store, a controller or its disk.
func (g *Guard) HandleEvidence(evidence Evidence) {
	g.evidence.Record = evidence.Record
	g.evidence.AddProof(evidence.Proof)
}

// HandleReport takes the result of Effects.QueryHistory. Advance must follow before any other call.
func (g *Guard) HandleReport(view View, id PollID, memberID string, report Report) {
	g.evidence.AddProof(report.Proof)
	if report.chooseUnsignedFence(&view.Durable.Election.Origin) != "" {
		g.unsignedReport = report
	}
	if index := slices.IndexFunc(g.polls, func(p poll) bool { return p.id == id }); index >= 0 {
		p := &g.polls[index]
		p.pending, p.hasAnswer = slices.DeleteFunc(p.pending, func(peer shard.Peer) bool { return peer.ID == memberID }), p.hasAnswer || report.IsAnswer
	}
}

// Advance re-evaluates the state, and starts the polls that are due.
func (g *Guard) Advance(view View, effects Effects) {
	if g.isCheckDue && !view.HasBeenCurrent {
		g.startPoll(view, effects, poll{isComplete: true}) // It does not queue behind a poll that waits for a silent member.
	}
	g.isCheckDue = false
	mayVote := view.IsVoter || g.isNeeded && !view.HasBeenCurrent
	g.hasReadStore = g.hasReadStore || g.evidence.HasReadStore(view.Durable)
	g.hasCheckedReads = g.hasCheckedReads || g.hasReadStore
	if view.Now-g.idleSince >= PollInterval && (mayVote || !g.hasReadStore) && !slices.ContainsFunc(g.polls, func(p poll) bool { return p.isPeriodic }) {
		g.startPoll(view, effects, poll{isPeriodic: true, isComplete: !g.hasCheckedReads || mayVote && !view.HasBeenCurrent})
	}
	g.polls = slices.DeleteFunc(g.polls, func(p poll) bool { return g.advancePoll(view, p) })
	if view.HasBeenCurrent { // Its history has a working primary, so an election changes nothing that a poll could prevent.
		g.checkedContactCount = len(g.contactIDs)
	}

	storeID := g.chooseFence(view.Durable)
	switch {
	case storeID != "":
		g.state = Superseded
	case g.hasCheckedAll || view.HasBeenCurrent:
		g.state = Current
	default:
		g.state = Unchecked
	}
	if storeID != "" && mayVote && !g.isFenced {
		g.isFenced = true
		effects.Fence(storeID, view.Durable.Election.Origin)
	}
}

// chooseFence returns the argument for Effects.Fence if the history of state is replaced, or else "" (G2, G3).
func (g *Guard) chooseFence(state *shard.DurableState) string {
	origin, record := &state.Election.Origin, &g.evidence.Record
	if state.IsSuperseded() { // It has promised an epoch in which it cannot vote.
		return shard.FormatSupersededStoreID(state.PromisedEpoch)
	}
	if storeID := chooseFencedStoreID(origin, g.evidence.Proof.history); storeID != "" || state.FormatVersion.GetFeatures().RequiresSignedRecovery {
		return storeID
	}
	if record.StoreID != state.StoreID && record.Primary != "" && record.PrimaryEpoch.Generation() > origin.Epoch.Generation() {
		return shard.FormatSupersededStoreID(record.PrimaryEpoch)
	}
	return g.unsignedReport.chooseUnsignedFence(origin)
}

func (g *Guard) startPoll(view View, effects Effects, started poll) {
	if g.lastPollID == 0 { // The nodes of a shard start with different samples.
		g.sampleIndex = SampleSize * max(slices.IndexFunc(view.Peers, view.isSelf), 0)
	}
	if started.pending = slices.DeleteFunc(slices.Clone(view.Peers), view.isSelf); !started.isComplete {
		started.pending = takeSample(started.pending, &g.sampleIndex)
	}
	g.lastPollID++
	started.id, started.startedAt, started.contactCount = g.lastPollID, view.Now, len(g.contactIDs)
	g.polls = append(g.polls, started)
	for _, peer := range started.pending {
		effects.QueryHistory(started.id, peer.ID)
	}
}

// advancePoll records what p has shown so far, and reports whether it has all its reports.
func (g *Guard) advancePoll(view View, p poll) (isFinished bool) {
	isFinished = len(p.pending) == 0
	hasNetwork := p.hasAnswer || p.contactCount > 0
	if p.isComplete && hasNetwork && (isFinished || view.Now-p.startedAt >= nearbyTimeout && view.isNearbyZone(p.pending)) {
		g.hasCheckedAll, g.checkedContactCount = true, max(g.checkedContactCount, p.contactCount)
	}
	if p.isPeriodic && isFinished {
		g.idleSince, g.hasCheckedReads = view.Now, g.hasCheckedReads || p.isComplete
	}
	return isFinished
}

func (v View) isSelf(peer shard.Peer) bool { return peer.ID == v.SelfID }

// isNearbyZone reports whether peers share one zone of the node's own region.
func (v View) isNearbyZone(peers []shard.Peer) bool {
	index := slices.IndexFunc(v.Peers, v.isSelf)
	return index >= 0 && !slices.ContainsFunc(peers, func(peer shard.Peer) bool { return peer.Region != v.Peers[index].Region || peer.Zone != peers[0].Zone })
}

// takeSample returns up to SampleSize of members, from *nextIndex on, and advances that. Repeated calls return each in turn.
func takeSample[Member any](members []Member, nextIndex *int) (sample []Member) {
	for range min(len(members), SampleSize) {
		sample = append(sample, members[*nextIndex%len(members)])
		*nextIndex++
	}
	return sample
}
