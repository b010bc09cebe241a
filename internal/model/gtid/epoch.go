package gtid

const (
	// generationShift is the number of an epoch's bits below its generation.
	generationShift = 40
	// RecoveryEpochGap is the least number of epochs that a recovery skips if it
	// may lose committed writes and does not start a new generation.
	RecoveryEpochGap = 1000
)

// Epoch numbers the primaries of a shard. Each epoch has at most one.
type Epoch uint64

// Generation returns the epoch's high bits, which only an operator's recovery raises.
func (e Epoch) Generation() uint64 { return uint64(e >> generationShift) }

// NextGeneration returns the first epoch of the generation after e's.
func (e Epoch) NextGeneration() Epoch { return Epoch(e.Generation()+1) << generationShift }

// isRecovery reports whether a forced failover or a restore may separate two
// epochs that are adjacent in a log.
func isRecovery(previous, next Epoch) bool {
	return next.Generation() != previous.Generation() || next-previous >= RecoveryEpochGap
}
