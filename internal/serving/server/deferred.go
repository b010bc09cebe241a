package server

import (
	"cmp"
	"slices"
	"sync"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor"
	"example.com/cascade/internal/serving/frontend"
)

// finalReplies sends the final replies of one exchange, as package resp describes them. It outlasts the exchange.
type finalReplies struct {
	output   *frontend.Output
	executor *executor.Executor
	version  resp.Version
	epoch    gtid.Epoch

	mutex sync.Mutex
	// early holds the final replies until the provisional ones are delivered.
	early       []byte
	isDelivered bool
}

// deferTickets finishes x at once, with provisional replies. The tickets of each destination wait apart from the others.
func (x *exchange) deferTickets(channels Channels) {
	p := x.pipeline
	finals := &finalReplies{output: &p.client.Output, executor: p.executor, version: x.Replies.Version, epoch: p.executor.Progress().LeaderEpoch}
	tickets, count := slices.Clone(x.Tickets), int64(len(x.Tickets))
	nextID := p.lastDeferralID.Add(count) - count
	for index := range tickets {
		nextID++
		tickets[index].DeferralID, x.Tickets[index].DeferralID = nextID, nextID
	}
	x.ApplyTickets()
	x.finalReplies = finals
	x.handleOutcomes()

	compareWaits := func(a, b command.Ticket) int {
		return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Destination, b.Destination))
	}
	for slices.SortStableFunc(tickets, compareWaits); len(tickets) > 0; {
		end := 1
		for end < len(tickets) && compareWaits(tickets[0], tickets[end]) == 0 {
			end++
		}
		awaited := tickets[:end:end]
		channels.Await(awaited, func() { finals.send(awaited) })
		tickets = tickets[end:]
	}
}

func (f *finalReplies) send(tickets []command.Ticket) {
	const usualReplySize = 96
	replies := resp.Writer{Version: f.version, Buffer: make([]byte, 0, usualReplySize*len(tickets))}
	for index := range tickets {
		ticket := &tickets[index]
		if replies.WriteStage(resp.StageFinal, ticket.DeferralID); ticket.IsDecided || f.epoch != 0 && f.executor.Progress().LeaderEpoch == f.epoch {
			ticket.WriteReply(&replies)
		} else {
			replies.WriteError(errorcode.TryAgain.Sprintf("The payment is debited, and the next primary reports its outcome"))
		}
	}
	f.mutex.Lock()
	isDelivered := f.isDelivered
	if !isDelivered {
		f.early = append(f.early, replies.Buffer...)
	}
	f.mutex.Unlock()
	if isDelivered {
		f.output.PushReplies(replies.Buffer)
	}
}

// markDelivered follows the provisional replies into queue.
func (f *finalReplies) markDelivered(queue *eventloop.SendQueue) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isDelivered, f.early = true, queue.Append(f.early)
}
