package network

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

var loopbackHosts = []string{"127.0.0.1"}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createAuthority(t testing.TB) *Authority {
	authority, err := OpenAuthority(t.TempDir(), "test")
	requireNoError(t, err)
	return authority
}

func createNetwork(t testing.TB, authority *Authority, identity string, hosts []string) *Network {
	requireNoError(t, authority.Issue(identity, hosts))
	network, err := New(Options{TLSDirectory: authority.tlsDirectory, Identity: identity})
	requireNoError(t, err)
	return network
}

// startEchoServer returns the server's address.
func startEchoServer(t testing.TB, listen func(string) (net.Listener, error)) string {
	listener, err := listen("127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				_, _ = io.Copy(connection, connection)
				_ = connection.Close()
			}()
		}
	}()
	return listener.Addr().String()
}

// checkEcho needs a round trip, because TLS 1.3 reports a refused client certificate only then.
func checkEcho(connection net.Conn, err error) error {
	if err != nil {
		return err
	}
	defer connection.Close()
	_, writeErr := connection.Write([]byte("x"))
	reply := make([]byte, 1)
	if _, err := connection.Read(reply); err != nil || reply[0] != 'x' {
		return errors.Join(errors.New("no echo"), writeErr, err)
	}
	return nil
}

func TestListenersAuthenticatePeers(t *testing.T) {
	authority := createAuthority(t)
	server, peer := createNetwork(t, authority, "server", loopbackHosts), createNetwork(t, authority, "peer", nil)
	foreign := createNetwork(t, createAuthority(t), "foreign", loopbackHosts)
	peerAddress, clientAddress := startEchoServer(t, server.Listen), startEchoServer(t, server.ListenClients)

	anonymous := &tls.Config{RootCAs: peer.NewClientTLS().RootCAs}
	foreignClient := foreign.NewClientTLS()
	foreignClient.RootCAs = anonymous.RootCAs
	testCases := []struct {
		name       string
		err        error
		isAccepted bool
	}{
		{"peer", checkEcho(peer.Dial(t.Context(), peerAddress)), true},
		{"client without a certificate", checkEcho(tls.Dial("tcp", clientAddress, anonymous)), true},
		{"peer without a certificate", checkEcho(tls.Dial("tcp", peerAddress, anonymous)), false},
		{"peer of another cluster", checkEcho(tls.Dial("tcp", peerAddress, foreignClient)), false},
		{"server of another cluster", checkEcho(peer.Dial(t.Context(), startEchoServer(t, foreign.ListenClients))), false},
		{"server without the dialed address", checkEcho(server.Dial(t.Context(), startEchoServer(t, peer.Listen))), false},
	}
	for _, testCase := range testCases {
		if (testCase.err == nil) != testCase.isAccepted {
			t.Errorf("%s: error %v; expected accepted=%t", testCase.name, testCase.err, testCase.isAccepted)
		}
	}
}

func TestCertificateReload(t *testing.T) {
	authority := createAuthority(t)
	server, peer := createNetwork(t, authority, "server", loopbackHosts), createNetwork(t, authority, "peer", nil)
	address := startEchoServer(t, server.Listen)
	readServedHosts := func() []string {
		connection, err := peer.Dial(t.Context(), address)
		requireNoError(t, err)
		defer connection.Close()
		return connection.(*tls.Conn).ConnectionState().PeerCertificates[0].DNSNames
	}
	established, err := peer.Dial(t.Context(), address)

	files, _ := server.TLSFiles()
	requireNoError(t, os.WriteFile(files.Key, []byte("half-written"), 0o600))
	if hosts := readServedHosts(); len(hosts) != 0 {
		t.Errorf("with an invalid key the server presented hosts=%v; expected its previous certificate", hosts)
	}
	requireNoError(t, authority.Issue("server", []string{"127.0.0.1", "renewed.test"}))
	if hosts := readServedHosts(); len(hosts) != 1 {
		t.Errorf("after the renewal the server presented hosts=%v; expected renewed.test", hosts)
	}
	requireNoError(t, checkEcho(established, err))
}

func TestHasIssued(t *testing.T) {
	authority, now := createAuthority(t), time.Now()
	requireNoError(t, authority.Issue("node", loopbackHosts))
	testCases := []struct {
		name, identity string
		hosts          []string
		validAt        time.Time
		expected       bool
	}{
		{"current", "node", loopbackHosts, now, true},
		{"missing", "other", loopbackHosts, now, false},
		{"new address", "node", []string{"db1.test"}, now, false},
		{"expired", "node", loopbackHosts, now.Add(2 * certificateValidity), false},
	}
	for _, testCase := range testCases {
		if actual := authority.HasIssued(testCase.identity, testCase.hosts, testCase.validAt); actual != testCase.expected {
			t.Errorf("%s: HasIssued = %t; expected %t", testCase.name, actual, testCase.expected)
		}
	}
}

// BenchmarkTLS measures the cost of TLS. With -cpu 1, its times are the CPU time of both ends.
func BenchmarkTLS(b *testing.B) {
	plain, err := New(Options{})
	requireNoError(b, err)
	networks := map[string]*Network{"plain": plain, "tls": createNetwork(b, createAuthority(b), "node", loopbackHosts)}
	for _, name := range []string{"plain", "tls"} {
		network := networks[name]
		address := startEchoServer(b, network.Listen)
		b.Run(name+"/connect", func(b *testing.B) {
			for b.Loop() {
				requireNoError(b, checkEcho(network.Dial(b.Context(), address)))
			}
		})
		b.Run(name+"/echo-16KiB", func(b *testing.B) {
			connection, err := network.Dial(b.Context(), address)
			requireNoError(b, err)
			defer connection.Close()
			message := make([]byte, 16<<10)
			for b.Loop() {
				_, writeErr := connection.Write(message)
				_, readErr := io.ReadFull(connection, message)
				requireNoError(b, errors.Join(writeErr, readErr))
			}
		})
	}
}

func TestFailedCertificateReloadIsRetried(t *testing.T) {
	authority := createAuthority(t)
	files, _ := createNetwork(t, authority, "server", loopbackHosts).TLSFiles()
	store, err := newCredentialStore(files, nil)
	requireNoError(t, err)
	requireNoError(t, authority.Issue("server", []string{"renewed.test"}))
	key, err := os.ReadFile(files.Key)
	requireNoError(t, err)
	info, err := os.Stat(files.Key)
	requireNoError(t, err)
	// Like a change of permissions, the second write changes neither the size nor the time.
	for expectedCount, contents := range [][]byte{make([]byte, len(key)), key} {
		requireNoError(t, os.WriteFile(files.Key, contents, 0o600))
		requireNoError(t, os.Chtimes(files.Key, info.ModTime(), info.ModTime()))
		if hosts := store.load().certificate.Leaf.DNSNames; len(hosts) != expectedCount {
			t.Errorf("hosts=%v, expected host_count=%d", hosts, expectedCount)
		}
	}
}
