package gateway

import (
	"iter"
	"math"
	"sync"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/serving/fairshare"
	"example.com/cascade/internal/serving/routing"
)

// This file refuses the excess of an account that overloads the gateway itself, which no node can see.

// share is one account's part of the gateway. Its upstreams are its own too.
type share struct {
	lane     eventloop.Lane
	activity fairshare.Activity
	shedder  fairshare.Shedder
}

// shareTable has the share of each account that has authenticated. The name "" stands for the clients without one.
type shareTable struct {
	byUser     sync.Map
	activities iter.Seq[*fairshare.Activity]
}

func newShareTable() *shareTable {
	t := new(shareTable)
	t.activities = func(yield func(*fairshare.Activity) bool) {
		t.byUser.Range(func(_, value any) bool { return yield(&value.(*share).activity) })
	}
	return t
}

// selectShare follows a change of the client's account.
func (s *session) selectShare(user string) {
	value, _ := s.gateway.shares.byUser.LoadOrStore(user, new(share))
	s.share = value.(*share)
	s.socket.SetLane(&s.share.lane)
}

// shouldShed reports whether the client's requests to shard are refused from the first of the last read on.
func (s *session) shouldShed(shard int) bool {
	now, arrivedAt := s.gateway.memory.ConvertToUptime(s.receivedAt), s.backlog.GetArrivalTime()
	s.share.activity.Record(now, s.gateway.shares.activities)
	maxDelay := s.share.activity.GetMaxDelay()
	oldest, upstream := s.pipeline.findOldest(shard)
	isInputLate := now-arrivedAt >= maxDelay
	followsLateOperation := oldest != nil && arrivedAt-s.gateway.memory.ConvertToUptime(oldest.receivedAt) >= maxDelay
	if !isInputLate && !followsLateOperation {
		return false
	}
	// A client that waits for anything else, such as a silent shard or a credit, has not exceeded the share.
	isBehind, waitingCount := s.socket.IsLoopBehind()
	isBehind = isBehind && isInputLate
	if upstream != nil && upstream.class != classDedicated && upstream.CountBacklog() > maxSharedCount {
		isBehind, waitingCount = true, max(waitingCount, 2*int(upstream.referenceCount.Load())) // A refusal here leaves the client's backlog.
	}
	return isBehind && s.share.shedder.ShouldRefuse(now, fairshare.LateRequest{
		ConnectionID: s.ID, HasLaterInput: followsLateOperation || s.backlog.HasLaterInput(),
		MaxDelay: maxDelay, Progress: math.MaxInt64, ConnectionCount: waitingCount,
	})
}

// findOldest returns the client's oldest unfinished operation, and its upstream to shard. Each may be nil.
func (p *pipeline) findOldest(shard int) (*operation, *upstream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.operations) == 0 {
		return nil, nil
	}
	return p.operations[0], p.getShardLocked(shard).current
}

// refuseExcessLocked finishes added, and reports true, if it or an earlier operation of its batch exceeds the share.
func (p *pipeline) refuseExcessLocked(added *operation) bool {
	reply := added.GetOverloadReply()
	if added.exceededShare != nil && !added.IsSkipped() {
		reply = routing.EncodeError(errorcode.FormatOverload(added.exceededShare.activity.DescribeRefusal("gateway or the shard behind it")))
	}
	if reply != nil {
		added.RefuseForOverload(reply)
		p.finishLocked(added)
	}
	return reply != nil
}

// refuseUnsentLocked extends a node's refusal to the client's waiting operations for that shard, which are all later.
func (p *pipeline) refuseUnsentLocked(refused *operation) {
	state, reply := refused.state, refused.GetOverloadReply()
	if reply == nil {
		return
	}
	for _, unsent := range state.unsent {
		if !unsent.isFinished {
			unsent.RefuseForOverload(reply)
			p.finishLocked(unsent)
		}
	}
	state.unsent = state.unsent[:min(1, len(state.unsent))] // advanceLocked takes the shard off waitingShards.
}
