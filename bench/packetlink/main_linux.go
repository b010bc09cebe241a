// Command packetlink runs a program in a new network namespace, which a long link joins to another.
// $FAR_NAMESPACE is the path of that one, for nsenter. It needs root and iproute2.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"syscall"
	"time"

	"example.com/cascade/internal/devtools/emulation/packetlink"
)

func main() {
	var conditions packetlink.Conditions
	flag.DurationVar(&conditions.Delay, "delay", 70*time.Millisecond, "one-way delay")
	flag.DurationVar(&conditions.Jitter, "jitter", 0, "greatest additional delay")
	flag.Float64Var(&conditions.LossPercent, "loss", 0.1, "`percent` of the packets lost each way")
	flag.Int64Var(&conditions.BytesPerSecond, "bandwidth", 50e6, "`bytes` per second each way")
	flag.DurationVar(&conditions.QueueDuration, "queue", 50*time.Millisecond, "longest wait for the bandwidth")
	if flag.Parse(); flag.NArg() == 0 {
		log.Fatal("usage: packetlink [flags] PROGRAM [ARGUMENT...]")
	}
	link, err := packetlink.Open(conditions)
	if err != nil {
		log.Fatal(err)
	}
	command := exec.Command(flag.Arg(0), flag.Args()[1:]...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	_ = link.Far.Run(func() error {
		command.Env = append(os.Environ(), fmt.Sprintf("FAR_NAMESPACE=/proc/%d/ns/net", syscall.Gettid()))
		return nil
	})
	if err := link.Near.Run(command.Run); err != nil {
		log.Fatal(err)
	}
}
