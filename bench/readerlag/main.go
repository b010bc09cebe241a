// Command readerlag measures how long a write takes to become readable on a distant
// reader, beyond the link's one-way delay, without comparing clocks.
//
// One process, beside the primary, sends each acknowledged write's token straight
// to another on the reader's machine, which times a token read from its arrival.
package main

import (
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/config"
)

const (
	key           = "readerlag"
	writeInterval = 7 * time.Millisecond
	// copyCount copies of each token make its loss unlikely.
	copyCount = 3
)

var (
	directory = flag.String("dir", "", "`directory` of a cluster from cascade init")
	address   = flag.String("address", "", "UDP `address` of the measuring process")
	readerID  = flag.String("reader", "", "measure the reader with this `id`; without it, write and send tokens")
	duration  = flag.Duration("duration", time.Minute, "time to run")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	cluster, err := config.Load(*directory + "/" + config.FileName)
	if err != nil {
		return err
	}
	database, err := connect(cluster)
	if err != nil {
		return err
	}
	defer database.Close()
	if *readerID == "" {
		return sendTokens(database)
	}
	reader, err := cluster.FindNode(*readerID)
	if err != nil {
		return err
	}
	return measureLag(database, reader.Client.Address)
}

func connect(cluster *config.Cluster) (*client.Client, error) {
	password, passwordErr := os.ReadFile(config.GetPasswordPath(*directory, config.DefaultUser))
	authorities, err := network.LoadAuthorities(network.NewFiles(cluster.Security.TLSDirectory, "").Authority)
	if err := errors.Join(passwordErr, err); err != nil {
		return nil, err
	}
	return client.Connect(context.Background(), client.Options{
		Addresses: []string{cluster.Nodes[0].Client.Address}, Username: config.DefaultUser, Password: strings.TrimSpace(string(password)),
		TLS: &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS12},
	})
}

func sendTokens(database *client.Client) error {
	socket, err := net.Dial("udp", *address)
	if err != nil {
		return err
	}
	defer socket.Close()
	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	for wakeup.Sleep(ctx, writeInterval) {
		reply, token := database.Write(context.Background(), "HSET", key, "time", time.Now().String())
		if err := reply.Error(); err != nil {
			return err
		}
		for range copyCount {
			_, _ = socket.Write(token.Append(nil)) // It fails until the measuring process has started.
		}
	}
	return nil
}

func measureLag(database *client.Client, readerAddress string) error {
	socket, err := net.ListenPacket("udp", *address)
	if err != nil {
		return err
	}
	time.AfterFunc(*duration, func() { _ = socket.Close() })
	var (
		reads        sync.WaitGroup
		mutex        sync.Mutex
		lags         []time.Duration
		refusedCount int
		last         client.Token
	)
	for buffer := make([]byte, 128); ; {
		size, _, err := socket.ReadFrom(buffer)
		if err != nil {
			break
		}
		arrivedAt := time.Now()
		token, err := client.ParseToken(string(buffer[:size]))
		if err != nil || token == last {
			continue
		}
		last = token
		reads.Go(func() {
			err := database.ReadAfterOn(context.Background(), readerAddress, token, "HGET", key, "time").Error()
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				refusedCount++
			} else {
				lags = append(lags, time.Since(arrivedAt).Round(100*time.Microsecond))
			}
		})
	}
	if reads.Wait(); len(lags) == 0 {
		return fmt.Errorf("no read succeeded, and refused_count=%d", refusedCount)
	}
	slices.Sort(lags)
	fmt.Printf("%d reads, %d more refused: p50 %v, p99 %v, max %v\n", len(lags), refusedCount, lags[len(lags)/2], lags[len(lags)*99/100], lags[len(lags)-1])
	return nil
}
