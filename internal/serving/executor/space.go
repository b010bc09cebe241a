package executor

import (
	"errors"

	"example.com/cascade/internal/serving/command"
)

// ErrNoSpaceForRemovals is a result of Options.CheckSpace that refuses removals too. They take space before they free any.
var ErrNoSpaceForRemovals = command.ErrNoSpaceForRemovals

// isRefusedForSpace reports whether spaceErr, a result of Options.CheckSpace, refuses the writes of call.
func isRefusedForSpace(spaceErr error, call *command.Call) bool {
	return spaceErr != nil && (call.MayAddData() || errors.Is(spaceErr, ErrNoSpaceForRemovals) && call.MayRemoveData())
}
