package etcdmember

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"

	"example.com/cascade/internal/base/hedge"
	"example.com/cascade/internal/model/config"
)

const (
	// membersPath is where an etcd member lists its cluster for its peers, with or
	// without a quorum. A controller without data answers there with status 410.
	membersPath    = "/members"
	storeIDHeader  = "X-Etcd-Cluster-Id"
	tokenHeader    = "Cascade-Founding-Token"
	maxListingSize = 1 << 20
)

// listedMember is an entry of the reply at membersPath.
type listedMember struct {
	ID       uint64   `json:"id"`
	Name     string   `json:"name"`
	PeerURLs []string `json:"peerURLs"`
	// ClientURLs is empty until the member has started for the first time.
	ClientURLs []string `json:"clientURLs"`
}

// peerState is another controller's answer at membersPath.
type peerState struct {
	config.Controller
	// storeID is etcd's cluster ID. It is empty if the controller has no data.
	storeID string
	members []listedMember
	// proposedToken is the token with which a controller without data would bootstrap a store.
	proposedToken string
}

func (o Options) listPeers() []config.Controller {
	return slices.DeleteFunc(slices.Clone(o.Cluster.Controllers), func(peer config.Controller) bool { return peer.ID == o.Self.ID })
}

func (o Options) isMajority(controllerCount int) bool {
	return controllerCount > len(o.Cluster.Controllers)/2
}

// probePeers returns the states of the other controllers that answer.
func probePeers(ctx context.Context, options Options) []peerState {
	return slices.Concat(hedge.CallAll(options.listPeers(), func(peer config.Controller) []peerState {
		if state, err := probePeer(ctx, options, peer); err == nil {
			return []peerState{state}
		}
		return nil
	})...)
}

func probePeer(ctx context.Context, options Options, peer config.Controller) (peerState, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, options.Network.URL(peer.StorePeer.Address)+membersPath, nil)
	if err != nil {
		return peerState{}, err
	}
	response, err := options.Network.HTTPClient().Do(request)
	if err != nil {
		return peerState{}, err
	}
	defer response.Body.Close()
	state := peerState{Controller: peer, storeID: response.Header.Get(storeIDHeader), proposedToken: response.Header.Get(tokenHeader)}
	if response.StatusCode != http.StatusGone {
		err = json.NewDecoder(io.LimitReader(response.Body, maxListingSize)).Decode(&state.members)
	}
	return state, err
}
