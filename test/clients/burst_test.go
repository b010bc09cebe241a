//go:build faults

package clients

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/testing/devcluster"
	"example.com/cascade/test/faulttest"
)

func TestBurstOfPipelinedReadsStaysWithinBudget(t *testing.T) {
	const connectionCount, readCount, valueSize = 1000, 1000, 1000
	r := faulttest.Start(t, faulttest.Options{CoreCount: 16, Cluster: devcluster.Options{Environment: []string{"GOMAXPROCS=4"}}})
	value := strings.Repeat("v", valueSize)
	r.SendToPrimary("SET", "{burst}", value)
	primary := r.WaitForPrimary()
	initialSize := r.GetStatus(primary.ID).Counters.RSSBytes

	pipeline, expected := bytes.Repeat([]byte("GET {burst}\r\n"), readCount), fmt.Sprintf("$%d\r\n%s\r\n", valueSize, value)
	sockets := make([]net.Conn, connectionCount)
	for index := range sockets {
		socket, err := net.Dial("tcp", r.GetNode(primary.ID).Client.Address)
		r.Require(err)
		defer socket.Close()
		sockets[index] = socket
	}
	start := time.Now()
	readers, ctx := errgroup.WithContext(t.Context())
	for _, socket := range sockets {
		readers.Go(func() error {
			_, err := socket.Write(pipeline)
			input, reply := bufio.NewReaderSize(socket, 64<<10), make([]byte, len(expected))
			for index := 0; index < readCount && err == nil; index++ {
				if _, err = io.ReadFull(input, reply); err == nil && string(reply) != expected {
					err = fmt.Errorf("reply=%.100q, expected the value", reply)
				}
			}
			return err
		})
	}
	go func() { _ = readers.Wait() }() // It ends ctx.
	peakSize := initialSize
	r.WaitUntil("the burst is answered", func() bool {
		peakSize = max(peakSize, r.GetStatus(primary.ID).Counters.RSSBytes)
		return ctx.Err() != nil
	})
	t.Logf("the burst took %v and %d MiB", time.Since(start), (peakSize-initialSize)>>20)
	if budget := uint64(r.Config.Settings.ClientBufferSize); peakSize-initialSize > 2*budget {
		t.Errorf("the primary grew by size=%d, expected at most twice client_buffer_size=%d", peakSize-initialSize, budget)
	}
	// A busy machine can stall any process for the failure timeout, and the rest of the burst is then redirected.
	if err, last := readers.Wait(), r.WaitForPrimary(); last.Epoch == primary.Epoch {
		r.Require(err)
	} else {
		t.Logf("the primary changed to epoch=%d; error=%v", last.Epoch, err)
	}
	r.Finish()
}
