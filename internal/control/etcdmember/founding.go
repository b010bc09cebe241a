package etcdmember

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/config"
)

// membersPath is where an etcd member lists its cluster for its peers, with or
// without a quorum.
const membersPath = "/members"

// listedMember is an entry of the reply at membersPath.
type listedMember struct {
	Name string `json:"name"`
	// ClientURLs is empty until the member has started for the first time.
	ClientURLs []string `json:"clientURLs"`
}

// announceEmptyDisk tells the other controllers, until stop is called, that this
// one has no data: it answers at membersPath with status 410.
func announceEmptyDisk(options Options) (stop func(), err error) {
	listener, err := options.Network.Listen(options.Self.StorePeer.Listen)
	if err != nil {
		return nil, err
	}
	server := &http.Server{ReadHeaderTimeout: probeTimeout, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == membersPath {
			writer.WriteHeader(http.StatusGone)
		} else {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})}
	go func() { _ = server.Serve(listener) }() // It fails only after stop.
	return func() { _, _ = server.Close(), listener.Close() }, nil
}

// mayFound reports whether this controller may start as a founding member:
// with itself, a majority knows of no earlier start, and no controller knows of
// one. Silence proves nothing, since it is also what follows a power failure.
func mayFound(ctx context.Context, options Options, peers []config.Controller) bool {
	consentCount := 1
	for _, peer := range peers {
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		members, err := jsonhttp.Call[[]listedMember](probeContext, options.Network.HTTPClient(),
			http.MethodGet, options.Network.URL(peer.StorePeer.Address)+membersPath, nil)
		cancel()
		if err == nil && !slices.ContainsFunc(members, func(member listedMember) bool {
			return member.Name == options.Self.ID && len(member.ClientURLs) == 0
		}) {
			return false
		}
		if response, ok := errors.AsType[*jsonhttp.Error](err); err == nil || ok && response.StatusCode == http.StatusGone {
			consentCount++
		}
	}
	return consentCount > len(options.Cluster.Controllers)/2
}
