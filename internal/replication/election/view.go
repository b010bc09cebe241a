package election

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// View is what an Elector may know of its node. It must not be modified.
type View struct {
	Queries
	// Now is the running time at the last tick.
	Now time.Duration
	// Self is this node's entry in Plan. Its ID is empty if there is none.
	Self       shard.Peer
	Voter      Voter
	Plan       *shard.Plan
	Membership durability.Membership
	// OriginEpoch is that of the shard's origin.
	OriginEpoch, PromisedEpoch gtid.Epoch
	// Leader is the newest known writer of an epoch, which is LeaderEpoch.
	Leader      string
	LeaderEpoch gtid.Epoch
	// StatedTimeout is that of the last append message on the stream from Leader, or 0.
	StatedTimeout time.Duration
	Commit        gtid.Sequence

	IsVoter, IsLeading bool
	// IsFollowing is true while the node streams from the leader of its promised epoch.
	IsFollowing                 bool
	NeedsSnapshot, IsRebuilding bool
	// IsSuspended is true while the node may take no part in pre-votes.
	IsSuspended bool
	// HasUnsealedStorage is true if the node cannot vote before a primary has checked its log (D6).
	HasUnsealedStorage bool
}

// Queries are the parts of a View that cost more than a copy. They change nothing.
type Queries interface {
	// GetTimeSinceTick returns what the next tick would add to View.Now.
	GetTimeSinceTick() time.Duration
	GetLast() gtid.Position
	GetSynced() gtid.Sequence
	GetApplied() gtid.Sequence
	BuildBallot() Ballot
	// ListVoters returns the planned voters and the members, this node included.
	ListVoters() []string
	// CanLead reports whether the plan allows id to be promoted, and voters could then commit for it.
	CanLead(id string, voters []durability.Member) bool
	// IsViable reports whether voters, the primary among them, could form an ack set.
	IsViable(primary string, voters []durability.Member) bool
	// HasUnreadMessage reports whether input from a node may have arrived without being handled yet.
	HasUnreadMessage(from string) bool
	// GetLeadership may be called only while View.IsLeading.
	GetLeadership() Leadership
}

// Leadership is what a leader knows of its epoch.
type Leadership struct {
	// IsCommitted is true once the epoch's first frame is.
	IsCommitted bool
	Followers   []Follower
	// MaxLag is the most by which a follower that IsCaughtUp lags.
	MaxLag time.Duration
	// BlockedDuration is how long the oldest heartbeat or frame has waited. IsHolder says which members have it.
	BlockedDuration time.Duration
	IsHolder        func(durability.Member) bool
}

// Follower is what a leader knows of one other voter.
type Follower struct {
	Voter
	Synced    gtid.Sequence
	Penalty   CandidatePenalty
	Condition Condition
	// HeardAt is the time of its last acknowledgement, and CurrentAt the latest whose whole log it has synced.
	HeardAt, CurrentAt                   time.Duration
	IsReachable, IsCaughtUp, IsStreaming bool
	// IsAwaited is true if it lacks the oldest heartbeat or frame.
	IsAwaited bool
}

func (l Leadership) findFollower(id string) *Follower {
	if index := slices.IndexFunc(l.Followers, func(f Follower) bool { return f.Member.ID == id }); index >= 0 {
		return &l.Followers[index]
	}
	return nil
}

func isReachable(f Follower) bool { return f.IsReachable }

// selectMembers returns a predicate for the leader, and the members whose follower is selected.
func (l Leadership) selectMembers(leader Voter, isSelected func(Follower) bool) func(durability.Member) bool {
	return func(member durability.Member) bool {
		f := l.findFollower(member.ID)
		return f != nil && f.AnswersFor(member) && isSelected(*f) || leader.AnswersFor(member)
	}
}

// listMembers returns the leader and the selected followers.
func (l Leadership) listMembers(leader Voter, isSelected func(Follower) bool) []durability.Member {
	members := []durability.Member{leader.Member}
	for _, f := range l.Followers {
		if isSelected(f) {
			members = append(members, f.Member)
		}
	}
	return members
}

func (v *View) getID() string { return v.Voter.Member.ID }

func (v *View) getExactTime() time.Duration { return v.Now + v.GetTimeSinceTick() }

// isMember reports whether some incarnation of node id counts in commits or elections.
func (v *View) isMember(id string) bool {
	return slices.ContainsFunc(v.Membership.ListMembers(), func(member durability.Member) bool { return member.ID == id })
}

// findPeer returns the zero value for a node outside the plan.
func (v *View) findPeer(id string) shard.Peer {
	if index := slices.IndexFunc(v.Plan.Peers, func(peer shard.Peer) bool { return peer.ID == id }); index >= 0 {
		return v.Plan.Peers[index]
	}
	return shard.Peer{}
}

func (v *View) listOtherVoters() []string {
	return slices.DeleteFunc(v.ListVoters(), func(id string) bool { return id == v.getID() })
}

// IsFailoverPaused is false for a shard that has never had a primary.
func (v *View) IsFailoverPaused() bool {
	return v.Plan.FailoverPaused && v.Membership.Current.Primary != ""
}

// Actions is what an Elector asks its node to do, in the order of the fields.
type Actions struct {
	// CancelsRebuild ends the transfer of a snapshot.
	CancelsRebuild bool
	Messages       []Message
	// Events lack their time.
	Events []shard.Event
	// EndsCopy ends the adoption of a chosen log, since the campaign has ended.
	EndsCopy bool
	// Promise, unless nil, is to be passed to Elector.GrantVote once the promised epoch has risen to that of its request.
	Promise *Promise
}

// Message has a pointer to one of the types of messages.go as its Payload. It may be to the node itself.
type Message struct {
	To      string
	Payload any
}

func (a *Actions) report(kind shard.EventKind, epoch gtid.Epoch, format string, arguments ...any) {
	a.Events = append(a.Events, shard.Event{Kind: kind, Epoch: epoch, Detail: fmt.Sprintf(format, arguments...)})
}

func (a *Actions) send(payload any, receivers ...string) {
	for _, id := range receivers {
		a.Messages = append(a.Messages, Message{id, payload})
	}
}
