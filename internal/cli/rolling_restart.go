package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/tools/rollout"
)

func newRollingRestartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rolling-restart --dir DIRECTORY --exec COMMAND",
		Short: "Restart every controller and then every host's nodes, stopping at the first failure",
		Long: `Restart one controller at a time, and then the nodes of one host at a time, spare
nodes included. Each step drains the host, runs COMMAND, waits until the processes
have restarted, caught up and warmed their storage, and undrains the host. If any
of that fails, no further process is restarted. The cluster may be degraded, as long
as it can spare each host. Processes that do not answer at the start are skipped,
and listed at the end.

COMMAND runs in sh on this machine, with CASCADE_KIND (controller or node),
CASCADE_HOST, and CASCADE_IDS (separated by spaces) in its environment.`,
		Example: `  cascade rolling-restart --dir payments --exec 'ssh "$CASCADE_HOST" sudo systemctl restart "cascade-$CASCADE_KIND@*"'`,
		Args:    cobra.NoArgs,
	}
	var restart rollout.Rollout
	flags := addAdminFlags(command)
	script := command.Flags().String("exec", "", "shell `command` that restarts the processes of one step")
	isDryRun := command.Flags().Bool("dry-run", false, "check the cluster and print the steps, without running them")
	command.Flags().StringVar((*string)(&restart.Only), "only", "", "restart only one `kind` of process: controller or node")
	command.Flags().StringVar(&restart.From, "from", "", "skip the steps before the controller or host with this `name`")
	command.Flags().DurationVar(&restart.Timeout, "timeout", 15*time.Minute, "time after which a drain, a command or a wait fails")

	command.RunE = func(command *cobra.Command, _ []string) error {
		switch {
		case *script == "" && !*isDryRun:
			return fmt.Errorf("--exec is required; see `%s --help`", command.CommandPath())
		case restart.Only != "" && restart.Only != rollout.KindController && restart.Only != rollout.KindNode:
			return fmt.Errorf("--only=%q: expected controller or node", restart.Only)
		case restart.Timeout < time.Millisecond:
			return fmt.Errorf("--timeout=%v: expected at least 1ms", restart.Timeout)
		}
		if err := connectRollout(&restart, flags); err != nil {
			return err
		}
		restart.Report = func(line string) { command.PrintErrln(line) }
		restart.Restart = func(ctx context.Context, step rollout.Step) error {
			shell := exec.CommandContext(ctx, "sh", "-ec", *script)
			shell.Env = append(os.Environ(), "CASCADE_KIND="+string(step.Kind), "CASCADE_HOST="+step.Host, "CASCADE_IDS="+strings.Join(step.IDs, " "))
			shell.Stdout, shell.Stderr = command.ErrOrStderr(), command.ErrOrStderr()
			shell.WaitDelay = time.Second
			return shell.Run()
		}
		steps, err := restart.Plan(command.Context())
		outcome := "would restart"
		if err == nil && !*isDryRun {
			outcome, err = "restarted", restart.Run(command.Context(), steps)
		}
		if err != nil {
			return err
		}
		if flags.isJSON {
			return writeJSON(command.OutOrStdout(), steps)
		}
		for _, step := range steps {
			if len(step.IDs) > 0 {
				fmt.Fprintln(command.OutOrStdout(), outcome, step)
			}
		}
		for _, step := range steps {
			for _, id := range step.SkippedIDs {
				fmt.Fprintf(command.OutOrStdout(), "warning: skipped %s on %s, which does not answer; if it still runs, restart it, or it keeps its old build and accounts\n", id, step.Host)
			}
		}
		return nil
	}
	return command
}

func connectRollout(restart *rollout.Rollout, flags *adminFlags) error {
	cluster, err := flags.loadCluster()
	if err != nil {
		return err
	}
	urls, httpClient, err := flags.resolveControllers()
	if err != nil {
		return err
	}
	restart.Admin, restart.HTTPClient = adminapi.NewClient(adminapi.Options{URLs: urls, HTTPClient: httpClient}), httpClient
	for index, controller := range cluster.ListAllControllers() {
		restart.Controllers = append(restart.Controllers, rollout.Controller{ID: controller.ID, Group: cluster.FindControllerGroup(controller.ID), Host: controller.Host, URL: urls[index]})
	}
	return nil
}
