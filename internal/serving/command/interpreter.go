// Package command implements the data commands. A command is a function of its
// arguments and a Transaction: it reads, records a write set and appends a
// reply. The package starts no goroutine and performs no I/O of its own.
//
// A request passes through two stages. Session.Prepare runs on the connection's
// goroutine and does all the work that needs no data: lookup, validation, key
// extraction and MULTI queueing. Interpreter.Execute then runs on the primary's
// single executor goroutine, or ExecuteRead on any goroutine of any node.
//
// Commands validate before their first write, so one that fails has nothing to
// undo. Only a whole transaction is ever rolled back.
package command

import (
	"math/big"
	"sync"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/writeset"
)

// Reader reads the two key spaces of a shard. A returned or visited slice needs
// to stay valid only until the next method call or visit. Get and GetElement may
// append the value to buffer or return memory of their own.
type Reader interface {
	Get(key, buffer []byte) (value []byte, found bool, err error)
	GetElement(key, buffer []byte) (value []byte, found bool, err error)
	// IterateElements visits the keys in [lower, upper) until visit returns false.
	IterateElements(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error
	// ScanKeys visits about count keys from cursor on. The next cursor is 0 at the end.
	ScanKeys(cursor uint64, count int, visit func(key, value []byte)) (next uint64, err error)
}

// Transaction is a Reader that also records writes and reads them back. The
// write methods must copy their arguments.
type Transaction interface {
	Reader
	// GTID returns the GTID that the transaction gets if it writes.
	GTID() gtid.GTID
	// StateEnd returns a sequence of the same epoch that covers all earlier transactions. It commits before the reply is sent.
	StateEnd() gtid.Sequence
	// Clock returns the bounds on the current time.
	Clock() shardclock.Interval
	// Horizons says which records have expired. Get may still return them.
	Horizons() writeset.Horizons
	// FormatVersion returns the shard's active version.
	FormatVersion() shard.FormatVersion
	// Pending returns the encoded writes so far.
	Pending() []byte
	// Rollback discards all writes so far.
	Rollback()
	Put(key, value []byte)
	// PutRecord is a Put of an absent key whose value is never overwritten.
	PutRecord(key, value []byte)
	// ExpireRecord replaces a record by its digest, which reads as writeset.ExpiredValue.
	ExpireRecord(key []byte)
	// PutTimedRecord and ExpireTimedRecord are the same for a record that the time horizon removes.
	PutTimedRecord(key, value []byte)
	ExpireTimedRecord(key []byte)
	Delete(key []byte)
	PutElement(key, value []byte)
	DeleteElement(key []byte)
	// DeleteElementRange deletes the elements in [start, end). No command reads
	// that range again, so it suffices to record the deletion in the write set.
	DeleteElementRange(start, end []byte)
}

// Interpreter executes calls on a primary, one at a time. It remembers facts
// about the transactions that it has executed, so it must be replaced whenever
// one that succeeded is discarded other than by Discard.
type Interpreter struct {
	execution execution
	state     primaryState
}

// Settings configures an Interpreter.
type Settings struct {
	// Shard is the index that tokens name.
	Shard int
	// RequiresTimedKeys refuses a new payment unless its key ends in a UUIDv7.
	RequiresTimedKeys bool
	// PaymentRetention, unless 0, bounds the timeout of a hold.
	PaymentRetention time.Duration
	// GetHistory, if set, returns a recent committed history.
	GetHistory func() gtid.Set
	// CheckSpace, if set, returns an error while the disk is too full for more data.
	CheckSpace func() error
	// GetOwnership, which only the executor's goroutine has, returns that of the log before the open transaction.
	GetOwnership func() *split.Ownership
	// GetSlots returns the owners of the slots. If it is nil or returns nil, Shard owns all.
	GetSlots func() *hashslot.Map
	// GetPublishedEpoch may be nil.
	GetPublishedEpoch channel.PublishedEpochs
	// MaxBacklogSize is the size in bytes of unsettled entries, without their memos, at which a channel refuses payments. It defaults to DefaultMaxBacklogSize.
	MaxBacklogSize int
	// StepBudget is the size in bytes of reads or writes after which a call of a channel takes no further step. It defaults to DefaultStepBudget.
	StepBudget int
}

// primaryState is what commands share between transactions. None of it is replicated.
type primaryState struct {
	Settings
	epoch   gtid.Epoch
	watches watchTable
	// idempotencyHorizon caches the stored horizon; 0 means not loaded.
	idempotencyHorizon int64
	// fences caches the stored fences by index.
	fences map[uint16]uint64
	// occupiedKeyFilter has every bit of the stored filter; nil means not loaded.
	occupiedKeyFilter *big.Int
	// outbound caches the ends of the channels by destination.
	outbound   map[int]*outboundEnd
	splits     splitState
	groups     groupCache
	rejections map[channel.ID]recentRejections
	// held caches the stored totals if hasHeld.
	held    channel.Held
	hasHeld bool
	// These describe the elements with prefixVoid, prefixBlockedRoute and prefixMoved.
	voidMarks, blockedRoutes, movedRoutes presence
	// unflushedSize is the result of GetUnflushedSize.
	unflushedSize int
	// storedRefusal is the result of GetStoredRefusal.
	storedRefusal   error
	blockedVersions blockedVersions
	// These are the cursors of listNextElements.
	blockedCursor, waitingCursor, displacedCursor, busyAccountCursor []byte
	ledgerClock                                                      ledgerClockCache
}

// NewInterpreter returns an Interpreter that has executed nothing.
func NewInterpreter(settings Settings) *Interpreter {
	return &Interpreter{state: primaryState{Settings: settings}}
}

// Execute runs a prepared call as one transaction and appends its reply. Its frame must end with FlushOutbox
// if GetUnflushedSize is not 0. A call
// may be executed again if its first execution was discarded. precomputation is
// nil, or is of call and has been run.
//
// An error is ErrFenced, ErrClockUnsynchronized, a *ChannelError, or one that transaction returned. Its writes are then rolled back, and
// the caller must discard the reply.
func (i *Interpreter) Execute(call *Call, precomputation *Precomputation, transaction Transaction, reply *resp.Writer) error {
	e := i.begin(transaction, reply)
	e.isRestricted, e.precomputation, i.state.storedRefusal = call.isRestricted, precomputation, nil
	precomputation.resetUse()
	err := e.checkFence(call)
	if err == nil {
		err = e.runRequest(call)
	}
	if err == nil {
		err = precomputation.checkUse()
	}
	if err != nil {
		e.rollBack()
	}
	e.precomputation, e.collector, e.ticket.Slot = nil, nil, call.slot
	i.state.watches.commitModified()
	return err
}

func (i *Interpreter) begin(transaction Transaction, reply *resp.Writer) *execution {
	e := &i.execution
	e.begin(transaction, reply)
	e.transaction, e.gtid, e.primary, e.shard = transaction, transaction.GTID(), &i.state, i.state.Shard
	i.state.enterEpoch(e.gtid.Epoch)
	e.savedUnflushedSize = i.state.unflushedSize
	return e
}

// enterEpoch drops the caches of another epoch, because another primary may have written since.
func (p *primaryState) enterEpoch(epoch gtid.Epoch) {
	if epoch != p.epoch {
		*p = primaryState{Settings: p.Settings, epoch: epoch, fences: map[uint16]uint64{}, rejections: map[channel.ID]recentRejections{}}
	}
}

// GetEntries returns what the last Execute has added to the outbox. The slice is reused, but not its entries' bytes.
func (i *Interpreter) GetEntries() []channel.Queued { return i.execution.entries }

// GetTicket returns a ticket if the last Execute has appended a reply of "pending", which ends reply.
func (i *Interpreter) GetTicket(reply *resp.Writer) (ticket Ticket, hasTicket bool) {
	if e := &i.execution; e.hasTicket {
		e.ticket.ReplyStart, e.ticket.ReplyEnd = e.replyOffset, len(reply.Buffer)
		return e.ticket, true
	}
	return Ticket{}, false
}

// Discard rolls back the transaction of the last Execute.
func (i *Interpreter) Discard() { i.execution.rollBack() }

var readExecutionPool = sync.Pool{New: func() any { return new(execution) }}

// ExecuteRead runs a prepared call for which RequiresPrimary is false, and
// appends its reply. It is safe for concurrent use. Errors are as for Execute.
func ExecuteRead(call *Call, shard int, reader Reader, reply *resp.Writer) error {
	e := readExecutionPool.Get().(*execution)
	e.begin(reader, reply)
	e.shard = shard
	err := e.runRequest(call)
	e.begin(nil, nil)
	readExecutionPool.Put(e)
	return err
}
