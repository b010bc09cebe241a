package command

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"

	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/writeset"
)

// A timeout writes nothing. An account sums its holds by deadline, in buckets, and whoever needs its held amount
// leaves out the buckets that the hold horizon has reached. A sweep then deletes those: a few with each
// hold, as many as a debit needs, and in the background for an account that has many.
//
//	bucket: prefixHoldBucket, slot (2 bytes), size of account (2), account, deadline (8) -> amount, is complete, expiry limits (uvarints); release 0.5.0 writes and reads only the amount
//	busy:   prefixBusyAccount, slot (2 bytes), account -> nothing

const (
	// holdBucketMs is the step to which deadlines are rounded up.
	holdBucketMs = 250
	// An account with busyBucketCount buckets is swept in the background.
	busyBucketCount = 32
	// maxSweptPerHold and maxSweptPerTick bound the buckets that one transaction sweeps although it need not.
	maxSweptPerHold = 4
	maxSweptPerTick = 512
)

// holdSummary describes the stored buckets of an account. The deadlines bound theirs.
type holdSummary struct {
	amount, bucketCount             int64
	firstDeadlineMs, lastDeadlineMs int64
}

func appendSlotPrefix(buffer []byte, prefix byte, key []byte) []byte {
	return binary.BigEndian.AppendUint16(append(buffer, prefix), uint16(hashslot.Compute(key)))
}

func appendBucketKey(buffer, key []byte, deadlineMs int64) []byte {
	buffer = append(binary.BigEndian.AppendUint16(appendSlotPrefix(buffer, prefixHoldBucket, key), uint16(len(key))), key...)
	return binary.BigEndian.AppendUint64(buffer, uint64(deadlineMs))
}

// holdBucket is the holds of one account that have one deadline.
type holdBucket struct {
	amount int64
	// limits are horizons up to which their records are kept. Unless isComplete, they omit the holds of release 0.5.0.
	limits     writeset.Horizons
	isComplete bool
}

func (b holdBucket) append(buffer []byte) []byte {
	return appendExpiryLimits(appendUvarints(buffer, uint64(b.amount), encodeBoolean(b.isComplete)), b.limits)
}

func decodeBucket(encoded []byte) holdBucket {
	input := decoder{remaining: encoded}
	bucket := holdBucket{amount: int64(input.readUvarint()), limits: NoExpiryLimits}
	if len(input.remaining) > 0 {
		bucket.isComplete, bucket.limits = input.readUvarint() == 1, input.readExpiryLimits()
	}
	return bucket
}

// addToBucket changes the amount that is held until deadlineMs. limits keeps the record of an added hold. The caller writes target.
func (e *execution) addToBucket(key []byte, target *account, deadlineMs, amount int64, limits writeset.Horizons) error {
	holds, bucketKey, bucket := &target.holds, appendBucketKey(e.elementKeyBuffer[:0], key, deadlineMs), holdBucket{limits: limits, isComplete: true}
	switch {
	case holds.bucketCount == 0:
		holds.firstDeadlineMs, holds.lastDeadlineMs = deadlineMs, deadlineMs
	case holds.bucketCount == 1 && amount == -holds.amount:
		bucket.amount = holds.amount
	case holds.firstDeadlineMs <= deadlineMs && deadlineMs <= holds.lastDeadlineMs:
		encoded, found, err := e.reader.GetElement(bucketKey, e.readBuffer[:0])
		if err != nil {
			return err
		}
		if found {
			bucket = decodeBucket(encoded)
		}
	}
	isNew := bucket.amount == 0
	holds.amount += amount
	if bucket.amount, bucket.limits = bucket.amount+amount, LimitHorizons(bucket.limits, limits); bucket.amount == 0 {
		holds.bucketCount--
		e.transaction.DeleteElement(bucketKey)
	} else {
		e.putElement(bucketKey, bucket.append(e.writeBuffer[:0]))
	}
	if isNew {
		holds.firstDeadlineMs, holds.lastDeadlineMs = min(holds.firstDeadlineMs, deadlineMs), max(holds.lastDeadlineMs, deadlineMs)
		if holds.bucketCount++; holds.bucketCount == busyBucketCount {
			e.putElement(append(appendSlotPrefix(nil, prefixBusyAccount, key), key...), nil)
		}
	}
	return nil
}

// listExpiredBuckets visits the buckets of source up to the hold horizon, oldest first, until visit returns false.
func (e *execution) listExpiredBuckets(key []byte, source *account, visit func(deadlineMs, amount int64) bool) (horizonMs int64, err error) {
	if source.holds.bucketCount == 0 {
		return 0, nil
	}
	if horizonMs, err = e.getHoldHorizon(); err != nil || horizonMs < source.holds.firstDeadlineMs {
		return horizonMs, err
	}
	lower, upper := appendBucketKey(nil, key, source.holds.firstDeadlineMs), appendBucketKey(nil, key, horizonMs+1)
	return horizonMs, e.reader.IterateElements(lower, upper, false, func(bucketKey, value []byte) bool {
		amount, _ := binary.Uvarint(value)
		return visit(int64(binary.BigEndian.Uint64(bucketKey[len(bucketKey)-8:])), int64(amount))
	})
}

// computeHeld returns the sum of the holds of source that have not ended.
func (e *execution) computeHeld(key []byte, source *account) (int64, error) {
	held := source.holds.amount
	_, err := e.listExpiredBuckets(key, source, func(_, amount int64) bool {
		held -= amount
		return true
	})
	return held, err
}

// sweepHolds removes expired buckets while shouldContinue, which gets their count so far. The caller writes target if there were any.
func (e *execution) sweepHolds(key []byte, target *account, shouldContinue func(sweptCount int) bool) (sweptCount int, err error) {
	var deadlines []int64
	holds, nextDeadlineMs := &target.holds, int64(0)
	horizonMs, err := e.listExpiredBuckets(key, target, func(deadlineMs, amount int64) bool {
		if !shouldContinue(len(deadlines)) {
			nextDeadlineMs = deadlineMs
			return false
		}
		deadlines, holds.amount = append(deadlines, deadlineMs), holds.amount-amount
		return true
	})
	for _, deadlineMs := range deadlines {
		e.transaction.DeleteElement(appendBucketKey(e.elementKeyBuffer[:0], key, deadlineMs))
	}
	holds.bucketCount -= int64(len(deadlines))
	holds.firstDeadlineMs = max(holds.firstDeadlineMs, cmp.Or(nextDeadlineMs, horizonMs+1))
	return len(deadlines), err
}

// sweepBusyAccounts continues its round through the accounts that have many buckets.
func (e *execution) sweepBusyAccounts() error {
	const accountOffset = 3
	marks, _, err := e.listNextElements(prefixBusyAccount, &e.primary.busyAccountCursor)
	for remainingCount := maxSweptPerTick; len(marks) > 0 && err == nil; marks = marks[1:] {
		key := marks[0][accountOffset:]
		if remainingCount == 0 {
			e.primary.busyAccountCursor = bytes.Clone(marks[0][1:])
			break
		}
		if e.primary.GetOwnership != nil && e.primary.GetOwnership().Excludes(hashslot.Compute(key)) {
			continue
		}
		var target *account
		if target, err = e.readAccount(key); err != nil {
			break
		}
		var sweptCount int
		if sweptCount, err = e.sweepHolds(key, target, func(count int) bool { return count < remainingCount }); sweptCount > 0 {
			remainingCount -= sweptCount
			e.putAccount(key, target)
		}
		if target.holds.bucketCount < busyBucketCount {
			e.transaction.DeleteElement(marks[0])
		}
	}
	return err
}

// canHold reports whether the held amount of target stays a 64-bit integer.
func canHold(target *account, amount int64) bool { return target.holds.amount <= math.MaxInt64-amount }
