package routing

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/timeouts"
)

// DefaultResponseTimeout is the default of Dialer.ResponseTimeout.
var DefaultResponseTimeout = timeouts.Default.ResponseTimeout

// DialTimeout limits the TCP and TLS handshakes.
const DialTimeout = 2 * time.Second

// Identity is what AUTH and HELLO establish for a connection.
type Identity struct {
	// A connection authenticates unless both are empty. User defaults to "default".
	User, Password string
	Version        resp.Version
}

// RejectionError reports that a node does not accept an Identity.
type RejectionError struct {
	// Reply is the node's encoded error reply.
	Reply []byte
}

func (e *RejectionError) Error() string { return getErrorMessage(e.Reply) }

// Unwrap returns the reply as valkey-go's error.
func (e *RejectionError) Unwrap() error { return DecodeReply(e.Reply).Error() }

// IsConfigurationError reports whether err shows that the credentials or the TLS settings do not match a node's.
func IsConfigurationError(err error) bool {
	return errors.As(err, new(*RejectionError)) || errors.As(err, new(*tls.CertificateVerificationError)) || errors.As(err, new(tls.RecordHeaderError))
}

// Dialer connects to the nodes of one cluster. It must not be copied after its first use.
type Dialer struct {
	// Dial defaults to TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// TLS may be nil. An empty ServerName defaults to each node's host.
	TLS *tls.Config
	// ResponseTimeout is how long a node may be silent before its connection is
	// replaced. Failovers do not wait for it.
	ResponseTimeout time.Duration

	// clusterID is that of the first node that stated one.
	clusterID atomic.Pointer[string]
}

func (d *Dialer) getResponseTimeout() time.Duration {
	return cmp.Or(d.ResponseTimeout, DefaultResponseTimeout)
}

// OpenSocket connects to address without sending a command. The end of ctx resets the connection.
func (d *Dialer) OpenSocket(ctx context.Context, address string) (net.Conn, error) {
	dialContext, cancel := context.WithTimeout(ctx, DialTimeout)
	defer cancel()
	dial := d.Dial
	if dial == nil {
		dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	transport, err := dial(dialContext, address)
	if err != nil {
		return nil, err
	}
	socket := &boundSocket{Conn: transport, unbind: context.AfterFunc(ctx, func() { resetConnection(transport) })}
	if d.TLS == nil {
		return socket, nil
	}
	config := d.TLS.Clone()
	if host, _, err := net.SplitHostPort(address); err == nil && config.ServerName == "" {
		config.ServerName = host
	}
	session := tls.Client(socket, config)
	if err := session.HandshakeContext(dialContext); err != nil {
		_ = socket.Close()
		return nil, err
	}
	return session, nil
}

// resetConnection closes the lowest layer first, because closing a TLS connection waits for a silent
// peer. After a normal close the kernel would still deliver canceled requests, once a partition ends.
func resetConnection(connection net.Conn) {
	switch layer := connection.(type) {
	case *net.TCPConn:
		_ = layer.SetLinger(0) // It fails only on a closed socket.
	case interface{ NetConn() net.Conn }:
		resetConnection(layer.NetConn())
	}
	_ = connection.Close()
}

// connect returns a connection that has identity and that the node does not forward.
// Only the end of ctx closes it, also after an error.
func (d *Dialer) connect(ctx context.Context, address string, identity Identity) (net.Conn, error) {
	socket, _, err := d.connectWithClock(ctx, address, identity)
	return socket, err
}

// OpenVerifiedSocket is OpenSocket for a node that must accept identity and belong to the Dialer's cluster.
func (d *Dialer) OpenVerifiedSocket(ctx context.Context, address string, identity Identity) (net.Conn, error) {
	socket, err := d.connect(ctx, address, identity)
	if err != nil && socket != nil {
		resetConnection(socket)
		return nil, err
	}
	return socket, err
}

func (d *Dialer) connectWithClock(ctx context.Context, address string, identity Identity, capabilities ...string) (net.Conn, nodeClock, error) {
	var clock nodeClock
	socket, err := d.OpenSocket(ctx, address)
	if err != nil {
		return nil, clock, err
	}
	hello := []string{"HELLO", fmt.Sprint(max(identity.Version, resp.Version2))}
	if identity.User != "" || identity.Password != "" {
		hello = append(hello, "AUTH", cmp.Or(identity.User, "default"), identity.Password)
	}
	sentAt := time.Now()
	// A node without room for a client closes the connection, so only a rejection leaves all
	// replies. A node that refuses CLIENT CAPA predates forwarding.
	replies, err := exchangeCommands(socket, d.getResponseTimeout(), hello, append([]string{"CLIENT", "CAPA", "redirect", "splits", "numbering"}, capabilities...), []string{"INFO", "cluster"}, formatDeadline(0))
	switch {
	case err != nil:
	case ParseErrorCode(replies[0]) != "":
		err = &RejectionError{Reply: replies[0]}
	default:
		clock.recordReply(replies[3], sentAt)
		err = d.checkClusterID(replies[2])
	}
	return socket, clock, err
}

// checkClusterID refuses a node of another cluster, which may have taken over a member's address.
func (d *Dialer) checkClusterID(info []byte) error {
	_, rest, _ := bytes.Cut(info, []byte("cluster_id:"))
	field, _, _ := bytes.Cut(rest, []byte("\r"))
	clusterID := string(field)
	if d.clusterID.CompareAndSwap(nil, &clusterID); *d.clusterID.Load() != clusterID {
		return fmt.Errorf("the node serves cluster_id=%s, expected %s", clusterID, *d.clusterID.Load())
	}
	return nil
}

// exchangeCommands pipelines commands on an idle socket, and returns their encoded replies.
func exchangeCommands(socket net.Conn, timeout time.Duration, commands ...[]string) ([][]byte, error) {
	_ = socket.SetDeadline(time.Now().Add(timeout)) // A closed socket fails the write too.
	var request Request
	for _, command := range commands {
		request.AppendStrings(command...)
	}
	if _, err := socket.Write(request.commands); err != nil {
		return nil, err
	}
	reader, replies := resp.NewReader(socket), make([][]byte, len(commands))
	for index := range replies {
		var err error
		if replies[index], err = reader.ReadReply(nil); err != nil {
			return nil, fmt.Errorf("read the reply to %s after first_reply=%.64q: %w", commands[index][0], replies[0], err)
		}
	}
	return replies, socket.SetDeadline(time.Time{})
}

// boundSocket is a socket that a context's callback closes. Closing it earlier unregisters the callback.
type boundSocket struct {
	net.Conn
	unbind func() bool
}

func (s *boundSocket) Close() error {
	s.unbind()
	return s.Conn.Close()
}
