// Peerbench sends Cascade's benchmark payments to other databases, emulates
// the link between zones for them, and plots the reports of both.
package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "peerbench", Short: "Compare other databases with Cascade", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newProxyCommand(), newPlotCommand())
	if root.ExecuteContext(context.Background()) != nil {
		os.Exit(1)
	}
}
