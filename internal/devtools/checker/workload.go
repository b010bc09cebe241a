package checker

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/model/gtid"
)

const (
	// writesPerRegister bounds the search of porcupine, which is exponential in
	// the number of concurrent operations. Reads go to the most recent registers.
	writesPerRegister   = 6
	recentRegisterCount = 4
	// recentPaymentCount is how far back duplicates and payment reads reach.
	recentPaymentCount = 32
	retryQueueSize     = 256
	// oldPaymentInterval is the number of payments for each one that is repeated before and after its expiry.
	oldPaymentInterval = 257
)

// The mixes of operations. Each entry is equally likely.
var (
	writeMix   = []Kind{KindTransfer, KindTransfer, KindTransfer, KindSetRegister}
	readMix    = []Kind{KindReadPayment, KindReadBalances, KindGetRegister}
	replicaMix = []Kind{KindReplicaRead, KindReplicaRead, KindReplicaCounters}
	// tokenMix has reads without a token too, which must not go back on their connection.
	tokenMix        = []Kind{KindTokenRead, KindTokenRead, KindTokenRead, KindForeignRead, KindReplicaRead}
	counterMix      = []Kind{KindIncrement, KindIncrement, KindWatchedIncrement, KindReadCounters}
	primaryMix      = slices.Concat(writeMix, writeMix, readMix, []Kind{kindSwapRegister})
	relayedWriteMix = append([]Kind{KindPlainWrite, KindPlainWrite, KindIncrement, kindSwapRegister}, writeMix...)
)

// workload chooses operations. All keys share one hash tag that is unique to the run.
type workload struct {
	// mutex guards Keys.PaymentTimes. The rest of Keys, isRestricted and precedesUpgrade are set before the load starts.
	Keys
	// isRestricted says that the account has the payments role, and precedesUpgrade that the shard had no ATOMIC at the start.
	isRestricted, precedesUpgrade           bool
	shard                                   int
	startedAt                               time.Time
	hasExpiry, followsSplits, hasSpareNodes bool

	mutex           sync.Mutex
	hasAtomic       bool
	random          *mathrand.Rand
	payments        []Payment
	isDeclined      map[int]bool
	plainWriteCount int
	// retries holds payments whose last attempt had no final outcome.
	retries            chan int
	registerWriteCount int
	lastAcknowledged   gtid.GTID
	// shardOffset is how far the shard of that acknowledgement is above shard.
	shardOffset int
	increments  []increment
	// counterValue is the highest that a reply has shown.
	counterValue       int64
	incrementRetries   chan int
	isIncrementUnknown map[int]bool
}

func newWorkload(options Options) *workload {
	w := &workload{
		shard:              options.Shard,
		random:             mathrand.New(mathrand.NewPCG(options.Seed, uint64(options.Shard))),
		retries:            make(chan int, retryQueueSize),
		incrementRetries:   make(chan int, retryQueueSize),
		followsSplits:      options.FollowsSplits,
		hasSpareNodes:      options.HasSpareNodes,
		startedAt:          time.Now(),
		hasExpiry:          options.PaymentRetention > 0,
		isDeclined:         map[int]bool{},
		isIncrementUnknown: map[int]bool{},
	}
	w.Prefix = options.drawHashTag(options.Shard)
	w.Memo = make([]byte, options.MemoSize)
	_, _ = rand.Read(w.Memo) // It never fails.
	return w
}

func (w *workload) formatKey(space string, index int) string {
	return fmt.Sprintf("%s%s%d", w.Prefix, space, index)
}

// formatPaymentKey returns a key that ends in a UUIDv7, which every value of payment_ids accepts.
func (w *workload) formatPaymentKey(space string, payment int) string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	timeMs := w.PaymentTimes[payment]
	return fmt.Sprintf("%s:%08x-%04x-7000-8000-%012x", w.formatKey(space, payment), timeMs>>16, timeMs&0xffff, payment)
}

// generateOperation returns an operation of one of the kinds in mix.
func (w *workload) generateOperation(mix []Kind) Operation {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	operation := Operation{Kind: mix[w.random.IntN(len(mix))]}
	if operation.Kind == KindReadPayment && len(w.payments) == 0 {
		operation.Kind = KindReadBalances
	}
	if operation.Kind == KindForeignRead && w.lastAcknowledged.Sequence == 0 {
		operation.Kind = KindReplicaRead
	}
	switch operation.Kind {
	case KindIncrement, KindWatchedIncrement, KindRESP3Increment:
		w.chooseIncrement(&operation)
	case KindForeignRead:
		operation.GTID = gtid.GTID{Epoch: w.lastAcknowledged.Epoch + 1, Sequence: w.lastAcknowledged.Sequence}
		if operation.ShardOffset = w.shardOffset; w.hasSpareNodes && w.shardOffset == 0 {
			operation.GTID.Epoch = w.lastAcknowledged.Epoch - 1 // A child takes any later token of its source for the fork.
		}
	case KindTransfer:
		operation.Payment = w.choosePaymentToSend()
		operation.isAtomic = w.chooseAtomic()
	case KindReadPayment:
		operation.Payment = w.chooseRecentPayment()
	case KindPlainWrite:
		operation.PlainWrite, operation.isAtomic = w.plainWriteCount, w.hasAtomic && w.isRestricted
		w.plainWriteCount++
	case KindSetRegister, kindSwapRegister:
		w.chooseRegisterWrite(&operation)
	case KindGetRegister:
		operation.Register = max(0, w.registerWriteCount/writesPerRegister-w.random.IntN(recentRegisterCount))
	case KindTokenRead:
		operation.GTID, operation.ShardOffset = w.lastAcknowledged, w.shardOffset
	}
	return operation
}

// chooseRegisterWrite makes a conditional write expect the value of the register's previous write.
func (w *workload) chooseRegisterWrite(operation *Operation) {
	operation.Register, operation.isAtomic = w.registerWriteCount/writesPerRegister, w.chooseAtomic()
	if operation.Kind == kindSwapRegister && w.hasAtomic {
		operation.Expected, operation.isAtomic = new(int64), true
		if w.registerWriteCount%writesPerRegister > 0 {
			*operation.Expected = int64(w.registerWriteCount)
		}
	}
	w.registerWriteCount++
	operation.Kind, operation.Value = KindSetRegister, int64(w.registerWriteCount)
}

// choosePaymentToSend mostly creates a payment, and otherwise repeats one. Many
// refused and unknown payments are never repeated, so their fate stays visible.
func (w *workload) choosePaymentToSend() int {
	switch choice := w.random.IntN(16); {
	case choice == 0 && len(w.payments) > 0:
		return w.chooseRecentPayment()
	case choice == 1 && len(w.retries) > 0:
		return <-w.retries
	case choice == 2 && len(w.payments) > 0 && w.hasExpiry:
		return w.random.IntN(len(w.payments)) / oldPaymentInterval * oldPaymentInterval
	}
	w.PaymentTimes = append(w.PaymentTimes, w.startedAt.Add(time.Since(w.startedAt)).UnixMilli())
	from := w.random.IntN(accountCount)
	to := (from + 1 + w.random.IntN(accountCount-1)) % accountCount
	w.payments = append(w.payments, Payment{Terms: Terms{from, to, maxAmount - w.random.Int64N(maxAmount-feeAmount)}, Outcome: OutcomeAbsent})
	return len(w.payments) - 1
}

func (w *workload) chooseRecentPayment() int {
	return len(w.payments) - 1 - w.random.IntN(min(len(w.payments), recentPaymentCount))
}

// observeOutcome lets later operations depend on a finished one.
func (w *workload) observeOutcome(operation *Operation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if operation.IsAcknowledgement() && operation.GTID.Sequence > w.lastAcknowledged.Sequence {
		w.lastAcknowledged, w.shardOffset = operation.GTID, operation.ShardOffset
	}
	w.hasAtomic = w.hasAtomic || operation.Error == formCode
	if operation.isCounterTransaction() && operation.isAnswered() {
		w.counterValue = max(w.counterValue, operation.Value)
	}
	if operation.isIncrement() && operation.Kind != KindRESP3Increment {
		w.observeIncrement(operation)
	}
	isNewDecline := operation.Outcome == OutcomeDeclined && !w.isDeclined[operation.Payment]
	if isNewDecline {
		w.isDeclined[operation.Payment] = true
	}
	if (isNewDecline || operation.Kind == KindTransfer && operation.Outcome == OutcomeUnknown && operation.Route != RouteAbandoned) && len(w.retries) < cap(w.retries) {
		w.retries <- operation.Payment
	}
}

func (w *workload) getTerms(payment int) Terms {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.payments[payment].Terms
}
