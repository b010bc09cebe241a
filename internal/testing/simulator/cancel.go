package simulator

import "example.com/cascade/internal/disk/lifecycle"

// CancelRebuild implements protocol.Effects.
func (p *process) CancelRebuild() {
	p.schedule(0, func() { p.stop(lifecycle.RestartUnchanged("cancel the rebuild")) })
}
