// Phases prints where the payments of a traced run spent their time, and why the late ones were late:
//
//	phases [-late] [-from TIME] DIRECTORY
//
// DIRECTORY holds, at any depth, the files that every process wrote to its CASCADE_TRACE_DIRECTORY. They may be gzipped.
package main

import (
	"flag"
	"fmt"
	"os"
	"time"
)

func main() {
	listsLate := flag.Bool("late", false, "also list each late payment")
	var from time.Time
	flag.TextVar(&from, "from", time.Time{}, "RFC 3339 `time` before which payments and failovers are left out, such as the end of the warm-up")
	if flag.Parse(); flag.NArg() != 1 {
		flag.Usage()
		os.Exit(2)
	}
	loaded, err := readTrace(flag.Arg(0))
	if err == nil {
		err = writeReport(os.Stdout, loaded, from.UnixMicro(), *listsLate)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "phases:", err)
		os.Exit(1)
	}
}
