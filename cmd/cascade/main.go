// Cascade is a replicated payments database. Run `cascade help` for its commands.
package main

import (
	"os"

	"example.com/cascade/internal/cli"
)

func main() {
	os.Exit(cli.Main())
}
