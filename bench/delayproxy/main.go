// Command delayproxy forwards TCP connections with a delay in each direction. It gives
// the nodes of one machine a link whose emulation costs them no processor time.
package main

import (
	"bytes"
	"flag"
	"log"
	"net"
	"strings"
	"time"

	"example.com/cascade/internal/devtools/emulation"
)

const (
	maxChunkSize  = 256 << 10
	maxChunkCount = 256
)

var delay = flag.Duration("delay", 500*time.Microsecond, "one-way delay")

type chunk struct {
	data      []byte
	deliverAt time.Time
}

func main() {
	if flag.Parse(); flag.NArg() == 0 {
		log.Fatal("usage: delayproxy [flags] LISTEN_ADDRESS=TARGET_ADDRESS...")
	}
	for _, route := range flag.Args() {
		listenAddress, targetAddress, _ := strings.Cut(route, "=")
		go func() { log.Fatal(serveRoute(listenAddress, targetAddress)) }()
	}
	select {}
}

func serveRoute(listenAddress, targetAddress string) error {
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return err
	}
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return err
		}
		dialed, err := net.Dial("tcp", targetAddress)
		if err != nil {
			_ = accepted.Close() // Its peer dials again.
			continue
		}
		go forwardStream(dialed, accepted)
		go forwardStream(accepted, dialed)
	}
}

// forwardStream closes destination once source has ended.
func forwardStream(destination, source net.Conn) {
	defer destination.Close()
	chunks := make(chan chunk, maxChunkCount)
	go func() {
		defer close(chunks)
		buffer := make([]byte, maxChunkSize)
		for size, err := source.Read(buffer); err == nil; size, err = source.Read(buffer) {
			chunks <- chunk{bytes.Clone(buffer[:size]), time.Now().Add(*delay)}
		}
	}()
	for next := range chunks {
		emulation.SleepPrecisely(time.Until(next.deliverAt))
		_, _ = destination.Write(next.data) // The other direction notices the failure, and closes source.
	}
}
