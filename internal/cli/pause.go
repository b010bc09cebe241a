package cli

import (
	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
)

func newPauseCommand() *cobra.Command {
	return runAsOperation(&cobra.Command{
		Use:   "pause SHARD",
		Short: "Pause automatic failover and tree repair of a shard",
		Long: `Pause automatic failover and tree repair of a shard. Operators' commands still run.
If the primary dies meanwhile, writes are refused until cascade resume.`,
		Args: cobra.ExactArgs(1),
	}, &adminapi.Request{Kind: adminapi.KindPause}, setShard)
}

func newResumeCommand() *cobra.Command {
	return runAsOperation(&cobra.Command{
		Use:   "resume SHARD",
		Short: "Resume automatic failover and tree repair of a shard",
		Args:  cobra.ExactArgs(1),
	}, &adminapi.Request{Kind: adminapi.KindResume}, setShard)
}
