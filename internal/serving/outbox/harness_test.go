package outbox_test

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/command/commandtest"
	"example.com/cascade/internal/serving/outbox"
)

// In a cluster of three shards, these tags are on the shard of their digit. The tag {0b} is in another slot than {0}.
var tags = strings.NewReplacer("{0}", "{b}", "{0b}", "{f}", "{1}", "{c}", "{2}", "{a}")

const shardCount = 3

// cluster runs the dispatchers and commands of several shards on one goroutine. Each call commits at once.
type cluster struct {
	*testing.T
	shards []*testShard
	// slots has every split, and routedSlots those that the nodes' routes show.
	slots, routedSlots *hashslot.Map
	// ownerships is indexed by shard.
	ownerships map[int]*split.Ownership
	now        time.Duration
	events     []func()
	// isLost, if set, drops a delivery, and isReceiptLost its receipt.
	isLost, isReceiptLost func(channel.Delivery) bool
	maxBacklogSize        int
	// stepBudget, unless 0, also scales the limits on a call's reads and writes.
	stepBudget int
	// receiptDelay holds each receipt in delayedEvents.
	receiptDelay  time.Duration
	delayedEvents map[time.Duration][]func()
	// spaceErrors holds the result of Settings.CheckSpace by shard.
	spaceErrors map[int]error
	// getReceiver, if set, returns the primary to which sender delivers, or nil to drop the delivery.
	getReceiver func(sender *testShard, destination int) *testShard
	// onCommit, if set, follows each of the dispatchers' and the repairs' transactions.
	onCommit func(*testShard)
	// replaced holds former primaries that keep running.
	replaced []*testShard
}

// testShard is a shard's primary, and implements outbox.Effects.
type testShard struct {
	cluster    *cluster
	index      int
	store      *commandtest.Store
	history    gtid.Set
	dispatcher *outbox.Dispatcher
	// isStalled keeps the dispatcher's calls from committing.
	isStalled bool
	// publishedEpochs is the node's copy of the routes, by shard.
	publishedEpochs map[int]gtid.Epoch
}

func (s *testShard) getPublishedEpoch(shard int) gtid.Epoch { return s.publishedEpochs[shard] }

// newCluster opens the account "a" with 100 under each tag, and waits until the channels are open.
func newCluster(t *testing.T) *cluster {
	slots := hashslot.NewEvenMap(shardCount)
	c := &cluster{T: t, shards: make([]*testShard, shardCount), slots: slots, routedSlots: slots, ownerships: map[int]*split.Ownership{}}
	c.delayedEvents, c.spaceErrors = map[time.Duration][]func(){}, map[int]error{}
	for index := range c.shards {
		c.startEpoch(index, commandtest.NewStore(), gtid.Set{}, 1<<20)
	}
	for _, tag := range []string{"{0}", "{0b}", "{1}", "{2}"} {
		c.expect("SET "+tag+"a 100", "+OK")
	}
	c.run(time.Second)
	return c
}

func (c *cluster) startEpoch(index int, store *commandtest.Store, history gtid.Set, epoch gtid.Epoch) {
	s := &testShard{cluster: c, index: index, store: store, history: history.Extend(gtid.GTID{Epoch: epoch, Sequence: store.Next.Sequence})}
	store.Next = gtid.GTID{Epoch: epoch, Sequence: store.Next.Sequence + 1}
	getSlots := func() *hashslot.Map { return c.routedSlots }
	store.Configure(command.Settings{
		Shard: index, GetSlots: getSlots, GetHistory: func() gtid.Set { return s.history }, MaxBacklogSize: c.maxBacklogSize,
		GetPublishedEpoch: s.getPublishedEpoch, GetOwnership: func() *split.Ownership { return c.ownerships[index] },
		StepBudget: c.stepBudget, CheckSpace: func() error { return c.spaceErrors[index] },
	})
	s.dispatcher = outbox.NewDispatcher(outbox.Options{Shard: index, Epoch: epoch, GetSlots: getSlots, GetPublishedEpoch: s.getPublishedEpoch, Effects: s})
	if previous := c.shards[index]; previous != nil {
		previous.isStalled = true
	}
	c.shards[index] = s
}

// failOver replaces a primary, and keeps its data.
func (c *cluster) failOver(index int) {
	s := c.shards[index]
	c.startEpoch(index, s.store, s.history, s.store.Next.Epoch+1)
}

// saveShard returns a function that makes a forced failover back to the shard's present data.
func (c *cluster) saveShard(index int) (forceFailover func()) {
	store, history := c.shards[index].store.Clone(), c.shards[index].history
	return func() {
		c.startEpoch(index, store.Clone(), history, c.shards[index].store.Next.Epoch.NextGeneration()+1)
	}
}

func (s *testShard) commit(call *command.Call) *command.ChannelResult {
	if err := s.store.ExecuteCall(call); err != nil {
		s.cluster.Fatal(err)
	}
	// These are the executor's limits, in proportion.
	if budget := cmp.Or(s.cluster.stepBudget, command.DefaultStepBudget); s.store.ReadSize > 256*budget || s.store.Writes.Size() > 28*budget {
		s.cluster.Fatalf("call=%s has read_size=%d and write_size=%d with step_budget=%d", call.Name(), s.store.ReadSize, s.store.Writes.Size(), budget)
	}
	if call.IsWrite() && s.cluster.onCommit != nil {
		s.cluster.onCommit(s)
	}
	if call.IsWrite() {
		s.dispatcher.HandleEntries(s.store.GetInterpreter().GetEntries())
	}
	return call.GetChannelResult()
}

func (s *testShard) Execute(call *command.Call, done func(isCommitted bool)) {
	s.cluster.schedule(func() {
		if !s.isStalled {
			s.commit(call)
		}
		done(!s.isStalled)
	})
}

func (s *testShard) Send(delivery channel.Delivery) {
	c := s.cluster
	c.schedule(func() {
		receiver := c.shards[delivery.Destination]
		if c.getReceiver != nil {
			receiver = c.getReceiver(s, delivery.Destination)
		}
		if receiver == nil || c.isLost != nil && c.isLost(delivery) {
			return
		}
		if receipt := receiver.receive(delivery); c.isReceiptLost == nil || !c.isReceiptLost(delivery) {
			c.scheduleAfter(c.receiptDelay, func() { s.dispatcher.HandleReceipt(receipt) })
		}
	})
}

func (c *cluster) deliver(delivery channel.Delivery) channel.Receipt {
	return c.shards[delivery.Destination].receive(delivery)
}

func (s *testShard) receive(delivery channel.Delivery) channel.Receipt {
	call, err := command.NewDeliveryCall(delivery)
	if err != nil {
		s.cluster.Fatal(err)
	}
	s.dispatcher.ObserveDelivery(&delivery)
	s.commit(call)
	return call.GetReceipt(delivery.Header, nil)
}

func (c *cluster) schedule(event func()) { c.events = append(c.events, event) }

// scheduleAfter takes a multiple of outbox.TickInterval.
func (c *cluster) scheduleAfter(delay time.Duration, event func()) {
	if delay == 0 {
		c.schedule(event)
	} else {
		c.delayedEvents[c.now+delay] = append(c.delayedEvents[c.now+delay], event)
	}
}

func (c *cluster) run(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += outbox.TickInterval {
		for _, s := range slices.Concat(c.shards, c.replaced) {
			s.dispatcher.Tick(c.now)
		}
		c.events = append(c.events, c.delayedEvents[c.now]...)
		delete(c.delayedEvents, c.now)
		for count := 0; len(c.events) > 0; count++ {
			if count > 100_000 {
				c.Fatal("the dispatchers make calls without end")
			}
			event := c.events[0]
			c.events = c.events[1:]
			event()
		}
	}
}

func dropTo(destination int) func(channel.Delivery) bool {
	return func(delivery channel.Delivery) bool { return delivery.Destination == destination }
}

// send returns the reply that a client gets, without lengths, and with each token reduced to its shard.
func (c *cluster) send(request string) string {
	arguments := strings.Fields(tags.Replace(request))
	s := c.shards[c.slots.GetKeyOwner(arguments[1])]
	reply, err := (&commandtest.Connection{Store: s.store}).Execute(arguments...)
	if refusal, isRefusal := errors.AsType[*command.ChannelError](err); isRefusal {
		return "-CHANNEL " + string(refusal.Stop)
	} else if err != nil {
		c.Fatalf("%s: %v", request, err)
	}
	if interpreter := s.store.GetInterpreter(); slices.Contains([]string{"TRANSFER", "CAPTURE", "ATOMIC"}, arguments[0]) {
		s.dispatcher.HandleEntries(interpreter.GetEntries())
		if ticket, hasTicket := interpreter.GetTicket(new(resp.Writer)); hasTicket && strings.Contains(reply, "pending") {
			isDone, final := false, resp.Writer{}
			waiter := &outbox.Waiter{Tickets: []command.Ticket{ticket}, Timeout: time.Second, OnDone: func() { isDone = true }}
			for s.dispatcher.Await(waiter); !isDone; {
				c.run(outbox.TickInterval)
			}
			waiter.Tickets[0].WriteReply(&final)
			reply = string(final.Buffer)
		}
	}
	var words []string
	for line := range strings.SplitSeq(strings.TrimSpace(reply), "\r\n") {
		if token, err := gtid.ParseToken(line); err == nil {
			words = append(words, fmt.Sprint("@", token.Shard))
		} else if line != "" && line[0] != '$' {
			words = append(words, line)
		}
	}
	return strings.Join(words, " ")
}

// expect compares the whole reply, or its start if expected ends with "...".
func (c *cluster) expect(request, expected string) {
	c.Helper()
	actual := c.send(request)
	if prefix, isPrefix := strings.CutSuffix(expected, "..."); actual != expected && (!isPrefix || !strings.HasPrefix(actual, prefix)) {
		c.Fatalf("%s\n  actual:   %s\n  expected: %s", request, actual, expected)
	}
}

// expectBalances takes those of the account "a" under the tags {0}, {0b}, {1} and {2}.
func (c *cluster) expectBalances(expected ...int64) {
	c.Helper()
	for index, tag := range []string{"{0}", "{0b}", "{1}", "{2}"} {
		c.expect("GET "+tag+"a", strconv.FormatInt(expected[index], 10))
	}
}

func (c *cluster) readChannels(index int) channel.State {
	state, err := command.ReadChannels(c.shards[index].store, index)
	if err != nil {
		c.Fatal(err)
	}
	return state
}

// readEnds returns both ends of the channel from shard 0 to destination.
func (c *cluster) readEnds(destination int) (channel.Outbound, channel.Inbound) {
	return c.readChannels(0).Outbound[destination-1], c.readChannels(destination).Inbound[0]
}

// repair gives each end of the channel from shard 0 to destination what it has lost, twice.
func (c *cluster) repair(destination int) {
	c.repairChannel(0, destination)
}

func (c *cluster) repairChannel(source, destination int) {
	id := channel.ID{Source: source, Destination: destination}
	outbound, inbound := c.readChannels(source).FindOutbound(id), c.readChannels(destination).FindInbound(id)
	for range 2 {
		for _, batch := range c.readJournal(source, id, inbound.Confirmed) {
			c.commitRepair(destination, command.NewReplayCall, id, batch)
		}
		for _, batch := range c.readJournal(destination, id, outbound.Settled.Number) {
			c.commitRepair(source, command.NewRestoreCall, id, batch)
		}
	}
	c.repairHeirs(id)
}

func (c *cluster) listHeirLosses(id channel.ID) []reconcile.HeirLoss {
	family := reconcile.Family{
		DestinationEpoch: c.shards[id.Destination].store.Next.Epoch,
		ReadState:        func(heir int) (channel.State, error) { return c.readChannels(heir), nil },
	}
	for child := shardCount; child < len(c.shards); child++ {
		family.Splits = append(family.Splits, c.ownerships[child].FindFork(child).Split)
	}
	losses, err := family.ListHeirLosses(id, reconcile.NewCut(id, [3]channel.State{c.readChannels(id.Source), c.readChannels(id.Destination), c.readChannels(id.Source)}))
	if err != nil {
		c.Fatal(err)
	}
	return losses
}

// repairHeirs applies each batch twice.
func (c *cluster) repairHeirs(id channel.ID) {
	for _, lost := range c.listHeirLosses(id) {
		batches, newCall := c.readJournal(id.Destination, id, lost.After), func(_ channel.ID, batch channel.Batch) (*command.Call, error) {
			return command.NewHeirRepairCall(*lost.Required, batch)
		}
		if lost.Required == nil {
			var err error
			if batches, err = new(command.JournalIndex).ReadInheritedJournal(c.shards[lost.Heir].store, 0, id, lost.After, math.MaxInt); err != nil {
				c.Fatal(err)
			}
			newCall = command.NewReplayCall
		}
		for _, batch := range batches {
			c.commitRepair(lost.Shard, newCall, id, batch)
			c.commitRepair(lost.Shard, newCall, id, batch)
		}
	}
}

func (c *cluster) readJournal(index int, id channel.ID, after uint64) []channel.Batch {
	batches, err := new(command.JournalIndex).ReadJournal(c.shards[index].store, 0, id, index == id.Destination, after, math.MaxInt)
	if err != nil {
		c.Fatal(err)
	}
	return batches
}

func (c *cluster) commitRepair(index int, newCall func(channel.ID, channel.Batch) (*command.Call, error), id channel.ID, batch channel.Batch) *command.ChannelResult {
	call, err := newCall(id, batch)
	if err != nil {
		c.Fatal(err)
	}
	result := c.shards[index].commit(call)
	for result.NeedsMoreSteps {
		result = c.shards[index].commit(call)
	}
	if result.Err != nil {
		c.Fatal(result.Err)
	}
	return result
}

// formatAtomic returns an ATOMIC of shard 0 with the given request id and commands.
func formatAtomic(id string, commands ...string) string {
	request := "ATOMIC {0} 1800000000000 " + id
	for _, text := range commands {
		request += fmt.Sprintf(" DO %d %s", len(strings.Fields(text)), text)
	}
	return request
}
