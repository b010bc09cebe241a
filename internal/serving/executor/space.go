package executor

import (
	"errors"

	"example.com/cascade/internal/serving/command"
)

// ErrNoSpaceForRemovals is a result of Options.CheckSpace that refuses removals too. They take space before they free any.
var ErrNoSpaceForRemovals = errors.New("the disk of the primary or of several voters has no room even for deletions; wait for earlier ones to free space, or add space")

// isRefusedForSpace reports whether spaceErr, a result of Options.CheckSpace, refuses the writes of call.
func isRefusedForSpace(spaceErr error, call *command.Call) bool {
	return spaceErr != nil && (call.MayAddData() || errors.Is(spaceErr, ErrNoSpaceForRemovals) && call.MayRemoveData())
}
