package cli

import (
	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
)

func newVerifyCommand() *cobra.Command {
	return runAsOperation(&cobra.Command{
		Use:   "verify [SHARD]",
		Short: "Check that all replicas hold the same data",
		Long: `Compare a checksum of every replica's whole state at one GTID, while writes go on.
It fails if a replica differs, or if one that is not drained gives no checksum.
It also fails for each hash or sorted set whose count or order disagrees with its members.`,
		Args: cobra.MaximumNArgs(1),
	}, &adminapi.Request{Kind: adminapi.KindVerify}, setShard)
}
