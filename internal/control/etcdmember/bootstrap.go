package etcdmember

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/embed"
)

// tokenSeparator joins a bootstrapper's id and its store's token to its member name.
// A bootstrapper that starts late finds the token there, in its own entry.
const tokenSeparator = "@"

// bootstrapper is a controller without data. The bootstrappers of a store agree on a
// random token, from which etcd derives the IDs of the cluster and its members,
// so that a member of an earlier store at the same addresses can never take part.
type bootstrapper struct {
	options Options
	// token is the lowest that this controller has proposed or seen proposed.
	token atomic.Pointer[string]
}

func newBootstrapper(options Options) *bootstrapper {
	b := &bootstrapper{options: options}
	b.token.Store(new(rand.Text()))
	return b
}

// announce tells the other controllers, until stop is called, that this one has
// no data, and which token it proposes.
func (b *bootstrapper) announce() (stop func(), err error) {
	listener, err := b.options.Network.Listen(b.options.Self.StorePeer.Listen)
	if err != nil {
		return nil, err
	}
	server := &http.Server{ReadHeaderTimeout: probeTimeout, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == membersPath {
			writer.Header().Set(tokenHeader, *b.token.Load())
			writer.WriteHeader(http.StatusGone)
		} else {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})}
	go func() { _ = server.Serve(listener) }() // It fails only after stop.
	return func() { _, _ = server.Close(), listener.Close() }, nil
}

// agreeOnToken reports whether this controller may start as an initial member:
// no controller knows of an earlier start of it, and with itself a majority has
// the same token. Silence proves nothing, since it is also what follows a power failure.
func (b *bootstrapper) agreeOnToken(peers []peerState) (token string, isAgreed bool) {
	token = *b.token.Load()
	var fixedToken string
	tokenCounts := make(map[string]int)
	for _, peer := range peers {
		// The first release proposes nothing, and uses the cluster's id.
		peerToken := cmp.Or(peer.proposedToken, b.options.Cluster.ID)
		if peer.storeID != "" {
			index := slices.IndexFunc(peer.members, func(member listedMember) bool {
				return isUnstartedBootstrapper(b.options, member.Name, member.ClientURLs)
			})
			if index < 0 {
				return "", false
			}
			_, peerToken, _ = strings.Cut(peer.members[index].Name, tokenSeparator)
			peerToken = cmp.Or(peerToken, b.options.Cluster.ID)
		}
		if tokenCounts[peerToken]++; peer.proposedToken == "" && tokenCounts[peerToken] > tokenCounts[fixedToken] {
			fixedToken = peerToken // That peer can no longer change it.
		}
		token = min(token, peerToken)
	}
	token = cmp.Or(fixedToken, token)
	b.token.Store(new(token))
	return token, b.options.isMajority(tokenCounts[token] + 1)
}

// isOwnName reports whether an etcd member's name is that of this controller.
func isOwnName(options Options, name string) bool {
	id, _, _ := strings.Cut(name, tokenSeparator)
	return id == options.Self.ID
}

func isUnstartedBootstrapper(options Options, name string, clientURLs []string) bool {
	return isOwnName(options, name) && len(clientURLs) == 0
}

// setBootstrappers makes settings those of an initial member of the store with token.
func setBootstrappers(options Options, settings *embed.Config, token string) {
	var bootstrappers []string
	for _, peer := range options.Cluster.Controllers {
		bootstrappers = append(bootstrappers, fmt.Sprintf("%s=%s://%s", peer.ID+tokenSeparator+token, settings.AdvertisePeerUrls[0].Scheme, peer.StorePeer.Address))
	}
	settings.Name, settings.InitialClusterToken, settings.InitialCluster = options.Self.ID+tokenSeparator+token, token, strings.Join(bootstrappers, ",")
}
