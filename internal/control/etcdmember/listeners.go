package etcdmember

import (
	"errors"
	"io"
	"log"
	"math"
	"net"
	"net/http"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"

	"example.com/cascade/internal/base/network"
)

// The timeouts are those of package embed.
const (
	handshakeTimeout = 10 * time.Second
	peerReadTimeout  = 5 * time.Minute
)

// secureListeners serves a member with TLS. The listeners of package embed
// would let callers without a certificate take every file descriptor.
type secureListeners struct {
	clientListener, peerListener net.Listener
	clientServer, peerServer     http.Server
	grpcServer                   *grpc.Server
}

// openSecureListeners opens the listeners of settings, and removes them from settings.
func openSecureListeners(settings *embed.Config) (*secureListeners, error) {
	clientTLS, clientErr := settings.ClientTLSInfo.ServerConfig()
	peerTLS, peerErr := settings.PeerTLSInfo.ServerConfig()
	if err := errors.Join(clientErr, peerErr); err != nil {
		return nil, err
	}
	peerTLS.NextProtos = nil // Members use HTTP/1.1.
	clientListener, err := net.Listen("tcp", settings.ListenClientUrls[0].Host)
	if err != nil {
		return nil, err
	}
	peerListener, err := net.Listen("tcp", settings.ListenPeerUrls[0].Host)
	if err != nil {
		return nil, errors.Join(err, clientListener.Close())
	}
	settings.ListenClientUrls, settings.ListenPeerUrls = nil, nil
	errorLog := log.New(io.Discard, "", 0)
	return &secureListeners{
		clientListener: network.NewSecureListener(clientListener, clientTLS),
		peerListener:   network.NewSecureListener(deadlineListener{peerListener.(*net.TCPListener)}, peerTLS),
		clientServer:   http.Server{ReadHeaderTimeout: handshakeTimeout, ErrorLog: errorLog, HTTP2: &http.HTTP2Config{MaxConcurrentStreams: math.MaxInt32}},
		peerServer:     http.Server{ReadHeaderTimeout: handshakeTimeout, ReadTimeout: peerReadTimeout, ErrorLog: errorLog},
	}, nil
}

// serveMember starts both servers. Each sends its result to failures, which must have room for two.
func (l *secureListeners) serveMember(etcd *embed.Etcd, failures chan<- error) {
	l.peerServer.Handler = etcdhttp.NewPeerHandler(etcd.GetLogger(), etcd.Server)
	go func() { failures <- l.peerServer.Serve(l.peerListener) }()

	l.grpcServer = v3rpc.Server(etcd.Server, nil, nil, etcd.Config().GRPCAdditionalServerOptions...)
	mux := http.NewServeMux()
	etcdhttp.HandleVersion(mux, etcd.Server)
	etcdhttp.HandleHealth(etcd.GetLogger(), mux, etcd.Server)
	for service := range l.grpcServer.GetServiceInfo() {
		mux.Handle("/"+service+"/", l.grpcServer)
	}
	// The authorizer sees only gRPC, so other paths are open to any certificate.
	mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "the store serves no metrics or debug data", http.StatusForbidden)
	})
	l.clientServer.Handler = mux
	go func() {
		select {
		case <-etcd.Server.ReadyNotify():
			failures <- l.clientServer.Serve(l.clientListener)
		case <-etcd.Server.StoppingNotify():
		}
	}()
}

// closeClients and closePeers ignore errors, because a server may have closed its listener already.
func (l *secureListeners) closeClients() {
	_, _ = l.clientServer.Close(), l.clientListener.Close()
	if l.grpcServer != nil {
		l.grpcServer.Stop()
	}
}

func (l *secureListeners) closePeers() { _, _ = l.peerServer.Close(), l.peerListener.Close() }

// deadlineListener accepts connections whose reads and writes time out, by which rafthttp detects a silent member.
type deadlineListener struct{ *net.TCPListener }

func (l deadlineListener) Accept() (net.Conn, error) {
	connection, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return deadlineConn{connection}, nil
}

type deadlineConn struct{ *net.TCPConn }

func (c deadlineConn) Read(buffer []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(rafthttp.ConnReadTimeout)); err != nil {
		return 0, err
	}
	return c.TCPConn.Read(buffer)
}

func (c deadlineConn) Write(buffer []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(rafthttp.ConnWriteTimeout)); err != nil {
		return 0, err
	}
	return c.TCPConn.Write(buffer)
}
