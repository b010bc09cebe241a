package planner

import (
	"cmp"
	"errors"

	"example.com/cascade/internal/model/topology"
)

// ErrSuperseded reports that a later operation undid a stage's change.
var ErrSuperseded = errors.New("superseded by a later change to the same shard")

// Stage is one change to a shard and the condition that it has taken effect.
// The caller stores the result of Apply, and then calls Check until nothing is
// pending. Stages are idempotent and hold no state, so a controller resumes an
// operation by running its stages again.
type Stage struct {
	// edit changes a copy of the shard's layout. Any function may be nil.
	edit func(shard *Shard) error
	// checkRequest may refuse the edit when it is requested, but not once it runs.
	checkRequest    func(before, after Shard) error
	chooseSuccessor func(shard Shard) (string, error)
	describePending func(shard Shard) (string, error)
	// waitsForCopy is true if nodes may need a copy of the whole shard before the stage is complete.
	waitsForCopy bool
}

// Progress says what a stage still needs. It is zero once the stage is complete.
type Progress struct {
	// Successor, unless empty, is the voter to which the primary must hand over.
	Successor string
	// Pending says what the stage waits for.
	Pending string
}

// Apply returns the layout after the stage, or the reason why it is unsafe.
func (s Stage) Apply(shard Shard) (topology.Layout, error) {
	edited, err := s.editCopy(shard)
	if err == nil {
		err = cmp.Or(checkAvailability(shard, edited), checkCopies(shard, edited), checkRegionLag(shard, edited))
	}
	if err != nil || edited.Layout.Equal(shard.Layout) {
		return shard.Layout, err
	}
	recordFormerVoters(shard.Layout, edited.Layout)
	return Repair(edited), nil
}

// Check returns the progress of an applied stage, or an error if it cannot complete.
func (s Stage) Check(shard Shard) (progress Progress, err error) {
	edited, err := s.editCopy(shard)
	if err != nil {
		return Progress{}, err
	}
	if !edited.Layout.HasSameIntent(shard.Layout) {
		return Progress{}, ErrSuperseded
	}
	if s.chooseSuccessor != nil {
		if progress.Successor, err = s.chooseSuccessor(shard); err != nil || progress.Successor != "" {
			progress.Pending = "switching over to " + progress.Successor
			return progress, err
		}
	}
	if s.describePending != nil {
		progress.Pending, err = s.describePending(shard)
	}
	return progress, err
}

func (s Stage) editCopy(shard Shard) (Shard, error) {
	shard.Layout = shard.Layout.Clone()
	if s.edit == nil {
		return shard, nil
	}
	err := s.edit(&shard)
	return shard, err
}
