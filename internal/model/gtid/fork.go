package gtid

// ForkRange bounds the sequence after which a log leaves a history. The history has
// every frame of the log that ends at or before Low, and none that ends after High.
type ForkRange struct{ Low, High Sequence }

// Narrow moves the bounds by what the GTID sets prove. own is the log's, and is committed up to commit.
func (r *ForkRange) Narrow(own, history Set, commit Sequence) {
	r.Low = max(r.Low, own.CommonPrefix(history), commit)
	r.High = min(r.High, own.MaxCommonPrefix(history))
}

// IsOpen reports whether the history may or may not have some of the frames.
func (r *ForkRange) IsOpen() bool { return r.Low < r.High }

// IsContradictory reports a conflict that no failover explains: in the hashes of equal GTIDs, or in a committed frame.
func (r *ForkRange) IsContradictory() bool { return r.Low > r.High }

// GetMiddle returns the sequence that a bisection tests next.
func (r *ForkRange) GetMiddle() Sequence { return r.High - (r.High-r.Low)/2 }

// RecordMatch takes the proof that the history has the log up to sequence.
func (r *ForkRange) RecordMatch(sequence Sequence) { r.Low = max(r.Low, sequence) }

// RecordConflict takes the proof that the history lacks the log that ends at sequence.
func (r *ForkRange) RecordConflict(sequence Sequence) { r.High = min(r.High, sequence-1) }
