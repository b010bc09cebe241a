//go:build faults

package clients

import (
	"bufio"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/resp"
)

// streamRequests sends count requests without waiting, and fails at an error reply.
func streamRequests(b *testing.B, socket net.Conn, count int, buildRequest func(index int) []string) {
	go func() {
		output := bufio.NewWriterSize(socket, 64<<10)
		defer output.Flush()
		for index := range count {
			arguments, request := buildRequest(index), resp.Writer{Buffer: output.AvailableBuffer()}
			request.WriteArray(len(arguments))
			for _, argument := range arguments {
				request.WriteBulkString(argument)
			}
			_, _ = output.Write(request.Buffer) // The reader notices a failure.
		}
	}()
	reader := resp.NewReader(socket)
	for range count {
		if reply, err := reader.ReadReply(nil); err != nil || reply[0] == '-' {
			b.Fatalf("reply=%q error=%v", reply, err)
		}
	}
}

// BenchmarkGatewayPipeline measures one connection, with TLS on both sides of the gateway.
func BenchmarkGatewayPipeline(b *testing.B) {
	const accountCount = 10_000
	cluster := devtest.Start(b, devcluster.Options{IsSecure: true})
	socket, err := tls.Dial("tcp", startGateway(b, cluster), cluster.NewClientTLS())
	requireNoError(b, err)
	defer socket.Close()
	formatAccount := func(index int) string { return fmt.Sprintf("{a}%d", index%accountCount) }
	streamRequests(b, socket, 1, func(int) []string {
		return []string{"AUTH", config.DefaultUser, cluster.ReadPassword(config.DefaultUser)}
	})
	streamRequests(b, socket, accountCount, func(index int) []string { return []string{"SET", formatAccount(index), "1000000"} })
	memo := strings.Repeat(rand.Text(), 4)
	for name, buildRequest := range map[string]func(int) []string{
		"TRANSFER": func(index int) []string {
			return []string{"TRANSFER", "{a}" + rand.Text(), formatAccount(index), formatAccount(index + 1), "1", "MEMO", memo}
		},
		"HSET": func(index int) []string { return []string{"HSET", "hash" + formatAccount(index), "field", "value"} },
		"IDEMPOTENT": func(index int) []string {
			key := "hash" + formatAccount(index)
			return []string{"IDEMPOTENT", key, fmt.Sprint(time.Now().UnixMilli()), rand.Text(), "HSET", key, "field", "value"}
		},
	} {
		b.Run(name, func(b *testing.B) {
			streamRequests(b, socket, b.N, buildRequest)
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
		})
	}
}
