// Package load generates load and measures it, for any database. Cascade's
// benchmark and the drivers of the systems it is compared with share it, so
// they send the same payments and count latency in the same way.
package load

import (
	"encoding/binary"
	"encoding/hex"
	"iter"
	"math/rand/v2"
	"runtime"
	"sync"
)

const (
	// OpeningBalance is high enough that only the payments meant to be are declined.
	OpeningBalance = 1_000_000_000_000
	// DeclinedAmount is the amount of those.
	DeclinedAmount = 1000 * OpeningBalance
	// MemoSize is the length of a payment's incompressible memo.
	MemoSize = 100
	// ZipfExponent is that of the payees' popularity.
	ZipfExponent = 0.99

	maxAmount = 1000
	// One payment in duplicatePeriod repeats one of the duplicateWindow before it.
	duplicatePeriod = 200
	duplicateWindow = 10_000
	// In a cold workload, one payment in declinePeriod is declined.
	declinePeriod = 100
	// rankMultiplier is a prime that scatters popular accounts over all numbers.
	rankMultiplier = 2654435761
)

// Payment is a transfer between two numbered accounts.
type Payment struct {
	// Index is that of the original in its workload.
	Index    uint64
	ID       [16]byte
	From, To int
	Amount   int64
	Memo     [MemoSize]byte
}

// HexID returns the payment's id as 32 hexadecimal digits.
func (p *Payment) HexID() string {
	return hex.EncodeToString(p.ID[:])
}

// Workload is an endless sequence of payments with random ids and memos,
// uniform sources, Zipf 0.99 destinations and 0.5% duplicates. Each payment is
// a function of the seed and its index, so checking a run stores none of them.
type Workload struct {
	// IsCold adds 1% declines, and makes a duplicate repeat a payment of any age.
	IsCold bool

	seed         uint64
	accountCount int
	destinations Zipf
}

// NewWorkload returns the workload of seed. accountCount must be at least 2.
func NewWorkload(seed uint64, accountCount int) *Workload {
	return &Workload{seed: seed, accountCount: accountCount, destinations: NewZipf(accountCount, ZipfExponent)}
}

// AccountCount returns the number of accounts, which are numbered from 0.
func (w *Workload) AccountCount() int {
	return w.accountCount
}

// Payment returns the payment at index. A duplicate equals its original.
func (w *Workload) Payment(index uint64) Payment {
	var source rand.PCG
	for {
		distance := w.seedSource(&source, index)
		if distance == 0 {
			break
		}
		index -= distance
	}
	payment := w.drawTransfer(&source)
	payment.Index = index
	FillRandom(&source, payment.ID[:])
	FillRandom(&source, payment.Memo[:])
	return payment
}

// CountOriginals returns how many of the first paymentCount payments are not
// duplicates.
func (w *Workload) CountOriginals(paymentCount uint64) (originalCount int) {
	var source rand.PCG
	for index := range paymentCount {
		if w.seedSource(&source, index) == 0 {
			originalCount++
		}
	}
	return originalCount
}

// ListPaid yields every step-th payment from first up to end, unless it is a duplicate or declined. They have no ID or Memo.
func (w *Workload) ListPaid(first, end, step uint64) iter.Seq[Payment] {
	return func(yield func(Payment) bool) {
		var source rand.PCG
		for index := first; index < end; index += step {
			if w.seedSource(&source, index) != 0 {
				continue
			}
			payment := w.drawTransfer(&source)
			if payment.Index = index; payment.Amount != DeclinedAmount && !yield(payment) {
				return
			}
		}
	}
}

// ComputeBalances returns every account's balance after the first
// paymentCount payments.
func (w *Workload) ComputeBalances(paymentCount uint64) []int64 {
	const maxWorkerCount = 8 // Each worker holds one int64 per account.
	changes := make([][]int64, min(runtime.GOMAXPROCS(0), maxWorkerCount))
	var group sync.WaitGroup
	for worker := range changes {
		group.Go(func() {
			change := make([]int64, w.accountCount)
			for payment := range w.ListPaid(uint64(worker), paymentCount, uint64(len(changes))) {
				change[payment.From] -= payment.Amount
				change[payment.To] += payment.Amount
			}
			changes[worker] = change
		})
	}
	group.Wait()
	balances := make([]int64, w.accountCount)
	for account := range balances {
		balances[account] = OpeningBalance
		for _, change := range changes {
			balances[account] += change[account]
		}
	}
	return balances
}

// seedSource starts the random stream of index. It returns the distance back
// to the payment that this one duplicates, or 0 if it is an original.
func (w *Workload) seedSource(source *rand.PCG, index uint64) (distance uint64) {
	source.Seed(Hash(w.seed, index), Hash(index, ^w.seed))
	if source.Uint64()%duplicatePeriod != 0 || index == 0 {
		return 0
	}
	if w.IsCold {
		return 1 + source.Uint64()%index
	}
	return 1 + source.Uint64()%min(index, duplicateWindow)
}

func (w *Workload) drawTransfer(source *rand.PCG) Payment {
	accountCount := uint64(w.accountCount)
	to := w.destinations.DrawRank(source) * rankMultiplier % accountCount
	from := (to + 1 + source.Uint64()%(accountCount-1)) % accountCount
	payment := Payment{From: int(from), To: int(to), Amount: int64(1 + source.Uint64()%maxAmount)}
	if w.IsCold && source.Uint64()%declinePeriod == 0 {
		payment.Amount = DeclinedAmount
	}
	return payment
}

// FillRandom overwrites buffer with bytes from source.
func FillRandom(source *rand.PCG, buffer []byte) {
	for len(buffer) > 0 {
		var word [8]byte
		binary.LittleEndian.PutUint64(word[:], source.Uint64())
		buffer = buffer[copy(buffer, word[:]):]
	}
}

// Hash returns a pseudo-random function of two numbers.
func Hash(first, second uint64) uint64 {
	var source rand.PCG
	source.Seed(first, second)
	source.Seed(source.Uint64(), second)
	return source.Uint64()
}
