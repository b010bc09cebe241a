package network

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"syscall"
)

const (
	// Callers without a certificate hold at most maxAnonymousCount connections of a listener,
	// and at most one in anonymousShareDivisor of the process's file descriptors.
	maxAnonymousCount     = 1024
	anonymousShareDivisor = 32
)

// descriptorConn is a connection that holds a file descriptor.
type descriptorConn interface {
	net.Conn
	syscall.Conn
}

// NewSecureListener is tls.NewListener with a bound on the connections that have not proved a certificate.
func NewSecureListener(listener net.Listener, configuration *tls.Config) net.Listener {
	return &secureListener{Listener: listener, configuration: configuration}
}

// secureListener accepts TLS connections. It bounds those that have not proved
// a certificate by closing the oldest, so that they can neither take the file
// descriptors that storage needs nor lock out a new caller.
type secureListener struct {
	net.Listener
	configuration *tls.Config

	mutex sync.Mutex
	// anonymous is in the order of arrival, and may include closed sockets.
	anonymous []descriptorConn
}

func (l *secureListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection := tls.Server(accepted, l.configuration)
	if wrapper, isWrapped := accepted.(*Socket); isWrapped {
		accepted = wrapper.Conn
	}
	// A stream over UDP has no file descriptor, and its own limit.
	if socket, isTCP := accepted.(descriptorConn); isTCP {
		l.addAnonymous(socket)
		go func() {
			// The owner's deadline or Close ends the handshake. Unlike VerifyConnection, its end proves the private key.
			if connection.HandshakeContext(context.Background()) == nil && len(connection.ConnectionState().PeerCertificates) > 0 {
				l.removeAnonymous(socket)
			}
		}()
	}
	return connection, nil
}

func (l *secureListener) addAnonymous(socket descriptorConn) {
	limit := getAnonymousLimit()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.anonymous) >= limit {
		l.anonymous = slices.DeleteFunc(l.anonymous, isClosed)
	}
	for ; len(l.anonymous) >= limit; l.anonymous = l.anonymous[1:] {
		_ = l.anonymous[0].Close() // Its owner may have just closed it.
	}
	l.anonymous = append(l.anonymous, socket)
}

func (l *secureListener) removeAnonymous(socket descriptorConn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.anonymous = slices.DeleteFunc(l.anonymous, func(other descriptorConn) bool { return other == socket })
}

func getAnonymousLimit() int {
	var fileLimit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit) // It fails only for an unknown resource.
	return int(max(1, min(maxAnonymousCount, fileLimit.Cur/anonymousShareDivisor)))
}

func isClosed(socket descriptorConn) bool {
	raw, err := socket.SyscallConn()
	return err != nil || raw.Control(func(uintptr) {}) != nil
}
