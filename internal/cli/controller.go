package cli

import (
	"context"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/controller"
	"example.com/cascade/internal/control/web"
)

func newControllerCommand() *cobra.Command {
	return addServeFlags(&cobra.Command{
		Use:   "controller --id ID",
		Short: "Run one controller with its etcd member",
		Long:  "Run one controller: an etcd member, unless the store is external, and the admin API and web page.",
	}, serveController)
}

func serveController(ctx context.Context, process serveContext) error {
	return controller.Run(ctx, controller.Options{
		Cluster: process.cluster, ControllerID: process.id, Network: process.network, Logger: process.logger,
		Page: web.NewHandler(),
	})
}
