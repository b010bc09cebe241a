package command

import (
	"errors"
	"slices"

	"example.com/cascade/internal/base/bulk"
	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/resp"
)

// ErrStalePrecomputation reports that a call did not run the commands that were
// precomputed for it, because the record of a request id has changed since.
var ErrStalePrecomputation = errors.New("precomputed results do not match the execution")

// firstPrecomputedCollection separates the ids of precomputed collections from
// those of the transaction that takes the provisional sequence.
const firstPrecomputedCollection = 1 << 31

// Precomputation moves the work of a large call off the executor's goroutine.
//
// Run executes the whole call on a snapshot, and keeps the reply and the writes of
// each command whose result does not depend on the GTID. Interpreter.Execute then
// uses those, and runs only the rest: wrappers, WATCH, every TRANSFER, and the
// commands that share keys with one. Payments from the same accounts can therefore
// continue in between. A transaction that writes also leaves every command to Execute
// whose result can change without a write to its keys, which no lock prevents.
type Precomputation struct {
	call *Call
	// isWrite and slot outlive call, which is reused once it is answered.
	isWrite bool
	slot    int
	// commands holds the precomputed commands, and keys their keys.
	commands map[*Call]struct{}
	keys     map[string]struct{}

	results []precomputedResult
	writes  []byte
	// recording is set during Run.
	recording RecordingTransaction
	usedCount int
}

type precomputedResult struct {
	command      *Call
	reply        []byte
	err          error
	reservedSize int
	modifiedKeys [][]byte
}

// RecordingTransaction is a Transaction that shows its encoded writes.
type RecordingTransaction interface {
	Transaction
	Pending() []byte
}

// NewPrecomputation takes a prepared call. It returns nil for WATCH, which only the primary's own state can register.
func NewPrecomputation(call *Call) *Precomputation {
	if call.spec == watchSpec || call.spec == tokenWatchSpec {
		return nil
	}
	commands := call.queued
	if !call.isTransaction() {
		commands = []*Call{call}
	}
	p := &Precomputation{call: call, isWrite: call.IsWrite(), slot: call.slot, commands: map[*Call]struct{}{}, keys: map[string]struct{}{}}
	isLinked := findLinkedToPayments(commands)
	for _, command := range commands {
		if isLinked[command] {
			continue
		}
		p.commands[command] = struct{}{}
		for _, key := range command.keys {
			p.keys[string(key)] = struct{}{}
		}
	}
	return p
}

// findLinkedToPayments returns each payment and each write of an account, and each command that a chain of shared keys links to one.
func findLinkedToPayments(commands []*Call) map[*Call]bool {
	unvisited := slices.DeleteFunc(slices.Clone(commands), func(command *Call) bool {
		return !command.HasPayment() && (command.flags&commandspec.FlagLedger == 0 || !command.IsWrite())
	})
	if slices.ContainsFunc(commands, func(command *Call) bool { return command.mayWriteAnyKey }) {
		unvisited = slices.Clone(commands)
	}
	return findLinked(commands, unvisited)
}

// findLinked returns unvisited, and each of commands that a chain of shared keys links to one of those.
func findLinked(commands, unvisited []*Call) map[*Call]bool {
	if len(unvisited) == 0 {
		return nil
	}
	commandsByKey := map[string][]*Call{}
	for _, command := range commands {
		for _, key := range command.keys {
			commandsByKey[string(key)] = append(commandsByKey[string(key)], command)
		}
	}
	isLinked := map[*Call]bool{}
	for ; len(unvisited) > 0; unvisited = unvisited[1:] {
		if command := unvisited[0]; !isLinked[command] {
			isLinked[command] = true
			for _, key := range command.keys {
				unvisited = append(unvisited, commandsByKey[string(key)]...)
				delete(commandsByKey, string(key))
			}
		}
	}
	return isLinked
}

// ConflictsWith reports whether other must not execute between the snapshot that
// Run reads and the moment at which Writes become readable. A call that only
// reads takes effect at the snapshot, and conflicts with nothing.
func (p *Precomputation) ConflictsWith(other *Call) bool {
	// The keys that a client's call does not name, such as the payer of a CAPTURE, are in its slot.
	mayShareKeys := other.mayWriteAnyKey && (other.slot == NoSlot || other.slot == p.slot)
	return p.isWrite && (other.IsKeyScan() || mayShareKeys || slices.ContainsFunc(other.keys, p.LocksKey))
}

// LocksKey reports whether a call that uses key conflicts with the precomputation.
func (p *Precomputation) LocksKey(key []byte) bool {
	_, found := p.keys[string(key)]
	return found && p.isWrite
}

// Run precomputes the call on transaction, whose own writes the caller discards.
// Its GTID must be above that of every write that it can read. Run may be called
// on any goroutine. An error is one that transaction returned.
func (p *Precomputation) Run(transaction RecordingTransaction, version resp.Version) error {
	p.results, p.writes, p.usedCount, p.recording = nil, nil, 0, transaction
	e := &execution{transaction: transaction, gtid: transaction.GTID(), primary: new(primaryState), isRestricted: p.call.isRestricted}
	e.begin(transaction, &resp.Writer{Version: version})
	e.precomputation, e.collectionCount = p, firstPrecomputedCollection
	err := p.excludeDerivedReads(e)
	if err == nil {
		err = e.runRequest(p.call)
	}
	p.recording = nil
	return err
}

// excludeDerivedReads leaves the commands that read a derivedState to Execute. Their keys stay locked.
// A lone command needs none of that: it takes effect at the snapshot, since no other can see its keys meanwhile.
func (p *Precomputation) excludeDerivedReads(e *execution) error {
	if !p.isWrite || !p.call.isTransaction() {
		return nil
	}
	var readers []*Call
	for command := range p.commands {
		if command.IsKeyScan() {
			continue // Only a snapshot can be scanned.
		}
		isReader := command.flags&commandspec.FlagLedger != 0
		for index := 0; index < len(command.keys) && !isReader; index++ {
			value, err := e.readValue(command.keys[index])
			if err != nil {
				return err
			}
			isReader = value.kind == kindPayment || value.isDigest
		}
		if isReader {
			readers = append(readers, command)
		}
	}
	for command := range findLinked(p.call.queued, readers) {
		delete(p.commands, command)
	}
	return nil
}

// Writes returns the encoded writes of the precomputed commands. They touch no key that the other commands write.
func (p *Precomputation) Writes() []byte { return p.writes }

// HasUsedWrites reports whether Writes, if there are any, belong to the transaction
// of the last execution, which has not been given them. p may be nil.
func (p *Precomputation) HasUsedWrites() bool {
	return p != nil && p.usedCount > 0 && len(p.writes) > 0
}

func (p *Precomputation) isRecording() bool { return p != nil && p.recording != nil }

func (p *Precomputation) runCommand(e *execution, command *Call) error {
	if _, found := p.commands[command]; !found {
		return e.computeCommand(command)
	}
	if p.isRecording() {
		return p.recordResult(e, command)
	}
	return p.useResult(e, command)
}

func (p *Precomputation) recordResult(e *execution, command *Call) error {
	replyOffset, writeOffset, reservedSize := len(e.reply.Buffer), len(p.recording.Pending()), e.reservedSize
	e.modifiedKeys = nil
	err := e.computeCommand(command)
	p.writes = bulk.Append(p.writes, p.recording.Pending()[writeOffset:])
	result := precomputedResult{command: command, err: err, reservedSize: e.reservedSize - reservedSize, modifiedKeys: e.modifiedKeys}
	if err == nil {
		result.reply = slices.Clone(e.reply.Buffer[replyOffset:])
	}
	p.results = append(p.results, result)
	return err
}

func (p *Precomputation) useResult(e *execution, command *Call) error {
	if p.usedCount == len(p.results) {
		return ErrStalePrecomputation
	}
	result := &p.results[p.usedCount]
	if result.command != command || e.reserveWriteSize(result.reservedSize) != nil {
		return ErrStalePrecomputation
	}
	p.usedCount++
	e.reply.Buffer = append(e.reply.Buffer, result.reply...)
	for _, key := range result.modifiedKeys {
		e.markModified(key)
	}
	return result.err
}

// checkUse fails if an execution has used only some results, because later ones build on earlier ones.
func (p *Precomputation) checkUse() error {
	if p != nil && p.usedCount != 0 && p.usedCount != len(p.results) {
		return ErrStalePrecomputation
	}
	return nil
}

func (p *Precomputation) resetUse() {
	if p != nil {
		p.usedCount = 0
	}
}
