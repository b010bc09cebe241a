package datadir

import (
	"cmp"
	"slices"
	"strings"
)

// recordMove adds machineID to the machines on which the disk's original may still run (D12).
func (d *Directory) recordMove(machineID string) error {
	state := d.State()
	machineIDs := append(strings.FieldsFunc(state.MovedFrom, func(r rune) bool { return r == ',' }), cmp.Or(machineID, "unknown"))
	state.MovedFrom = strings.Join(slices.Compact(machineIDs), ",")
	d.logger.Warn("the disk has moved from another machine", "data_directory", d.Path, "moved_from", state.MovedFrom)
	return d.SaveState(state)
}

// confirmMove ends the doubt of recordMove if stoppedMachineIDs names exactly its machines. A stale value confirms no later move.
func (d *Directory) confirmMove(stoppedMachineIDs string) error {
	state := d.State()
	if state.MovedFrom == "" || stoppedMachineIDs == "" {
		return nil
	}
	if stoppedMachineIDs != state.MovedFrom {
		d.logger.Warn("--confirm-stopped names other machines than the disk has left", "confirm_stopped", stoppedMachineIDs, "moved_from", state.MovedFrom)
		return nil
	}
	state.MovedFrom = ""
	return d.SaveState(state)
}
