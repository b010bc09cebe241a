package cli

import (
	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
)

func newSetRuleCommand() *cobra.Command {
	return runAsOperation(&cobra.Command{
		Use:   "set-rule SHARD majority|cross_zone|cross_region|all|region_majority",
		Short: "Change a shard's durability rule",
		Long:  "Change a shard's durability rule while it commits. It is refused if the working voters could not meet the new rule.",
		Args:  cobra.ExactArgs(2),
	}, &adminapi.Request{Kind: adminapi.KindSetRule}, func(request *adminapi.Request, arguments []string, flags *adminFlags) error {
		request.Rule = durability.Rule(arguments[1])
		return setShard(request, arguments, flags)
	})
}
