package cli

import (
	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
)

func newReparentCommand() *cobra.Command {
	request := &adminapi.Request{Kind: adminapi.KindReparent}
	command := runAsOperation(&cobra.Command{
		Use:   "reparent NODE... --to PARENT",
		Short: "Move replicas under another parent",
		Long: `Move replicas under another parent, without stalling writes or rewinding them.
The choice is pinned: the planner departs from it only while the parent is down
or drained. A moved voter stays in the ack set, and keeps its vote.`,
		Example: `  cascade reparent s0-reader1 s0-reader2 --to s0-relay2
  cascade reparent s0-reader1 --to auto`,
		Args: cobra.MinimumNArgs(1),
	}, request, setNodes)
	command.Flags().StringVar(&request.To, "to", "", "the new `parent`: a node, \"primary\" for whichever node that is, or \"auto\" to let the planner choose")
	cobra.CheckErr(command.MarkFlagRequired("to"))
	return command
}
