package exporter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/tools/ledgerfile"
)

const (
	retryInterval = 100 * time.Millisecond
	// retryTimeout bounds the wait for a replica that answers, and for the outcome of a payment from before the export.
	retryTimeout = time.Minute
	// readBatchSize bounds the reads that one refusal wastes.
	readBatchSize = 512
	// cursorBits is the number of a cursor's high bits that measure the progress of a scan.
	cursorBits = 20
	// An export runs about 2^maxScanBits scans at once, and at least two for each shard.
	maxScanBits = 3
)

// shardExport reads one shard.
type shardExport struct {
	*exporter
	index      int
	routingKey string
	// firstEpoch is that of the first committed token.
	firstEpoch gtid.Epoch
	// The scan writes the payments up to scanStart, and the feed the later ones.
	scanStart client.Token
	// position is how far the feed has been read. It must reach the sequence of required.
	position, required client.Token
	changes            map[string]*balanceChange
}

// balanceChange is what the feed has written to a key.
type balanceChange struct {
	isBalance bool
	balance   int64
	// settings holds those that were written, by name.
	settings map[string]string
}

// applyTo reports whether account is still a balance.
func (c *balanceChange) applyTo(account *ledgerfile.Account) bool {
	if account.Balance = c.balance; c.settings != nil {
		account.Currency, account.Frozen = c.settings["currency"], c.settings["frozen"]
		account.Floor, _ = strconv.ParseInt(c.settings["floor"], 10, 64) // The feed has formatted it.
	}
	return c.isBalance
}

func (s *shardExport) startFeed(ctx context.Context) (err error) {
	s.position, err = s.readCommittedToken(ctx)
	return err
}

func (s *shardExport) startScan(ctx context.Context) (err error) {
	s.scanStart, err = s.readCommittedToken(ctx)
	return err
}

// readBatch is Client.ReadBatch. It repeats the commands that an overload or a rate limit refuses, until none has succeeded for retryTimeout.
func (x *exporter) readBatch(ctx context.Context, commands [][]string) []client.Reply {
	replies := make([]client.Reply, 0, len(commands))
	for deadline := time.Now().Add(retryTimeout); len(replies) < len(commands); {
		page := x.cluster.ReadBatch(ctx, commands[len(replies):min(len(replies)+readBatchSize, len(commands))])
		refusedIndex := slices.IndexFunc(page, func(reply client.Reply) bool { return errors.Is(reply.Error(), client.ErrOverloaded) })
		if refusedIndex != 0 {
			deadline = time.Now().Add(retryTimeout)
		}
		if refusedIndex >= 0 && time.Now().Before(deadline) && wakeup.Sleep(ctx, retryInterval) {
			page = page[:refusedIndex]
		}
		replies = append(replies, page...)
	}
	return replies
}

// readPage repeats the request while no replica answers it.
func (s *shardExport) readPage(ctx context.Context, cursor string) client.Reply {
	for deadline := time.Now().Add(retryTimeout); ; {
		reply := s.cluster.ReadAfter(ctx, s.scanStart, "CASCADE.EXPORT", s.routingKey, cursor)
		isTransient := reply.NonValkeyError() != nil || errors.Is(reply.Error(), client.ErrStale) || errors.Is(reply.Error(), client.ErrOverloaded)
		if !isTransient || time.Now().After(deadline) || !wakeup.Sleep(ctx, retryInterval) {
			return reply
		}
	}
}

// scanKeys scans several ranges of hashes at once, because each record costs a disk read.
func (s *shardExport) scanKeys(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	rangeBits := max(maxScanBits-bits.Len(uint(len(s.shards)-1)), 1)
	for index := range uint64(1) << rangeBits {
		group.Go(func() error { return s.scanRange(ctx, index<<(64-rangeBits), (index+1)<<(64-rangeBits)-1) })
	}
	return group.Wait()
}

// scanRange relies on a cursor being the XXH3 hash of the first key to visit.
func (s *shardExport) scanRange(ctx context.Context, first, last uint64) error {
	var pending []ledgerfile.Payment
	isOwn := func(fields []string) bool {
		return len(fields) == 0 || xxh3.HashString(fields[0]) <= last && s.getOwner(fields[0]) == s
	}
	for isDone := false; !isDone; {
		page, err := routing.ParseArray(s.readPage(ctx, strconv.FormatUint(first, 10)), 3)
		if err != nil {
			return fmt.Errorf("scan from cursor=%d: %w", first, err)
		}
		cursor, _ := page[0].ToString()
		balanceRows, balanceErr := page[1].ToArray()
		paymentRows, paymentErr := page[2].ToArray()
		next, err := strconv.ParseUint(cursor, 10, 64)
		err = errors.Join(err, balanceErr, paymentErr)
		s.mutex.Lock()
		for index := 0; index < len(balanceRows) && err == nil; index++ {
			fields, _ := balanceRows[index].AsStrSlice() // parseAccount checks their number.
			var account ledgerfile.Account
			if account, err = parseAccount(fields); err == nil && isOwn(fields) {
				s.scanned.WriteAccount(account)
			}
		}
		for index := 0; index < len(paymentRows) && err == nil; index++ {
			if fields, _ := paymentRows[index].AsStrSlice(); isOwn(fields) {
				pending, err = s.addScannedPayment(fields, pending)
			}
		}
		end := min(next-1, last) // The last cursor is 0.
		s.scannedShare += int64(end>>(64-cursorBits)) - int64(first>>(64-cursorBits))
		if first, isDone = next, end == last; isDone {
			s.scannedShare++
		}
		s.OnProgress("exporting", s.scannedShare, int64(len(s.shards))<<cursorBits)
		if s.mutex.Unlock(); err != nil {
			return err
		}
	}
	return s.waitForOutcomes(ctx, pending)
}

var errMalformedRow = errors.New("a row of the scan has too few fields")

func parseAccount(fields []string) (ledgerfile.Account, error) {
	if len(fields) <= ledgerfile.AccountFrozen {
		return ledgerfile.Account{}, errMalformedRow
	}
	balance, balanceErr := strconv.ParseInt(fields[ledgerfile.AccountBalance], 10, 64)
	floor, floorErr := strconv.ParseInt(fields[ledgerfile.AccountFloor], 10, 64)
	return ledgerfile.Account{Key: fields[ledgerfile.AccountKey], Currency: fields[ledgerfile.AccountCurrency], Balance: balance, Floor: floor, Frozen: fields[ledgerfile.AccountFrozen]},
		errors.Join(balanceErr, floorErr)
}

// addScannedPayment writes the payment, leaves it to the feed, or appends it to pending.
func (s *shardExport) addScannedPayment(fields []string, pending []ledgerfile.Payment) ([]ledgerfile.Payment, error) {
	const sequenceIndex = ledgerfile.PaymentStatus + 1
	if len(fields) <= sequenceIndex {
		return pending, errMalformedRow
	}
	amount, amountErr := strconv.ParseInt(fields[ledgerfile.PaymentAmount], 10, 64)
	timeMs, timeErr := strconv.ParseInt(fields[ledgerfile.PaymentTime], 10, 64)
	sequence, sequenceErr := strconv.ParseUint(fields[sequenceIndex], 10, 64)
	payment := ledgerfile.Payment{
		Key: fields[ledgerfile.PaymentKey], From: fields[ledgerfile.PaymentFrom], To: fields[ledgerfile.PaymentTo], Amount: amount, TimeMs: timeMs, Memo: fields[ledgerfile.PaymentMemo], Status: "ok",
		Sequence: int64(sequence),
	}
	switch err := errors.Join(amountErr, timeErr, sequenceErr); {
	case err != nil || sequence > uint64(s.scanStart.Sequence):
		return pending, err
	case fields[ledgerfile.PaymentStatus] != payment.Status:
		return append(pending, payment), nil
	}
	s.addPayment(payment)
	return pending, nil
}

// waitForOutcomes writes those of pending that get credited. A credit may precede the feeds, so only the payer's shard can tell.
func (s *shardExport) waitForOutcomes(ctx context.Context, pending []ledgerfile.Payment) error {
	for deadline := time.Now().Add(retryTimeout); len(pending) > 0; {
		if time.Now().After(deadline) || !wakeup.Sleep(ctx, retryInterval) {
			return fmt.Errorf(`payment_count=%d, such as payment_key=%q to=%q, are pending since before the export; see "cascade status"`, len(pending), pending[0].Key, pending[0].To)
		}
		commands := make([][]string, len(pending))
		for index, payment := range pending {
			commands[index] = []string{"HGET", payment.Key, "status"}
		}
		for index, reply := range s.readBatch(ctx, commands) {
			status, err := reply.ToString()
			if err != nil && !errors.Is(err, client.ErrNotFound) {
				return err
			}
			if pending[index].Status = status; status == "ok" {
				s.mutex.Lock()
				s.addPayment(pending[index])
				s.mutex.Unlock()
			}
		}
		pending = slices.DeleteFunc(pending, func(payment ledgerfile.Payment) bool { return payment.Status != "pending" })
	}
	return nil
}

// followUntil reads the feed up to a point after done was closed.
func (s *shardExport) followUntil(ctx context.Context, done <-chan struct{}) (err error) {
	for isLast := false; !isLast && err == nil; {
		select {
		case <-done:
			isLast = true
		case <-time.After(retryInterval):
		}
		if s.required, err = s.readCommittedToken(ctx); err == nil {
			err = s.readRequired(ctx)
		}
	}
	return err
}

// readRequired applies the feed up to required, and no further.
func (s *shardExport) readRequired(ctx context.Context) error {
	if s.position.Sequence >= s.required.Sequence {
		return nil
	}
	for change, err := range s.cluster.Changes(ctx, s.index, client.ChangeOptions{After: new(s.position)}) {
		if err != nil {
			return err
		}
		if change.Token.Sequence > s.required.Sequence {
			break
		}
		if s.position = change.Token; !s.applyChange(change) {
			return fmt.Errorf(`"cascade reconcile --repair" has changed payments at token=%s; run the export again`, change.Token)
		}
	}
	if s.position.Sequence < s.required.Sequence { // The rest are transactions without a line.
		s.position = s.required
	}
	return nil
}

// applyChange returns false for a change that an export cannot follow.
func (s *shardExport) applyChange(change client.Change) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, write := range change.Writes {
		if s.getOwner(write.Key) != s { // The cleanup of an earlier split.
			continue
		}
		changed := s.changes[write.Key]
		switch write.Operation {
		case "set", "del":
			if changed == nil {
				changed = new(balanceChange)
				s.changes[write.Key] = changed
			}
			changed.balance, changed.isBalance = resp.ParseInteger([]byte(write.Value))
		case "account": // It follows a "set".
			if changed.settings == nil {
				changed.settings = map[string]string{}
			}
			changed.settings[write.Member] = write.Value
		}
	}
	for _, step := range change.Payments {
		payment := ledgerfile.Payment{Key: step.Key, From: step.From, To: step.To, Amount: step.Amount, TimeMs: cmp.Or(step.TimeMs, change.Time.UnixMilli()), Memo: step.Memo, Status: "ok"}
		payment.Sequence = int64(change.Token.Sequence)
		debit, isDebited := s.debits[step.Key]
		switch isNew := change.Token.Sequence > s.scanStart.Sequence; {
		case step.Status == "reversed":
			return false
		case step.Status == "credited" && isDebited:
			payment.TimeMs, payment.Sequence = debit.TimeMs, debit.Sequence
			s.addPayment(payment)
			delete(s.debits, step.Key)
		case step.Status == "credited":
			s.credits[step.Key] = true
		case step.Status == "refunded":
			delete(s.debits, step.Key)
		case !isNew:
		case step.Status == "ok", step.Status == "imported", step.Status == "sent" && s.credits[step.Key]:
			s.addPayment(payment)
			delete(s.credits, step.Key)
		case step.Status == "sent":
			payment.Status = "pending"
			s.debits[step.Key] = payment
		}
	}
	return true
}
