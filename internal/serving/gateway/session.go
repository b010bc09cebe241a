package gateway

import (
	"math/rand/v2"
	"net"
	"time"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/frontend"
	"example.com/cascade/internal/serving/handshake"
)

// maxSharedRequestSize is the size above which a request would delay the others on a shared upstream.
const maxSharedRequestSize = 32 << 10

// session is the state of a connection that commands change. It turns each request into a
// reply or an operation, in the socket's task.
type session struct {
	gateway   *gateway
	socket    *eventloop.Socket
	transport net.Conn
	pipeline  *pipeline
	backlog   *frontend.Backlog
	share     *share

	// call is the request being handled, which arrived at receivedAt.
	call       *command.Call
	receivedAt time.Time
	// burstIndex changes whenever the client may have finished writing a pipeline.
	burstIndex uint64
	// pauseIndex changes whenever the gateway has read all complete requests, and the client takes its replies.
	pauseIndex uint64
	// hasNewInput is set from a read until its first operation with a key.
	hasNewInput bool
	// isShuttingDown makes every operation fail.
	isShuttingDown bool

	handshake.Client
	replies         resp.Writer
	identity        identity
	isAuthenticated bool
	isQuitting      bool
	// slots is nil until the gateway has reached a node. homeShard answers the data commands that have no key.
	slots     *hashslot.Map
	homeShard int

	command.Session
	// transaction collects the requests from MULTI on. It is sent whole, because its shard is unknown before its first key.
	transaction *operation
	// watch is nil unless the next EXEC depends on keys of the shard of watchedSlot.
	watch       *watch
	watchedSlot int
}

func (s *session) initialize() {
	s.Client = handshake.Client{Server: s, Replies: &s.replies, ID: s.gateway.acceptedCount.Add(1)}
	s.replies.Version = resp.Version2
	s.setIdentity("", "")
	s.selectShare("")
	s.isAuthenticated = !s.gateway.RequiresAuthentication
}

func (s *session) handleRequest(call *command.Call) {
	s.call = call
	if latest := s.gateway.Cluster.GetSlots(); latest != s.slots {
		s.slots, s.homeShard = latest, latest.GetOwner(rand.N(hashslot.Count))
	}
	switch local := findLocalCommand(s.call.Arguments[0]); {
	case !s.IsAuthenticated() && (local == nil || !local.isAllowedBeforeAuthentication):
		s.Replies.WriteError(errorcode.NoAuth.Sprintf("Authentication required."))
	case local != nil && (local.name == "quit" || local.name == "reset" || !s.InTransaction()):
		s.runLocalCommand(local)
	case s.RefuseCachedCommand(s.call.Arguments[0]):
		s.Abort()
		s.transaction = nil
	default:
		s.handleDataCommand()
	}
	if len(s.Replies.Buffer) > 0 {
		s.Replies.Buffer = s.pipeline.output.QueueReplies(s.Replies.Buffer)
	}
	if s.call = nil; s.watch == nil {
		s.pipeline.quota.ReleaseWatches()
	}
}

// handleDataCommand validates the request as a node would.
func (s *session) handleDataCommand() {
	arguments, wasQueueing, watchCount := s.call.Arguments, s.IsQueueing(), s.WatchCount()
	needsExecution := s.Prepare(s.call, s.Replies)
	switch {
	case s.IsQueueing() && !wasQueueing:
		s.transaction = newOperation()
		s.transaction.AppendCommand(arguments)
	case s.IsQueueing():
		s.transaction.AppendCommand(arguments)
	case !needsExecution:
	case s.call.UsesSession():
		s.Replies.WriteError(errorcode.Generic.Sprintf("the gateway numbers requests itself; send '%s' to a primary", arguments[0]))
	case s.call.IsKeyScan() && s.call.Slot() == command.NoSlot && s.slots != nil && s.slots.ShardCount() > 1:
		s.Replies.WriteError(command.ErrScanNeedsShard.Error())
	case s.watch != nil && s.findShard(s.watchedSlot) != s.findShard(s.call.Slot()) && (wasQueueing || s.call.Name() == "watch"):
		s.pipeline.invalidateWatch(s.watch)
		s.Replies.WriteError(errorcode.CrossSlot.Sprintf("Keys in request don't hash to the same slot"))
	case wasQueueing:
		s.transaction.requiresWatch = s.watch
		s.addCall(s.transaction)
	case s.call.Name() == "watch":
		s.addWatch(s.WatchCount() > watchCount)
	default:
		s.addCall(newOperation())
	}
	if !s.IsWatching() {
		s.watch = nil
	}
	if !s.IsQueueing() {
		s.transaction = nil
	}
}

func (s *session) addWatch(addsKeys bool) {
	if s.watch == nil {
		s.watch, s.watchedSlot = new(watch), s.call.Slot()
	}
	if err := s.pipeline.quota.ReserveWatches(s.Size()); err != nil {
		s.InvalidateWatches()
		s.pipeline.invalidateWatch(s.watch)
		s.Replies.WriteError(errorcode.OutOfMemory.Sprintf("the request was not executed: %v", err))
		return
	}
	added := newOperation()
	added.startsWatch, added.addsWatchedKeys = s.watch, addsKeys
	s.addCall(added)
}

func (s *session) findShard(slot int) int {
	if slot == command.NoSlot || s.slots == nil {
		return s.homeShard
	}
	return s.slots.GetOwner(slot)
}

// addCall completes an operation with the prepared call.
func (s *session) addCall(added *operation) {
	call := s.call
	switch {
	case added.startsWatch != nil:
		added.AppendCommand(append([][]byte{[]byte("CASCADE.WATCH")}, call.Operands()...))
	case added.requiresWatch == nil:
		added.AppendCommand(call.Arguments)
	}
	added.Describe(call)
	added.slot, added.shard = call.Slot(), s.findShard(call.Slot())
	switch {
	// HGETALL is how a payment is read back. Other ranges can be long.
	case added.Size() > maxSharedRequestSize, call.MayBeLarge() && call.Name() != "hgetall":
		added.class = classDedicated
	case !call.IsWrite() || call.MayReturnValues():
		added.class = classSharedRead
	default:
		added.class = classSharedWrite
	}
	added.isLargeWrite = added.IsLargeWrite()
	added.IsRecordable = added.IsDataRead && (added.class != classDedicated || call.IsShortLedgerRead()) && !call.UsesWatch()
	s.addOperation(added)
}

func (s *session) addOperation(added *operation) {
	switch {
	case s.slots == nil:
		added.Abandon(errorcode.Unavailable, "the gateway has reached no node since its start; see its log")
	case s.isShuttingDown:
		added.Abandon(errorcode.Unavailable, errShutdown.Error())
	default:
		added.identity, added.receivedAt, added.burstIndex, added.pauseIndex = s.identity, s.receivedAt, s.burstIndex, s.pauseIndex
		if s.hasNewInput && !added.isKeyless {
			if s.hasNewInput = false; s.shouldShed(added.shard) {
				added.exceededShare = s.share
			}
		}
		s.pipeline.add(added)
		return
	}
	if added.QualifyReply(); added.startsWatch != nil {
		s.pipeline.invalidateWatch(added.startsWatch)
	}
	s.pipeline.output.QueueReplies(added.Reply)
}
