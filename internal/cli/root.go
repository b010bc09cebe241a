// Package cli defines the commands of the cascade binary, one file per command.
package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/base/release"
)

// Main runs the command in os.Args and returns the process's exit code. The
// first SIGINT or SIGTERM cancels the command's context; a second one ends the process.
func Main() int {
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer restoreSignals()
	context.AfterFunc(ctx, restoreSignals)
	if err := NewRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "cascade:", formatError(err))
		return 1
	}
	return 0
}

// formatError keeps the lines of err, but not the control characters that a key in it may have.
func formatError(err error) string {
	lines := strings.Split(err.Error(), "\n")
	for index, line := range lines {
		lines[index] = replaceControlCharacters(line)
	}
	return strings.Join(lines, "\n")
}

// NewRootCommand returns the cascade command with all its subcommands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "cascade",
		Short:         "A replicated payments database that speaks the Redis Cluster protocol",
		Version:       release.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, command.CommandPath())
	})
	addGroup(root, "Try it on one machine:",
		newDemoCommand(),
		newDevCommand(),
		newBenchCommand(),
		newCheckCommand(),
	)
	addGroup(root, "Deploy:",
		newInitCommand(),
		newControllerCommand(),
		newNodeCommand(),
		newBootstrapCommand(),
		newGatewayCommand(),
	)
	addGroup(root, "Operate:",
		newStatusCommand(),
		newTopCommand(),
		newEventsCommand(),
		newChangesCommand(),
		newWriteCommand(),
		newImportCommand(),
		newExportCommand(),
		newVerifyCommand(),
		newReconcileCommand(),
		newReparentCommand(),
		newSwitchoverCommand(),
		newDrainCommand(),
		newUndrainCommand(),
		newRebalanceCommand(),
		newMoveRegionCommand(),
		newOperationsCommand(),
	)
	addGroup(root, "Restart and upgrade:",
		newRollingRestartCommand(),
		newHoldFormatCommand(),
		newReleaseFormatCommand(),
	)
	addGroup(root, "Change a shard:",
		newSplitShardCommand(),
		newAddNodeCommand(),
		newRemoveNodeCommand(),
		newReplaceNodeCommand(),
		newAddHostCommand(),
		newRemoveHostCommand(),
		newReplaceHostCommand(),
		newReaddressCommand(),
		newSetRoleCommand(),
		newSetRuleCommand(),
		newSetRegionLagCommand(),
		newPauseCommand(),
		newResumeCommand(),
	)
	addGroup(root, "Back up and recover:",
		newBackupCommand(),
		newRestoreCommand(),
		newInspectCommand(),
		newRecoverStoreCommand(),
		newForceFailoverCommand(),
		newFailoverRegionCommand(),
	)
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// writeJSON prints value in the format of every --json flag.
func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
