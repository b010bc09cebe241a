package gtid

import "math/rand/v2"

const (
	// generationShift is the number of an epoch's bits below its generation.
	generationShift = 40
	// RecoveryEpochGap is the least number of epochs that a recovery skips if it
	// may lose committed writes and does not start a new generation.
	RecoveryEpochGap = 1000
	// originRange is the number of epochs at which a generation may start. Such an
	// epoch takes five bytes of each payment record.
	originRange = 1 << 34
	// maxEpochLag is more epochs than a replica that serves reads can have missed.
	maxEpochLag = 1 << 20
)

// Epoch numbers the primaries of a shard. Each epoch has at most one.
type Epoch uint64

// Generation returns the epoch's high bits, which only an operator's recovery raises.
func (e Epoch) Generation() uint64 { return uint64(e >> generationShift) }

// NextGeneration returns the first epoch of the generation after e's.
func (e Epoch) NextGeneration() Epoch { return Epoch(e.Generation()+1) << generationShift }

// DrawOriginOffset returns a random distance between the start of a generation and
// its first epoch. A token thereby identifies its history: other clusters, and other
// restores of the same backup, use other epochs.
func DrawOriginOffset() Epoch { return rand.N(Epoch(originRange)) }

// isRecovery reports whether a forced failover or a restore may separate two
// epochs that are adjacent in a log.
func isRecovery(previous, next Epoch) bool {
	return next.Generation() != previous.Generation() || next-previous >= RecoveryEpochGap
}
