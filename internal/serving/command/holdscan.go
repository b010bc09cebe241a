package command

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/writeset"
)

// No live hold's record may expire. Each bucket bounds the horizons that keep the records of its holds, so a scan of the
// buckets bounds them for the shard. Release 0.5.0 has stored no such bounds, and has expired live holds. For its
// buckets the scan reads all records once, and corrects each bucket to the holds that it has found.

const (
	// maxCorrectionCount bounds the memory of a scan. A further one corrects the other buckets.
	maxCorrectionCount = 1 << 20
	scannedKeyCount    = 4096
)

// HoldScan is the result of ScanHolds.
type HoldScan struct {
	// Limits are the highest horizons that expire no hold which was live in the scanned state.
	Limits writeset.Horizons
	// Corrections is for CorrectHolds. IsPartial says that more buckets need one.
	Corrections []BucketCorrection
	IsPartial   bool
}

// BucketCorrection completes a bucket of release 0.5.0.
type BucketCorrection struct {
	key string
	// LostAmount is that of its holds whose records have expired, so that nobody can capture or release them.
	LostAmount int64
	limits     writeset.Horizons
}

// ScanHolds reads every bucket of snapshot, and every key if a live one is incomplete. It may be called on any goroutine.
func ScanHolds(snapshot Reader) (HoldScan, error) {
	clock, _, err := readLedgerClock(snapshot)
	if err != nil {
		return HoldScan{}, err
	}
	scan, incomplete := HoldScan{Limits: NoExpiryLimits}, map[string]*BucketCorrection{}
	err = snapshot.IterateElements([]byte{prefixHoldBucket}, []byte{prefixHoldBucket + 1}, false, func(key, value []byte) bool {
		if _, deadlineMs := decodeBucketKey(key); deadlineMs <= clock.holdHorizonMs {
			return true
		}
		bucket := decodeBucket(value)
		switch scan.Limits = LimitHorizons(scan.Limits, bucket.limits); {
		case bucket.isComplete:
		case len(incomplete) == maxCorrectionCount:
			scan.IsPartial = true
		default:
			correction := &BucketCorrection{string(key), bucket.amount, NoExpiryLimits}
			incomplete[correction.key] = correction
		}
		return true
	})
	if err != nil || len(incomplete) == 0 {
		return scan, err
	}
	err = visitLiveHolds(snapshot, clock.holdHorizonMs, func(live hold, limits writeset.Horizons) {
		scan.Limits = LimitHorizons(scan.Limits, limits)
		if correction := incomplete[string(appendBucketKey(nil, live.terms.from, live.deadlineMs))]; correction != nil {
			correction.LostAmount, correction.limits = correction.LostAmount-live.terms.amount, LimitHorizons(correction.limits, limits)
		}
	})
	for _, key := range slices.Sorted(maps.Keys(incomplete)) {
		scan.Corrections = append(scan.Corrections, *incomplete[key])
	}
	return scan, err
}

// visitLiveHolds visits each hold that has not ended, with the highest horizons that keep its record.
func visitLiveHolds(snapshot Reader, horizonMs int64, visit func(hold, writeset.Horizons)) (err error) {
	type candidate struct {
		key    []byte
		limits writeset.Horizons
	}
	e := &execution{reader: snapshot}
	for cursor, isFirst := uint64(0), true; err == nil && (isFirst || cursor != 0); isFirst = false {
		var candidates []candidate
		var decodeErr error
		cursor, err = snapshot.ScanKeys(cursor, scannedKeyCount, func(key, encoded []byte) {
			// Any other value is no payment, and the record of a hold's end has a reserved key.
			if value, err := decodeValue(encoded); err == nil && value.kind == kindPayment && !IsReservedKey(key) {
				record, err := decodePaymentRecord(value)
				if decodeErr = cmp.Or(decodeErr, err); record.status == paymentHeld && record.deadlineMs > horizonMs {
					candidates = append(candidates, candidate{bytes.Clone(key), computeExpiryLimits(key, record.gtid.Sequence, value.encoding == kindTimedPayment)})
				}
			}
		})
		for err = cmp.Or(err, decodeErr); len(candidates) > 0 && err == nil; candidates = candidates[1:] {
			var found hold
			if found, err = e.readHold(candidates[0].key); err == nil && found.status == paymentHeld {
				visit(found, candidates[0].limits)
			}
		}
	}
	return err
}

// CorrectHolds applies corrections in transaction. They must be from a scan of this interpreter's history. An error is as for Execute.
func (i *Interpreter) CorrectHolds(transaction Transaction, corrections []BucketCorrection) (err error) {
	e := i.begin(transaction, nil)
	for index := 0; index < len(corrections) && err == nil; index++ {
		err = e.correctBucket(corrections[index])
	}
	if err != nil {
		e.rollBack()
	}
	i.state.watches.commitModified()
	return err
}

// correctBucket skips a bucket that is gone or complete, and one whose records the cleanup after a split may have deleted.
func (e *execution) correctBucket(correction BucketCorrection) error {
	bucketKey := []byte(correction.key)
	key, deadlineMs := decodeBucketKey(bucketKey)
	encoded, found, err := e.reader.GetElement(bucketKey, nil)
	if err != nil || !found || e.primary.GetOwnership != nil && e.primary.GetOwnership().Excludes(hashslot.Compute(key)) {
		return err
	}
	bucket := decodeBucket(encoded)
	if bucket.isComplete {
		return nil
	}
	bucket.limits, bucket.isComplete = LimitHorizons(bucket.limits, correction.limits), true
	if e.putElement(bucketKey, bucket.append(nil)); correction.LostAmount <= 0 {
		return nil
	}
	payer, err := e.readAccount(key)
	if err == nil {
		err = e.addToBucket(key, payer, deadlineMs, -correction.LostAmount, NoExpiryLimits)
		e.putAccount(key, payer)
	}
	return err
}

// TakeHoldLimits returns the highest horizons that keep the holds which this interpreter has placed since the last call.
func (i *Interpreter) TakeHoldLimits() writeset.Horizons {
	cache := &i.state.ledgerClock
	placed := cache.placedLimits
	if cache.placedLimits = nil; placed == nil {
		return NoExpiryLimits
	}
	return *placed
}

func (c *ledgerClockCache) recordPlacedHold(limits writeset.Horizons) {
	if c.placedLimits == nil {
		c.placedLimits = new(NoExpiryLimits)
	}
	*c.placedLimits = LimitHorizons(*c.placedLimits, limits)
}

func decodeBucketKey(bucketKey []byte) (account []byte, deadlineMs int64) {
	const accountOffset, deadlineSize = 5, 8
	return bucketKey[accountOffset : len(bucketKey)-deadlineSize], int64(binary.BigEndian.Uint64(bucketKey[len(bucketKey)-deadlineSize:]))
}
