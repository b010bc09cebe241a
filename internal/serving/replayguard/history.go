package replayguard

import (
	"context"
	"time"

	"example.com/cascade/internal/base/wakeup"
)

const (
	// readDelay is how long a client may take to read a reply that the kernel has taken, unless HasUnreadOutput shows more.
	readDelay = time.Second
	// lastReadDelay replaces it while the client has sent nothing since. It may be paused, so the records then become dormant.
	lastReadDelay = 30 * time.Second
	// A library writes a long pipeline in parts of at least minPartSize, which can follow a shorter one within maxPartDelay.
	minPartSize  = 4 << 10
	maxPartDelay = 250 * time.Millisecond
	// maxTrustedInputSize is the most input that cannot have filled a socket's buffer. It is below the size of a first TLS record.
	maxTrustedInputSize = 1 << 10
	// A history forgets its oldest record at maxRecordCount, or from guaranteedRecordCount on while half of the table is used.
	maxRecordCount        = 1 << 20
	guaranteedRecordCount = 128
)

// Verdict says what to do with a write.
type Verdict int

const (
	// VerdictNew lets the write execute.
	VerdictNew Verdict = iota
	// VerdictReplay is for a write that another connection has sent without reading its reply.
	VerdictReplay
	// VerdictUnsettled asks to repeat the call: such a write may yet execute, or its reply may yet be read.
	VerdictUnsettled
)

// RecordNumber identifies a record in its History. The first is 1.
type RecordNumber uint64

// batch is the requests that a library may have written as one pipeline, and would re-send together.
type batch struct {
	// Both count from the connection's start to the end of the batch.
	lastRecord   RecordNumber
	requestCount uint64
	startedAt    time.Time
	// answeredAt is on the Guard's clock. It is valid once isAnswered says that the kernel has taken all replies.
	answeredAt time.Duration
	isAnswered bool
	// isLate is set if the library may have timed out before that.
	isLate bool
	// isFollowed is set once a later batch has begun.
	isFollowed bool
	// isDormant is set if only a reset, and neither a kill nor an abort, makes the records orphans.
	isDormant bool
}

func (b *batch) getReadDelay() time.Duration {
	if b.isFollowed {
		return readDelay
	}
	return lastReadDelay
}

// Ending says how a connection ends.
type Ending int

const (
	// EndingClose is the client's close, which shows that it has read all that reached it.
	EndingClose Ending = iota
	// EndingReset is the client's, or a proxy's, with replies unread.
	EndingReset
	// EndingAbort is the server's close, or any end while the client's kernel has not acknowledged all replies.
	EndingAbort
)

// Socket is a client's connection.
type Socket interface {
	IsReset() bool
	IsOutputAcknowledged() bool
}

// ClassifyHangUp returns the Ending of socket.
func ClassifyHangUp(socket Socket) Ending {
	switch {
	case socket.IsReset():
		return EndingReset
	case !socket.IsOutputAcknowledged():
		return EndingAbort
	default:
		return EndingClose
	}
}

// Input describes the result of a read from the client.
type Input struct {
	Size int
	// StartsBurst is set if the previous read had emptied the socket.
	StartsBurst bool
	// FollowsPause is set if the input may have waited for longer than a library's timeout.
	FollowsPause bool
}

// MayDelayHangUp reports whether the input may have filled the socket's buffer during a pause. The
// client's hang-up then waits behind it, so the request that it has re-sent can be read first.
func (i Input) MayDelayHangUp() bool { return i.FollowsPause && i.Size > maxTrustedInputSize }

// History holds the writes that the client of one connection could still re-send.
type History struct {
	// HasUnreadOutput, unless nil, reports whether the client is known not to have read some reply. Set it before any call.
	HasUnreadOutput func() bool
	// HasUnreadOutput was last called at probedAt, and last false at readAt, on the Guard's clock.
	probedAt, readAt time.Duration

	guard *Guard
	// libraryTimeout is a lower bound on the time after which a library gives up on a reply.
	libraryTimeout time.Duration

	// records follows forgottenCount earlier ones, and has noSlot for those that are withdrawn.
	records        []slot
	forgottenCount RecordNumber
	watch          slot
	// isWatchRenewed is set once the client has sent a WATCH, or been told to.
	isWatchRenewed bool
	// These three are set by ExpectDetachedWatch.
	detachesWatch          bool
	lostWatches, lostSlots []Digest
	// poolsWatch is set by ExpectPooledWatch.
	poolsWatch  bool
	caller      pooledCaller
	watchedKeys []slot
	// retainedRecords is set by RetainWatchedKeys and RecordWatchCommand.
	retainedRecords []RecordNumber
	// hasUnrecordedKeys is set once the watch has exceeded maxWatchedKeyCount.
	hasUnrecordedKeys bool
	// openSlots lists this history's entries in Guard.openWatches.
	openSlots []Digest
	// watchCommand is set by SetWatchCommand.
	watchCommand Digest
	// undelivered holds the digests that SettleUndelivered has made orphans.
	undelivered []Digest
	// The first answeredCount of the ended batches are answered. current still takes input.
	ended         []batch
	answeredCount int
	current       batch
	// burstSize counts the bytes since the socket was last empty between two requests.
	burstSize int
	inputAt   time.Time
	// timer is for the input that was read at inputAt.
	timer replyTimer
	// isWaiting is set while all input is parsed, and isBetweenRequests if that ended with a whole request.
	isWaiting, isBetweenRequests bool
	// isMultiplexed is set once a batch has begun before the previous one was answered.
	isMultiplexed, closesByReset bool
	// While isSuspended, unsettledCounts is this history's share of the Guard's.
	isSuspended     bool
	unsettledCounts map[Digest]int
}

// NewHistory returns the History of a new connection. Settle must follow its last record.
func (g *Guard) NewHistory(libraryTimeout time.Duration) *History {
	return &History{guard: g, libraryTimeout: libraryTimeout, watch: noSlot}
}

// BeginRead precedes each read from the client, which has sent requestCount requests so far.
func (h *History) BeginRead(requestCount uint64, isBetweenRequests bool) {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	h.current.requestCount, h.isWaiting, h.isBetweenRequests = requestCount, true, isBetweenRequests
}

// EndRead follows a read that has returned input. It reports whether that input belongs to no earlier pipeline.
func (h *History) EndRead(input Input, now time.Time) (startsBatch bool) {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	if h.isBetweenRequests && input.StartsBurst {
		isDelayed := !input.FollowsPause && now.Sub(h.inputAt) >= maxPartDelay
		if h.burstSize < minPartSize && (input.Size < minPartSize || isDelayed) {
			h.endBatchLocked()
		}
		h.burstSize = 0
	}
	if startsBatch = h.current.startedAt.IsZero(); startsBatch {
		h.current.startedAt = now
		if last := len(h.ended) - 1; last >= 0 {
			h.ended[last].isFollowed, h.isMultiplexed = true, h.isMultiplexed || !h.ended[last].isAnswered
		}
	}
	h.current.isAnswered, h.current.isLate = false, h.current.isLate || input.FollowsPause
	h.burstSize, h.inputAt, h.isWaiting = h.burstSize+input.Size, now, false
	h.timer = replyTimer{progressAt: now, probedAt: now, isLate: input.FollowsPause, isServerLate: input.FollowsPause}
	return startsBatch
}

// EndBatch says that no further request belongs to the current pipeline.
func (h *History) EndBatch() {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	h.endBatchLocked()
}

func (h *History) endBatchLocked() {
	previousRecord := h.forgottenCount
	if len(h.ended) > 0 {
		previousRecord = max(previousRecord, h.ended[len(h.ended)-1].lastRecord)
	}
	if h.current.lastRecord > previousRecord {
		h.ended = append(h.ended, h.current)
	}
	h.current = batch{}
}

// Advance says that the kernel has taken the replies to the first answeredCount requests. It forgets the writes whose replies are read.
func (h *History) Advance(answeredCount uint64, now time.Time) {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	for h.answeredCount < len(h.ended) && h.tryMarkAnsweredLocked(&h.ended[h.answeredCount], answeredCount, now) {
		h.answeredCount++
	}
	h.checkLatenessLocked(now)
	if h.isWaiting && h.tryMarkAnsweredLocked(&h.current, answeredCount, now) && h.isBetweenRequests && now.Sub(h.current.startedAt) >= h.libraryTimeout {
		h.endBatchLocked()
	}
	for ; !h.isSuspended && h.answeredCount > 0 && h.isReadLocked(&h.ended[0]) && !h.tryKeepDormantLocked(&h.ended[0]); h.answeredCount-- {
		h.forgetThroughLocked(h.ended[0].lastRecord)
		h.ended = h.ended[1:]
	}
}

func (h *History) isReadLocked(answered *batch) bool {
	now := h.guard.clock
	if now-answered.answeredAt < answered.getReadDelay() {
		return false
	}
	if h.readAt <= answered.answeredAt && h.probedAt < now {
		if h.probedAt = now; h.HasUnreadOutput == nil || !h.HasUnreadOutput() {
			h.readAt = now
		}
	}
	return h.readAt > answered.answeredAt
}

// tryKeepDormantLocked keeps the last batch of an idle connection for as long as the table has room.
func (h *History) tryKeepDormantLocked(oldest *batch) bool {
	if oldest.isFollowed || h.guard.table.countUsed() >= maxSlotCount/4 {
		return false
	}
	if !oldest.isDormant {
		oldest.isDormant = true
		for _, record := range h.records {
			if record != noSlot {
				h.guard.table.markDormant(record)
			}
		}
	}
	return true
}

func (h *History) tryMarkAnsweredLocked(marked *batch, answeredCount uint64, now time.Time) bool {
	if !marked.isAnswered && marked.requestCount <= answeredCount {
		marked.isAnswered, marked.answeredAt = true, h.guard.clock
		marked.isLate = marked.isLate || !marked.startedAt.IsZero() && now.Sub(marked.startedAt) >= h.libraryTimeout
	}
	return marked.isAnswered
}

func (h *History) forgetThroughLocked(last RecordNumber) {
	for ; h.forgottenCount < last; h.forgottenCount, h.records = h.forgottenCount+1, h.records[1:] {
		h.withdrawLocked(h.forgottenCount + 1)
	}
}

// RecordWrite must precede the submission of a write, an attempt of which may execute for maxLease.
// Unless canWait, VerdictReplay replaces VerdictUnsettled.
func (h *History) RecordWrite(digest Digest, maxLease time.Duration, canWait bool) (RecordNumber, Verdict) {
	g := h.guard
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isUnsettled := g.unsettledCounts[digest] > h.unsettledCounts[digest] || g.inherited[digest] && time.Since(g.openedAt) < maxLease
	if isUnsettled && canWait && !h.isSuspended { // Two suspended histories could wait for each other.
		return 0, VerdictUnsettled
	}
	if len(h.records) >= maxRecordCount || len(h.records) >= guaranteedRecordCount && g.table.countUsed() >= maxSlotCount/2 {
		h.forgetThroughLocked(h.forgottenCount + 1)
	}
	// A replay is recorded too, because the library may not read that answer either.
	recorded, verdict := g.takeOrphanLocked(digest), VerdictReplay
	if recorded == noSlot {
		if recorded = g.table.allocateSlot(digest); !isUnsettled {
			verdict = VerdictNew
		}
	}
	return h.appendRecordLocked(recorded), verdict
}

func (h *History) appendRecordLocked(recorded slot) RecordNumber {
	if h.isSuspended && recorded != noSlot {
		h.countUnsettledLocked(recorded, 1)
	}
	h.records = append(h.records, recorded)
	h.current.lastRecord = h.forgottenCount + RecordNumber(len(h.records))
	return h.current.lastRecord
}

// WaitAndRecordWrite follows VerdictUnsettled. It blocks until another verdict is known, or until deadline.
func (h *History) WaitAndRecordWrite(digest Digest, maxLease time.Duration, deadline time.Time) (number RecordNumber, verdict Verdict) {
	wakeup.PollUntil(context.Background(), func() bool {
		number, verdict = h.RecordWrite(digest, maxLease, time.Now().Before(deadline))
		return verdict != VerdictUnsettled
	})
	return number, verdict
}

func (h *History) countUnsettledLocked(record slot, count int) {
	digest := h.guard.table.getDigest(record)
	for _, counts := range []map[Digest]int{h.unsettledCounts, h.guard.unsettledCounts} {
		if counts[digest] += count; counts[digest] == 0 {
			delete(counts, digest)
		}
	}
}

// Withdraw forgets a write that certainly had no effect.
func (h *History) Withdraw(number RecordNumber) {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	h.withdrawLocked(number)
}

func (h *History) withdrawLocked(number RecordNumber) {
	if number <= h.forgottenCount {
		return
	}
	if record := &h.records[number-h.forgottenCount-1]; *record != noSlot {
		if h.isSuspended {
			h.countUnsettledLocked(*record, -1)
		}
		h.guard.table.freeSlot(*record)
		*record = noSlot
	}
}

// HasRecords reports whether the client could re-send any write.
func (h *History) HasRecords() bool {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	return len(h.records) > 0
}

// MayHaveUnreadReplies reports whether some write is unanswered, or was answered within readDelay.
func (h *History) MayHaveUnreadReplies() bool {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	last := &h.current
	if last.lastRecord == 0 && len(h.ended) > 0 {
		last = &h.ended[len(h.ended)-1]
	}
	return len(h.records) > 0 && (!last.isAnswered || h.guard.clock-last.answeredAt < readDelay)
}

// ExpectReset says that the client's library resets every connection that it closes.
func (h *History) ExpectReset() {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	h.closesByReset = true
}

// ExpectMultiplexing says that a request of the client does not show that it has read earlier replies.
func (h *History) ExpectMultiplexing() {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	h.isMultiplexed = true
}

// mayResend reports whether a library may re-send sent after the connection's ending.
func (h *History) mayResend(sent batch, ending Ending) bool {
	return !sent.isDormant && (ending == EndingAbort || !sent.isAnswered || sent.isLate) ||
		ending == EndingReset && !h.closesByReset && (h.isMultiplexed || !sent.isFollowed) ||
		h.timer.hasStalled() && !sent.isFollowed
}

// Suspend makes identical writes of other connections wait for Settle. Only the first call before Settle counts.
func (h *History) Suspend(ending Ending) {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	if h.abandonKeysLocked(); h.detachesWatch && ending == EndingClose && !h.hasUnrecordedKeys {
		h.setWatchLocked(0) // The client has probably exited, so only the watched slots are suspect.
	} else if h.detachesWatch {
		h.abandonWatchLocked()
	}
	if h.isSuspended {
		return
	}
	h.recordCloseLocked(ending)
	number := h.forgottenCount + 1
	h.unsettledCounts = map[Digest]int{}
	for _, earlier := range append(h.ended[:len(h.ended):len(h.ended)], h.current) {
		for ; number <= earlier.lastRecord; number++ {
			if !h.mayResend(earlier, ending) {
				h.withdrawLocked(number)
			} else if record := h.records[number-h.forgottenCount-1]; record != noSlot {
				h.countUnsettledLocked(record, 1)
			}
		}
	}
	for len(h.records) > 0 && h.records[0] == noSlot {
		h.forgetThroughLocked(h.forgottenCount + 1)
	}
	h.isSuspended = true
}

// Settle says that no recorded write can execute any more. They become orphans unless the client hasReadReplies.
func (h *History) Settle(hasReadReplies bool) {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	h.settleLocked(hasReadReplies)
}

// SettleUndelivered is Settle for an open connection whose replies the network loses.
func (h *History) SettleUndelivered() {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	for _, record := range h.records {
		if record != noSlot {
			h.undelivered = append(h.undelivered, h.guard.table.getDigest(record))
		}
	}
	h.settleLocked(false)
}

// ReclaimUndelivered undoes SettleUndelivered if the client has acknowledged the replies after all.
func (h *History) ReclaimUndelivered(socket Socket) {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	if len(h.undelivered) == 0 || h.isSuspended || !socket.IsOutputAcknowledged() {
		return
	}
	for _, digest := range h.undelivered {
		h.records = append(h.records, h.guard.takeOrphanLocked(digest))
	}
	h.current.lastRecord, h.undelivered = h.forgottenCount+RecordNumber(len(h.records)), nil
}

func (h *History) settleLocked(hasReadReplies bool) {
	if !hasReadReplies {
		h.guard.addOrphansLocked(h.records...)
		for index, record := range h.records {
			if h.isSuspended && record != noSlot {
				h.countUnsettledLocked(record, -1)
			}
			h.records[index] = noSlot
		}
	}
	h.forgetThroughLocked(h.forgottenCount + RecordNumber(len(h.records)))
	h.ended, h.answeredCount, h.isSuspended = nil, 0, false
}
