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

func TestCallersWithoutCertificateHoldBoundedConnections(t *testing.T) {
	authority := createAuthority(t)
	server, peer := createNetwork(t, authority, "server", loopbackHosts), createNetwork(t, authority, "peer", nil)
	address := startEchoServer(t, server.ListenAdmin)
	exchangeByte := func(connection net.Conn, err error) net.Conn {
		t.Helper()
		requireNoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = connection.Write([]byte("x"))
		requireNoError(t, err)
		_, err = io.ReadFull(connection, make([]byte, 1))
		requireNoError(t, err)
		return connection
	}
	anonymous := &tls.Config{RootCAs: peer.NewClientTLS().RootCAs}
	verified, oldest := exchangeByte(peer.Dial(t.Context(), address)), exchangeByte(tls.Dial("tcp", address, anonymous))

	for range getAnonymousLimit() {
		silent, err := net.Dial("tcp", address)
		requireNoError(t, err)
		defer silent.Close()
	}
	requireNoError(t, oldest.SetReadDeadline(time.Now().Add(10*time.Second)))
	if _, err := oldest.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("err=%v, expected the oldest connection without a certificate to be closed", err)
	}
	exchangeByte(verified, nil)
	exchangeByte(peer.Dial(t.Context(), address))
	exchangeByte(tls.Dial("tcp", address, anonymous))
}
