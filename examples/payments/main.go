// Command payments is an example HTTP service on Cascade: idempotent payments
// within and between shards, statements, and reads of one's own writes from
// nearby replicas. It has no authentication. See README.md.
package main

import (
	"context"
	"flag"
	"log"
	"net/http"
	"strings"
	"time"

	"example.com/cascade/client"
)

// recoveryInterval is also the age at which a pending payment counts as abandoned.
const recoveryInterval = 5 * time.Second

func main() {
	addresses := flag.String("cascade", "127.0.0.1:7000", "client addresses of some nodes, separated by commas")
	region := flag.String("region", "", "region whose replicas serve the reads")
	books := flag.String("books", "eu,us", "names of the books, separated by commas")
	listenAddress := flag.String("listen", "127.0.0.1:8080", "HTTP address")
	flag.Parse()

	ctx := context.Background()
	cascade, err := client.Connect(ctx, client.Options{Addresses: strings.Split(*addresses, ","), Region: *region})
	if err != nil {
		log.Fatal(err)
	}
	l := &ledger{database: cascade, books: strings.Split(*books, ",")}
	go func() {
		for now := range time.Tick(recoveryInterval) {
			if err := l.recoverPayments(ctx, now.Add(-recoveryInterval)); err != nil {
				log.Printf("recover pending payments: %v", err)
			}
		}
	}()
	declines := newDeclineCounter()
	for shard := range cascade.ShardCount() {
		go func() { log.Fatal(declines.followShard(ctx, cascade, shard)) }()
	}
	log.Printf("serving address=%s", *listenAddress)
	server := &http.Server{Addr: *listenAddress, Handler: newHandler(l, declines), ReadTimeout: 10 * time.Second}
	log.Fatal(server.ListenAndServe())
}
