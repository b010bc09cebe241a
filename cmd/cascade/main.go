// Cascade is a replicated payments database. Run `cascade help` for its commands.
package main

import (
	"os"

	"example.com/cascade/internal/base/timerslack"
	"example.com/cascade/internal/cli"
)

func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		timerslack.RestartProcess()
	}
}

func main() {
	os.Exit(cli.Main())
}
