package network

import (
	"encoding/base64"
	"net/http"
)

// headerTransport adds one header to every request.
type headerTransport struct {
	next        http.RoundTripper
	name, value string
}

// WithBasicAuth returns a transport that authenticates every request as the
// named account. With an empty password it returns next unchanged.
func WithBasicAuth(next http.RoundTripper, name, password string) http.RoundTripper {
	if password == "" {
		return next
	}
	return headerTransport{next, "Authorization", "Basic " + base64.StdEncoding.EncodeToString([]byte(name+":"+password))}
}

// WithClusterID returns a transport whose requests only processes of clusterID
// accept. With an empty clusterID it returns next unchanged.
func WithClusterID(next http.RoundTripper, clusterID string) http.RoundTripper {
	if clusterID == "" {
		return next
	}
	return headerTransport{next, clusterIDHeader, clusterID}
}

// CloseIdleConnections lets http.Client.CloseIdleConnections reach the next transport.
func (t headerTransport) CloseIdleConnections() {
	(&http.Client{Transport: t.next}).CloseIdleConnections()
}

func (t headerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set(t.name, t.value)
	return t.next.RoundTrip(request)
}
