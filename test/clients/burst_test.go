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

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/test/faulttest"
)

func TestBurstOfPipelinedReadsStaysWithinBudget(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{IsSerial: true, Cluster: devcluster.Options{Environment: []string{"GOMAXPROCS=4"}}})
	value := strings.Repeat("v", 1000)
	r.SendToPrimary("SET", "{burst}", value)
	r.RunInOneEpoch(func(primary faulttest.Primary) error { return sendReadBurst(t, r, primary, value) })
	r.Finish()
}

// sendReadBurst checks the primary's memory during a burst, and returns an error unless each read gives value.
func sendReadBurst(t *testing.T, r *faulttest.Run, primary faulttest.Primary, value string) error {
	const connectionCount, readCount = 1000, 1000
	initialSize := r.GetStatus(primary.ID).Counters.RSSBytes

	pipeline, expected := bytes.Repeat([]byte("GET {burst}\r\n"), readCount), fmt.Sprintf("$%d\r\n%s\r\n", len(value), value)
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
	return readers.Wait()
}
