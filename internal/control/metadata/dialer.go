package metadata

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/cascade/internal/base/network"
)

// memberDialer opens the connections to one etcd member. A connection keeps the certificate of its handshake,
// so the dialer closes one that the member refuses after this process has loaded another certificate.
type memberDialer struct {
	options Options
	current atomic.Pointer[memberConnection]
}

type memberConnection struct {
	socket net.Conn
	// certificate was current before the handshake.
	certificate *tls.Certificate
}

func (d *memberDialer) getCertificate() *tls.Certificate {
	if d.options.TLS == nil || d.options.TLS.GetClientCertificate == nil {
		return nil
	}
	certificate, _ := d.options.TLS.GetClientCertificate(&tls.CertificateRequestInfo{}) // The handshake reports an error.
	return certificate
}

func (d *memberDialer) dial(ctx context.Context, address string) (net.Conn, error) {
	dial := d.options.Dial
	if dial == nil {
		dial = network.DialTCP
	}
	socket, err := dial(ctx, address)
	if err == nil {
		d.current.Store(&memberConnection{socket, d.getCertificate()})
	}
	return socket, err
}

// interceptCall covers watches too, since a refused watch starts again with a call.
func (d *memberDialer) interceptCall(
	ctx context.Context, method string, request, reply any, member *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	err := invoke(ctx, method, request, reply, member, options...)
	if connection := d.current.Load(); status.Code(err) == codes.PermissionDenied && connection.certificate != d.getCertificate() {
		_ = connection.socket.Close() // gRPC then dials again.
	}
	return err
}
