package network

import (
	"crypto/tls"
	"net"
	"net/http"

	"example.com/cascade/internal/base/jsonhttp"
)

// clusterIDHeader names the cluster for which an HTTP request is meant.
const clusterIDHeader = "Cascade-Cluster-Id"

// GetIdentity returns the identity in the other end's verified certificate, or
// "" if it presented none.
func GetIdentity(state tls.ConnectionState) string {
	if len(state.VerifiedChains) == 0 {
		return ""
	}
	return state.VerifiedChains[0][0].Subject.CommonName
}

// GetPeerIdentity is GetIdentity for a connection whose handshake is complete.
// It returns false without TLS.
func GetPeerIdentity(connection net.Conn) (identity string, hasTLS bool) {
	secured, hasTLS := connection.(interface{ ConnectionState() tls.ConnectionState })
	if !hasTLS {
		return "", false
	}
	return GetIdentity(secured.ConnectionState()), true
}

// CheckClusterID returns an error if request is meant for another cluster than
// clusterID. Without TLS, nothing else shows that an address has a new owner.
func CheckClusterID(request *http.Request, clusterID string) error {
	if expected := request.Header.Get(clusterIDHeader); expected != "" && expected != clusterID {
		return jsonhttp.Errorf(http.StatusBadGateway, "address=%.128q belongs to cluster_id=%s, not to cluster_id=%.128q", request.Host, clusterID, expected)
	}
	return nil
}
