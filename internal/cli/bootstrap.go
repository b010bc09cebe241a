package cli

import (
	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
)

func newBootstrapCommand() *cobra.Command {
	return runAsOperation(&cobra.Command{
		Use:   "bootstrap",
		Short: "Create the shards of a new cluster",
		Long: `Create, in the store, each shard of the controllers' cluster file that it lacks.
Nodes wait for this, and then elect their first primaries. It leaves existing
shards alone, and is refused if a node of a missing shard has data.`,
		Args: cobra.NoArgs,
	}, &adminapi.Request{Kind: adminapi.KindBootstrap}, nil)
}
