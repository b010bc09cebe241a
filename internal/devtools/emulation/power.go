package emulation

import (
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
)

// PowerLossSignal asks a process that called HandlePowerLoss to lose power.
const PowerLossSignal = syscall.SIGUSR1

// HandlePowerLoss makes this process answer PowerLossSignal by dropping its
// unsynced writes and stopping itself. A stopped process keeps its sockets, so
// its peers see silence instead of a reset. It must be killed, never continued.
func (fs *FS) HandlePowerLoss(logger *slog.Logger) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, PowerLossSignal)
	go func() {
		<-signals
		if err := fs.DropUnsyncedWrites(); err != nil {
			logger.Error("emulated power loss kept some unsynced writes", "error", err)
		}
		if err := os.WriteFile(fs.environment.getPowerLossPath(fs.nodeID), nil, 0o600); err != nil {
			logger.Error("cannot confirm the emulated power loss", "error", err)
		}
		_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
	}()
}

// TakePowerLossConfirmation reports, once, that the node has dropped its unsynced writes.
func (e *Environment) TakePowerLossConfirmation(nodeID string) bool {
	return os.Remove(e.getPowerLossPath(nodeID)) == nil
}

func (e *Environment) getPowerLossPath(nodeID string) string {
	return filepath.Join(e.directory, nodeID+".power-lost")
}
