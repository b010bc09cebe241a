// Package exporter implements `cascade export`.
//
// No node holds a snapshot for it. It scans each shard while that changes, and follows the shard's change
// feed from before the scan to after it. A key that the feed writes takes its last value from there, and any
// other has not changed. That gives each shard at one token. A shard's feed then goes on as far as another
// shard's has a credit whose debit it lacks, so the tokens form a consistent cut without relying on a clock.
package exporter

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/client"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/tools/ledgerfile"
)

// ManifestName is the file that an export writes last.
const ManifestName = "manifest.json"

// Options configures an export.
type Options struct {
	// Directory must not exist, or be empty.
	Directory     string
	Format        ledgerfile.Format
	OmitsPayments bool
	// Connect returns a new client, which the export closes.
	Connect func(context.Context) (*client.Client, error)
	// OnProgress is called one at a time.
	OnProgress func(stage string, done, total int64)
}

// Total sums the cut's balances of one currency. Plain balances have the currency "".
type Total struct {
	AccountCount int64    `json:"account_count"`
	Balance      *big.Int `json:"balance"`
	// InTransit is the amount of the pending payments, which is in no balance.
	InTransit *big.Int `json:"in_transit"`
}

// Manifest describes a complete export.
type Manifest struct {
	// Tokens holds, for each shard, the last transaction that the export includes.
	Tokens       []string          `json:"tokens"`
	Totals       map[string]*Total `json:"totals"`
	PaymentCount int64             `json:"payment_count"`
	PendingCount int64             `json:"pending_count"`
}

type exporter struct {
	Options
	cluster *client.Client
	// slotOwners is indexed by slot.
	slotOwners []int
	shards     map[int]*shardExport

	// mutex guards the rest, and each shard's changes.
	mutex    sync.Mutex
	manifest Manifest
	// scannedShare counts 2^cursorBits for each shard that is scanned.
	scannedShare int64
	// scanned takes the balances as the scans find them, and payments is nil if those are omitted.
	scanned, payments *ledgerfile.Writer
	// Each of these holds one half of payments between shards whose other half no feed has shown yet.
	debits  map[string]ledgerfile.Payment
	credits map[string]bool
}

// Run writes the files and returns their manifest. After an error it leaves none of them.
func Run(ctx context.Context, options Options) (_ Manifest, err error) {
	if options.Format != ledgerfile.FormatCSV && options.Format != ledgerfile.FormatJSONLines {
		return Manifest{}, fmt.Errorf("format=%q is neither csv nor jsonl", options.Format)
	}
	if entries, _ := os.ReadDir(options.Directory); len(entries) > 0 {
		return Manifest{}, fmt.Errorf("directory=%s is not empty", options.Directory)
	}
	x := &exporter{Options: options, shards: map[int]*shardExport{}, debits: map[string]ledgerfile.Payment{}, credits: map[string]bool{}}
	x.manifest.Totals = map[string]*Total{}
	if x.cluster, err = options.Connect(ctx); err != nil {
		return Manifest{}, err
	}
	defer x.cluster.Close()
	files := &outputFiles{directory: options.Directory}
	if err = os.MkdirAll(options.Directory, 0o700); err == nil {
		err = x.writeFiles(ctx, files)
	}
	return x.manifest, files.finish(err)
}

func (x *exporter) writeFiles(ctx context.Context, files *outputFiles) error {
	scannedFile, err := files.createFile("scanned.tmp")
	if err != nil {
		return err
	}
	x.scanned = ledgerfile.NewWriter(scannedFile, ledgerfile.Accounts, ledgerfile.FormatJSONLines)
	if !x.OmitsPayments {
		file, err := files.createFile("payments." + string(x.Format))
		if err != nil {
			return err
		}
		x.payments = ledgerfile.NewWriter(file, ledgerfile.Payments, x.Format)
	}
	if err := x.readCut(ctx); err != nil {
		if errors.Is(err, client.ErrSplit) {
			return errors.New("a shard was split during the export; run it again")
		}
		return err
	}
	accountsFile, err := files.createFile("accounts." + string(x.Format))
	if err := errors.Join(err, x.checkOwners(ctx), x.scanned.Flush()); err != nil {
		return err
	}
	if err := errors.Join(x.writeAccounts(scannedFile, accountsFile), os.Remove(scannedFile.Name())); err != nil {
		return err
	}
	if x.payments != nil {
		err = x.payments.Flush()
	}
	if err := errors.Join(err, files.syncAll()); err != nil {
		return err
	}
	manifestFile, err := files.createFile(ManifestName)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(manifestFile)
	encoder.SetIndent("", "  ")
	return errors.Join(encoder.Encode(x.manifest), manifestFile.Sync())
}

// listSlotKeys returns a key for each slot.
var listSlotKeys = sync.OnceValue(func() []string {
	keys := make([]string, hashslot.Count)
	for number, foundCount := 0, 0; foundCount < len(keys); number++ {
		key := strconv.Itoa(number)
		if slot := hashslot.Compute([]byte(key)); keys[slot] == "" {
			keys[slot] = key
			foundCount++
		}
	}
	return keys
})

func (x *exporter) getOwner(key string) *shardExport {
	return x.shards[x.slotOwners[hashslot.Compute([]byte(key))]]
}

// checkOwners fails if a split has moved a slot, since its source may then have removed keys that the scan had yet to reach.
// Each shard's primary has to answer for all its slots, because a map may be out of date.
func (x *exporter) checkOwners(ctx context.Context) error {
	commands := make([][]string, hashslot.Count)
	for slot, key := range listSlotKeys() {
		commands[slot] = []string{"EXISTS", key}
	}
	for slot, reply := range x.readBatch(ctx, commands) {
		if err := reply.Error(); err != nil {
			return fmt.Errorf("confirm the owner of slot=%d: %w", slot, err)
		}
		if owner := x.cluster.ShardIndex(commands[slot][1]); owner != x.slotOwners[slot] {
			return fmt.Errorf("a split has moved slot=%d from shard=%d to shard=%d during the export; run it again", slot, x.slotOwners[slot], owner)
		}
	}
	return nil
}

func (x *exporter) forEachShard(ctx context.Context, run func(*shardExport, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, s := range x.shards {
		group.Go(func() error {
			if err := run(s, ctx); err != nil {
				return fmt.Errorf("export shard=%d: %w", s.index, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (x *exporter) readCut(ctx context.Context) error {
	for _, key := range listSlotKeys() {
		owner := x.cluster.ShardIndex(key)
		x.slotOwners = append(x.slotOwners, owner)
		if x.shards[owner] == nil {
			x.shards[owner] = &shardExport{exporter: x, index: owner, routingKey: key, changes: map[string]*balanceChange{}}
		}
	}
	if err := x.waitForAgreement(ctx); err != nil {
		return err
	}
	// Every feed starts before any scan does, so it has the credit of each debit that a scan leaves to the feeds.
	for _, step := range []func(*shardExport, context.Context) error{(*shardExport).startFeed, (*shardExport).startScan} {
		if err := x.forEachShard(ctx, step); err != nil {
			return err
		}
	}
	if err := x.scanAndFollow(ctx); err != nil {
		return err
	}
	if err := x.closeCut(ctx); err != nil {
		return err
	}
	if err := x.forEachShard(ctx, (*shardExport).checkGeneration); err != nil {
		return err
	}
	for index := range x.cluster.ShardCount() {
		if s := x.shards[index]; s != nil {
			x.manifest.Tokens = append(x.manifest.Tokens, s.position.String())
		}
	}
	return nil
}

// scanAndFollow ends each feed after all scans have ended.
func (x *exporter) scanAndFollow(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	scansDone := make(chan struct{})
	group.Go(func() error {
		defer close(scansDone)
		return x.forEachShard(ctx, (*shardExport).scanKeys)
	})
	group.Go(func() error {
		return x.forEachShard(ctx, func(s *shardExport, ctx context.Context) error { return s.followUntil(ctx, scansDone) })
	})
	return group.Wait()
}

// closeCut extends the feeds until each credit has its debit. All those debits precede the end of the last feed, so that ends.
func (x *exporter) closeCut(ctx context.Context) error {
	for len(x.credits) > 0 {
		var commands [][]string
		for key := range x.credits {
			commands = append(commands, []string{"HGET", key, "gtid"})
		}
		clear(x.credits)
		for index, reply := range x.readBatch(ctx, commands) {
			key := commands[index][1]
			text, err := reply.ToString()
			if errors.Is(err, client.ErrNotFound) {
				continue // Only the record of a payment from before the export can have expired.
			}
			source := x.getOwner(key)
			debit, parseErr := client.ParseToken(fmt.Sprint(source.index, ":", text))
			if err != nil || parseErr != nil {
				return fmt.Errorf("find the debit of payment_key=%q: %w", key, errors.Join(err, parseErr))
			}
			if debit.Sequence > source.position.Sequence {
				x.credits[key], source.required.Sequence = true, max(source.required.Sequence, debit.Sequence)
			}
		}
		if err := x.forEachShard(ctx, (*shardExport).readRequired); err != nil {
			return err
		}
	}
	return nil
}

// addPayment needs the mutex.
func (x *exporter) addPayment(payment ledgerfile.Payment) {
	if x.payments != nil {
		x.payments.WritePayment(payment)
		x.manifest.PaymentCount++
	}
}

// writeAccounts writes the scanned balances as the feeds have changed them, and then the pending payments.
func (x *exporter) writeAccounts(scannedFile, output *os.File) error {
	writer, inTransit := ledgerfile.NewWriter(output, ledgerfile.Accounts, x.Format), map[string]*big.Int{}
	for _, pending := range x.debits {
		if inTransit[pending.From] == nil {
			inTransit[pending.From] = new(big.Int)
		}
		inTransit[pending.From].Add(inTransit[pending.From], big.NewInt(pending.Amount))
		x.manifest.PendingCount++
		x.addPayment(pending)
	}
	write := func(account ledgerfile.Account) {
		if x.manifest.Totals[account.Currency] == nil {
			x.manifest.Totals[account.Currency] = &Total{Balance: new(big.Int), InTransit: new(big.Int)}
		}
		total := x.manifest.Totals[account.Currency]
		total.AccountCount++
		if total.Balance.Add(total.Balance, big.NewInt(account.Balance)); inTransit[account.Key] != nil {
			total.InTransit.Add(total.InTransit, inTransit[account.Key])
		}
		writer.WriteAccount(account)
	}
	err := visitScanned(scannedFile, func(account ledgerfile.Account) {
		changes := x.getOwner(account.Key).changes
		if change := changes[account.Key]; change == nil || change.applyTo(&account) {
			write(account)
		}
		delete(changes, account.Key)
	})
	for _, s := range x.shards {
		for key, change := range s.changes {
			if account := (ledgerfile.Account{Key: key, Frozen: "none"}); change.applyTo(&account) {
				write(account)
			}
		}
	}
	return errors.Join(err, writer.Flush())
}

func visitScanned(file *os.File, visit func(ledgerfile.Account)) error {
	if size, err := file.Seek(0, io.SeekEnd); err != nil || size == 0 {
		return err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	for row, err := range ledgerfile.ReadRows(file, ledgerfile.Accounts, ledgerfile.Dialect{}) {
		if err := errors.Join(err, row.Err); err != nil {
			return fmt.Errorf("read file=%s: %w", file.Name(), err)
		}
		account, err := parseAccount(row.Fields)
		if err != nil {
			return err
		}
		visit(account)
	}
	return nil
}

// outputFiles removes its files unless the export succeeds.
type outputFiles struct {
	directory string
	files     []*os.File
}

func (o *outputFiles) createFile(name string) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(o.directory, name), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		o.files = append(o.files, file)
	}
	return file, err
}

func (o *outputFiles) syncAll() (err error) {
	for _, file := range o.files {
		err = errors.Join(err, file.Sync())
	}
	return err
}

func (o *outputFiles) finish(err error) error {
	for _, file := range o.files {
		err = errors.Join(err, file.Close())
	}
	for index := 0; index < len(o.files) && err != nil; index++ {
		_ = os.Remove(o.files[index].Name()) // The first error says more.
	}
	return err
}
