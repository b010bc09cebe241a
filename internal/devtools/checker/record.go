// Package checker records what clients send to one shard and get back while it
// suffers faults, and checks that record against the promises P1-P5 of
// docs/guarantees.md. It knows the shard only through RESP.
//
// A Recorder sends payments, register writes, transactions and reads. Some of its clients
// follow the primary; others stay attached to one node whatever its role, or take
// a Route on which something else repeats their requests. When
// the load ends it reads back every payment that it ever sent. Their GTIDs give
// the committed history, and a replay of that gives the balances after every
// prefix. Check then finds, for each reply, the prefix that explains it. The
// registers are checked by porcupine, without trusting any GTID. What each node
// serves as the change feed must be exactly that history.
package checker

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"example.com/cascade/internal/model/gtid"
)

const (
	formatVersion = 1
	accountCount  = 6
	// initialBalance is a few times maxAmount, so that some payments are declined.
	initialBalance = 5_000_000
	maxAmount      = 1_000_000
	// absentBalance stands for an account that does not exist.
	absentBalance = -1
)

// Kind is the command of an Operation.
type Kind string

// The kinds. All but the reads after READONLY or in READAFTER are linearizable.
const (
	KindTransfer     Kind = "transfer"      // TRANSFER of Payment
	KindReadPayment  Kind = "read_payment"  // HGETALL of Payment
	KindReadBalances Kind = "read_balances" // MGET of all accounts
	KindSetRegister  Kind = "set_register"  // HMSET of Register to Value, if it has the value Expected
	// kindSwapRegister is recorded as a KindSetRegister with Expected.
	kindSwapRegister Kind = "swap_register"
	KindGetRegister  Kind = "get_register" // HGET of Register
	KindReplicaRead  Kind = "replica_read" // MGET of all accounts after READONLY
	KindTokenRead    Kind = "token_read"   // the same in READAFTER with GTID
	// KindForeignRead is a token read whose GTID is not in the history. Any error refuses it.
	KindForeignRead Kind = "foreign_read"

	KindIncrement        Kind = "increment"         // Increment of all counters to Value, in ATOMIC or in MULTI and IDEMPOTENT
	KindWatchedIncrement Kind = "watched_increment" // the same if they have the value Expected, or after WATCH and HGET
	KindRESP3Increment   Kind = "resp3_increment"   // KindIncrement, whose stored reply no client with RESP2 can get
	KindReadCounters     Kind = "read_counters"     // MULTI that reads Value from all counters
	KindReplicaCounters  Kind = "replica_counters"  // the same after READONLY

	KindPlainWrite     Kind = "plain_write"      // adds 1 to the field PlainWrite, and is sent once
	KindReadPlainWrite Kind = "read_plain_write" // reads Value from that field
)

// Route says what may relay or repeat an Operation.
type Route string

// The routes.
const (
	RouteDirect    Route = ""          // a node, after CLIENT CAPA redirect
	RouteForwarded Route = "forwarded" // a node that may forward
	RouteGateway   Route = "gateway"
	RouteAbandoned Route = "abandoned" // a gateway, from a client that disconnects after abandonTimeout
	RouteLibrary   Route = "go-redis"  // go-redis with its default retries, to the nodes or a gateway
)

// Outcome classifies the reply to an Operation.
type Outcome string

// The outcomes.
const (
	OutcomeOK           Outcome = "ok"
	OutcomeDuplicate    Outcome = "duplicate"
	OutcomeInsufficient Outcome = "insufficient"
	// OutcomeDeclined is the final decline of a payment with a defect.
	OutcomeDeclined Outcome = "declined"
	// OutcomeAbsent is a read of a payment that does not exist.
	OutcomeAbsent Outcome = "absent"
	// OutcomeRefused is an error that means "not executed".
	OutcomeRefused Outcome = "refused"
	// OutcomeAborted is a transaction that a condition or WATCH prevented.
	OutcomeAborted Outcome = "aborted"
	// OutcomeUnknown is -UNCERTAIN, a timeout or a lost connection.
	OutcomeUnknown Outcome = "unknown"
	// OutcomeInvalid is a reply that no correct node gives to the request.
	OutcomeInvalid Outcome = "invalid"
)

// Balances holds the balance of each account.
type Balances [accountCount]int64

// Operation is one request and its reply. Its times count from Record.StartedAt.
type Operation struct {
	Kind       Kind          `json:"kind"`
	Route      Route         `json:"route,omitempty"`
	Node       string        `json:"node"`
	Connection int           `json:"connection"`
	Start      time.Duration `json:"start_ns"`
	End        time.Duration `json:"end_ns"`
	Outcome    Outcome       `json:"outcome"`
	// Error is the code of an error reply, or describes an invalid one.
	Error string `json:"error,omitempty"`
	// Payment is an index in Record.Payments.
	Payment  int `json:"payment,omitempty"`
	Register int `json:"register,omitempty"`
	// Increment is the same in all attempts of one increment.
	Increment int `json:"increment,omitempty"`
	// PlainWrite is an index in Record.PlainWriteCounts.
	PlainWrite int `json:"plain_write,omitempty"`
	// Value is that of the register or the counters, and 0 if they are absent. Each write of a register has its own.
	Value int64 `json:"value,omitempty"`
	// Expected is the value that the condition of an ATOMIC names.
	Expected *int64 `json:"expected,omitempty"`
	// GTID is from the reply, or is the token that a token read sent.
	GTID     gtid.GTID `json:"gtid,omitzero"`
	Balances *Balances `json:"balances,omitempty"`
	// ShardOffset is how far the shard of the token with GTID is above the record's. Only a split raises it.
	ShardOffset int `json:"shard_offset,omitempty"`

	requestCount int
	isAtomic     bool
}

func (o *Operation) String() string {
	return fmt.Sprintf("%s on node=%s route=%s connection=%d from %v to %v with outcome=%s gtid=%s", o.Kind, o.Node, cmp.Or(o.Route, "direct"), o.Connection,
		o.Start.Round(time.Microsecond), o.End.Round(time.Microsecond), o.Outcome, o.GTID)
}

func (o *Operation) isWrite() bool {
	return o.Kind == KindTransfer || o.Kind == KindSetRegister || o.Kind == KindPlainWrite || o.isIncrement()
}

func (o *Operation) isIncrement() bool {
	return o.Kind == KindIncrement || o.Kind == KindWatchedIncrement || o.Kind == KindRESP3Increment
}

func (o *Operation) isCounterTransaction() bool {
	return o.isIncrement() || o.Kind == KindReadCounters || o.Kind == KindReplicaCounters
}

func (o *Operation) isReplicaRead() bool {
	return slices.Contains(replicaMix, o.Kind) || slices.Contains(tokenMix, o.Kind)
}

// isAnswered reports whether the reply says something about the shard's data.
func (o *Operation) isAnswered() bool {
	return o.Outcome != OutcomeRefused && o.Outcome != OutcomeAborted && o.Outcome != OutcomeUnknown && o.Outcome != OutcomeInvalid
}

// IsAcknowledgement reports whether the node said that it executed and committed this write.
// An increment does not count, because its reply may be a stored one, nor does a plain write, which may have no token.
func (o *Operation) IsAcknowledgement() bool {
	return (o.Kind == KindTransfer || o.Kind == KindSetRegister) && o.Outcome == OutcomeOK
}

// Terms are the parameters of a payment. From and To are account indexes.
type Terms struct {
	From   int   `json:"from"`
	To     int   `json:"to"`
	Amount int64 `json:"amount"`
}

// Payment is a payment that was sent at least once, and its record after the run.
type Payment struct {
	Terms
	// Outcome is OutcomeOK, OutcomeInsufficient, OutcomeDeclined, OutcomeAbsent, or
	// OutcomeInvalid for a record with other terms.
	Outcome Outcome   `json:"outcome"`
	GTID    gtid.GTID `json:"gtid,omitzero"`
}

// Interval is a span of time, counted from Record.StartedAt.
type Interval struct {
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
}

// Duration returns the length of the interval, or 0 if it ends before it starts.
func (i Interval) Duration() time.Duration { return max(i.End-i.Start, 0) }

func (i Interval) intersect(other Interval) Interval {
	return Interval{max(i.Start, other.Start), min(i.End, other.End)}
}

// Keys names the data of a run.
type Keys struct {
	Prefix string `json:"prefix"`
	Memo   []byte `json:"memo"`
	// PaymentTimes holds the Unix time in each payment's id, in milliseconds.
	PaymentTimes []int64 `json:"payment_times"`
	HasFees      bool    `json:"has_fees"`
	HasDefects   bool    `json:"has_defects"`
}

// Record is everything that the clients of one shard observed.
type Record struct {
	Version   int       `json:"version"`
	Shard     int       `json:"shard"`
	Seed      uint64    `json:"seed"`
	StartedAt time.Time `json:"started_at"`
	Keys      Keys      `json:"keys,omitzero"`
	// Gateways and PaymentRetention are those of Options.
	Gateways         []string      `json:"gateways,omitempty"`
	PaymentRetention time.Duration `json:"payment_retention_ns,omitempty"`
	// Load is the time in which writes were sent.
	Load Interval `json:"load"`
	// Outages holds the times in which the durability rule could not be met.
	Outages   []Interval `json:"outages,omitempty"`
	Reparents []Interval `json:"reparents,omitempty"`
	// Operations holds each connection's operations in the order of its requests.
	Operations    []Operation `json:"operations"`
	Payments      []Payment   `json:"payments"`
	FinalBalances Balances    `json:"final_balances"`
	Feeds         []FeedRun   `json:"feeds,omitempty"`
	// PlainWriteCounts holds how often each plain write has executed.
	PlainWriteCounts []int64 `json:"plain_write_counts,omitempty"`
	// FollowsSplits is that of the Options.
	FollowsSplits bool `json:"follows_splits,omitempty"`
	// CrossShard is nil without Options.PayeeShards.
	CrossShard *CrossShardRecord `json:"cross_shard,omitempty"`
	// UnverifiedNodes did not serve the last acknowledged write after the load.
	UnverifiedNodes []string `json:"unverified_nodes,omitempty"`
}

// SaveRecords writes records to path as compressed JSON.
func SaveRecords(path string, records []*Record) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // The level is valid.
	return errors.Join(json.NewEncoder(compressor).Encode(records), compressor.Close(), file.Close())
}

// LoadRecords reads a file that SaveRecords wrote.
func LoadRecords(path string) (records []*Record, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(decompressor).Decode(&records)
	}
	for _, record := range records {
		if err == nil {
			err = record.validate()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("load records from path=%s: %w", path, err)
	}
	return records, nil
}

// validate checks what Check relies on to stay within bounds.
func (r *Record) validate() error {
	if r == nil || r.Version != formatVersion {
		return fmt.Errorf("expected a record with version=%d", formatVersion)
	}
	for index, payment := range r.Payments {
		if min(payment.From, payment.To) < 0 || max(payment.From, payment.To) >= accountCount {
			return fmt.Errorf("payment=%d has from=%d and to=%d; expected 0 to %d", index, payment.From, payment.To, accountCount-1)
		}
	}
	for index, operation := range r.Operations {
		if (operation.Kind == KindTransfer || operation.Kind == KindReadPayment) && (operation.Payment < 0 || operation.Payment >= len(r.Payments)) {
			return fmt.Errorf("operation=%d has payment=%d; expected less than payment_count=%d", index, operation.Payment, len(r.Payments))
		}
		if operation.Kind == KindPlainWrite && (operation.PlainWrite < 0 || operation.PlainWrite >= len(r.PlainWriteCounts)) {
			return fmt.Errorf("operation=%d has plain_write=%d; expected less than %d", index, operation.PlainWrite, len(r.PlainWriteCounts))
		}
	}
	if r.CrossShard != nil {
		return r.CrossShard.validate()
	}
	return nil
}
