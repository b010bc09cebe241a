package gateway

import (
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/handshake"
	"example.com/cascade/internal/serving/routing"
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

	// call is the request being handled, which arrived at receivedAt.
	call       *command.Call
	receivedAt time.Time
	// burstIndex changes whenever the client may have finished writing a pipeline.
	burstIndex uint64
	// isInputSuspect is set if the client may have left and re-sent call.
	isInputSuspect bool
	// hasRefusedInput is set from the refusal of a write in such input until its end.
	hasRefusedInput bool
	// isShuttingDown makes every operation fail.
	isShuttingDown bool

	handshake.Client
	replies         resp.Writer
	identity        identity
	isAuthenticated atomic.Bool
	// resetAt is the time of the connection's start or last RESET.
	resetAt    atomic.Pointer[time.Time]
	isQuitting bool
	// shardCount is 0 until the gateway has reached a node. homeShard answers the data commands that have no key.
	shardCount, homeShard int

	command.Session
	// transaction collects the requests from MULTI on. It is sent whole, because its shard is unknown before its first key.
	transaction *operation
	// watch is nil unless the next EXEC depends on keys of watchedShard.
	watch        *routing.Watch
	watchedShard int
	hasWatched   bool
}

// callPool lets a client borrow memory that is already in the processor's cache.
var callPool = sync.Pool{New: func() any { return new(command.Call) }}

func (s *session) initialize() {
	s.Client = handshake.Client{Server: s, Replies: &s.replies, ID: s.gateway.acceptedCount.Add(1)}
	s.replies.Version = resp.Version2
	s.setIdentity("", "")
	s.resetAt.Store(new(time.Now()))
	s.isAuthenticated.Store(!s.gateway.RequiresAuthentication)
}

// serveRequest reads and handles one request.
func (s *session) serveRequest(reader *resp.Reader) error {
	s.call = callPool.Get().(*command.Call)
	if err := reader.ReadRequest(&s.call.Request); err != nil {
		return err
	}
	s.handleRequest()
	s.call.Reset()
	s.call.Request.Reset()
	callPool.Put(s.call)
	return nil
}

func (s *session) handleRequest() {
	if s.shardCount == 0 {
		s.shardCount = s.gateway.Cluster.ShardCount()
		s.homeShard = rand.N(max(s.shardCount, 1))
	}
	if s.DetectLibrary(s.call.Arguments) {
		s.configureHistory()
	} else if s.PoolsWatch {
		s.pipeline.history.ClassifyCaller(s.call.Arguments[0])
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
		s.pipeline.addReply(s.Replies.Buffer)
		s.Replies.Buffer = nil
	}
}

// handleDataCommand validates the request as a node would.
func (s *session) handleDataCommand() {
	arguments, wasQueueing := s.call.Arguments, s.IsQueueing()
	needsExecution := s.Prepare(s.call, s.Replies)
	switch {
	case s.IsQueueing() && !wasQueueing:
		s.transaction = s.newWatchingOperation()
		s.transaction.AppendCommand(arguments)
	case s.IsQueueing():
		s.transaction.AppendCommand(arguments)
	case !needsExecution:
	case s.call.UsesSession():
		s.Replies.WriteError(errorcode.Generic.Sprintf("the gateway numbers requests itself; send '%s' to a primary", arguments[0]))
	case s.call.IsKeyScan() && s.call.Slot() == command.NoSlot && s.shardCount > 1:
		s.Replies.WriteError(errorcode.Generic.Sprintf("SCAN covers one shard; send it to each primary directly"))
	case s.watch != nil && s.watchedShard != s.findShard() && (wasQueueing || s.call.Name() == "watch"):
		s.watch.Invalidate()
		s.Replies.WriteError(errorcode.CrossSlot.Sprintf("Keys in request don't hash to the same slot"))
	case wasQueueing:
		// A retry of an idempotent transaction would repeat its reads after its writes.
		s.transaction.RequiresWatch, s.transaction.RecordsReply = s.watch, s.call.IsWrite()
		s.addCall(s.transaction)
	case s.call.Name() == "watch":
		s.addWatch()
	default:
		s.addCall(newOperation())
	}
	if !s.IsWatching() {
		s.endWatch()
	}
	if !s.IsQueueing() {
		s.transaction = nil
	}
}

// newWatchingOperation starts a WATCH or a transaction. It clears the watches that the client has abandoned.
func (s *session) newWatchingOperation() *operation {
	started := newOperation()
	if s.watch == nil && s.hasWatched {
		started.AppendStrings("UNWATCH")
	}
	return started
}

func (s *session) addWatch() {
	added := s.newWatchingOperation()
	if s.watch == nil {
		s.watch, s.watchedShard, s.hasWatched = new(routing.Watch), s.findShard(), true
		if s.shardCount > 0 {
			if s.pipeline.history.MayHaveLostWatch(s.digestWatch(s.findShard()), s.call.Keys()) {
				s.watch.Invalidate() // This WATCH may add to one of the client's previous connection.
			}
			s.pipeline.history.SetWatch(s.digestWatch(s.findShard()))
		}
	}
	if added.StartsWatch = s.watch; s.shardCount > 0 && !s.pipeline.history.AddWatchedKeys(s.digestWatch(s.findShard()), s.call, nil) {
		s.watch.Invalidate()
		s.Replies.WriteError(errorcode.OutOfMemory.Sprintf("the gateway has no room to record the WATCH; check the free space of --state-dir"))
		return
	}
	s.addCall(added)
}

// dropRefusedWatch must precede only requests that the client has sent after it had all replies.
func (s *session) dropRefusedWatch() {
	if s.watch != nil && !s.watch.IsAccepted() && !s.InTransaction() {
		s.Session = command.Session{}
		s.endWatch()
	}
}

func (s *session) endWatch() {
	if s.watch != nil {
		s.watch = nil
		s.pipeline.history.SetWatch(0)
	}
}

func (s *session) findShard() int {
	if s.call.Slot() == command.NoSlot {
		return s.homeShard
	}
	return hashslot.FindShard(s.call.Slot(), max(s.shardCount, 1))
}

// addCall completes an operation with the prepared call.
func (s *session) addCall(added *operation) {
	call := s.call
	added.AppendCommand(call.Arguments)
	added.IsWrite, added.IsIdempotent, added.shard = call.IsWrite(), call.IsIdempotent(), s.findShard()
	switch {
	// HGETALL is how a payment is read back. Other ranges can be long.
	case added.StartsWatch != nil, added.RequiresWatch != nil, added.Size() > maxSharedRequestSize, call.MayBeLarge() && call.Name() != "hgetall":
		added.class = classDedicated
	case !call.IsWrite() || call.MayReturnValues():
		added.class = classSharedRead
	default:
		added.class = classSharedWrite
	}
	added.isLargeWrite = added.IsLargeWrite()
	added.mayBeResent = added.IsWrite && added.IsIdempotent || added.StartsWatch != nil && s.PoolsWatch
	added.isPayment, added.VerifiesFraming = call.Name() == "transfer", call.MayBeLarge()
	_, hasToken := call.ReadAfter()
	added.isDataRead = !added.IsWrite && added.StartsWatch == nil
	added.isRecordable = added.isDataRead && added.class != classDedicated && !hasToken
	s.addOperation(added)
}

func (s *session) addOperation(added *operation) {
	switch {
	case (added.IsWrite || added == s.transaction) && !s.admitOperation(added):
	case s.shardCount == 0:
		added.Abandon(errorcode.Unavailable, "the gateway has reached no node since its start; see its log")
	case added.StartsWatch != nil && s.PoolsWatch && !s.admitPooledWatch(added):
	case s.isShuttingDown:
		added.Abandon(errorcode.Unavailable, errShutdown.Error())
		if added.isHarmlessToRepeat() {
			s.pipeline.history.Withdraw(added.record)
		}
	default:
		added.identity, added.receivedAt, added.burstIndex = s.identity, s.receivedAt, s.burstIndex
		s.pipeline.add(added)
		return
	}
	added.reportPossibleResend()
	s.pipeline.addReply(added.Reply)
}
