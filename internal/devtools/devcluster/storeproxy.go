package devcluster

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/config"
)

// startStoreProxy puts the links between etcd members under emulation. Embedded
// etcd accepts no dialer, so the supervisor listens on target's advertised peer
// address, learns each request's sender from the header in which etcd announces
// itself, and forwards it over that sender's link.
func (s *supervisor) startStoreProxy(target config.Controller) error {
	newNetwork := func(source config.Process) (*network.Network, error) {
		return network.New(network.Options{
			TLSDirectory: s.cluster.Security.TLSDirectory,
			Identity:     source.ID,
			Dial: func(ctx context.Context, address string) (net.Conn, error) {
				return s.environment.Dial(ctx, source, target.Process, address)
			},
		})
	}
	proxies := make(map[string]http.Handler)
	for _, source := range s.cluster.ListAllControllers() {
		network, err := newNetwork(source.Process)
		if err != nil {
			return err
		}
		upstream, err := url.Parse(network.URL(target.StorePeer.Listen))
		if err != nil {
			return err
		}
		proxies[source.StorePeer.Address] = &httputil.ReverseProxy{
			Rewrite:       func(request *httputil.ProxyRequest) { request.SetURL(upstream) },
			Transport:     network.HTTPClient().Transport,
			FlushInterval: -1,
			ErrorLog:      log.New(io.Discard, "", 0),
			// The sender must see a failed connection, not an HTTP status.
			ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
		}
	}
	network, err := newNetwork(target.Process)
	if err != nil {
		return err
	}
	listener, err := network.Listen(target.StorePeer.Address)
	if err != nil {
		return fmt.Errorf("start the store proxy of controller=%s: %w", target.ID, err)
	}
	s.serveHTTP(listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !s.isFromController(request) {
			http.Error(writer, "only a controller may be a peer of the store", http.StatusForbidden)
			return
		}
		_, senderAddress, _ := strings.Cut(request.Header.Get("X-PeerURLs"), "://")
		proxy, isKnown := proxies[senderAddress]
		if !isKnown {
			// Version checks and probes are anonymous. They carry no Raft messages.
			proxy = proxies[target.StorePeer.Address]
		}
		proxy.ServeHTTP(writer, request)
	}))
	return nil
}

// isFromController repeats etcd's check of its peers, because the proxy forwards with a controller's certificate.
func (s *supervisor) isFromController(request *http.Request) bool {
	if s.cluster.Security.TLSDirectory == "" {
		return true
	}
	return request.TLS != nil && slices.Contains(s.cluster.ListControllerIDs(), network.GetIdentity(*request.TLS))
}
