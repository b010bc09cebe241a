// Command payments is an example HTTP service on Cascade: idempotent payments
// within and between shards, holds, statements, and reads of one's own writes from
// nearby replicas. It has no authentication. See README.md.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"example.com/cascade/client"
)

func main() {
	addresses := flag.String("cascade", "127.0.0.1:7000", "client addresses of some nodes, separated by commas")
	region := flag.String("region", "", "region whose replicas serve the reads")
	listenAddress := flag.String("listen", "127.0.0.1:8080", "HTTP address")
	authorityFile := flag.String("ca-file", "", "file with the cluster's ca.crt; turns on TLS")
	user := flag.String("user", "application", "client account, if there is a password")
	passwordFile := flag.String("user-password-file", "", "file with the account's password")
	flag.Parse()

	options := client.Options{Addresses: strings.Split(*addresses, ","), Region: *region}
	if err := errors.Join(setAuthority(&options, *authorityFile), setAccount(&options, *user, *passwordFile)); err != nil {
		log.Fatal(err)
	}
	ctx := context.Background()
	cascade, err := client.Connect(ctx, options)
	if err != nil {
		log.Fatal(err)
	}
	log.Printf("serving address=%s", *listenAddress)
	server := &http.Server{Addr: *listenAddress, Handler: newHandler(ledger{cascade}), ReadTimeout: 10 * time.Second}
	log.Fatal(server.ListenAndServe())
}

func setAuthority(options *client.Options, path string) error {
	if path == "" {
		return nil
	}
	certificates, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read --ca-file: %w", err)
	}
	options.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
	if !options.TLS.RootCAs.AppendCertsFromPEM(certificates) {
		return fmt.Errorf("--ca-file=%s holds no certificate", path)
	}
	return nil
}

func setAccount(options *client.Options, user, passwordPath string) error {
	if passwordPath == "" {
		return nil
	}
	password, err := os.ReadFile(passwordPath)
	if err != nil {
		return fmt.Errorf("read --user-password-file: %w", err)
	}
	options.Username, options.Password = user, strings.TrimSpace(string(password))
	return nil
}
