package cli

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
)

// firstElectionTimeout bounds the wait for primaries, and for controllers that may be started after the bootstrap.
const firstElectionTimeout = 10 * time.Second

func newBootstrapCommand() *cobra.Command {
	return runAsOperation(&cobra.Command{
		Use:   "bootstrap",
		Short: "Create the shards of a new cluster",
		Long: `Create, in the store, each shard of the controllers' cluster file that it lacks.
It waits until every node of such a shard answers, and is refused if one has data.
The nodes then elect their first primaries, for which the command waits up to 10 s.
It leaves existing shards alone.`,
		Args: cobra.NoArgs,
	}, &adminapi.Request{Kind: adminapi.KindBootstrap}, nil)
}

// waitUntilReady reports whether every shard is writable, and every controller ready, within firstElectionTimeout.
func waitUntilReady(ctx context.Context, client *adminapi.Client) bool {
	const pollInterval = 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, firstElectionTimeout)
	defer cancel()
	isUnavailable := func(shard adminapi.ShardStatus) bool { return !shard.Writable }
	hasError := func(controller adminapi.ControllerStatus) bool { return controller.Error != "" }
	for wakeup.Sleep(ctx, pollInterval) {
		status, err := client.GetStatus(ctx)
		if err == nil && !slices.ContainsFunc(status.Shards, isUnavailable) && !slices.ContainsFunc(status.Controllers, hasError) {
			return true
		}
	}
	return false
}
