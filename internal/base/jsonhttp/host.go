package jsonhttp

import (
	"net"
	"net/http"
	"net/url"
	"strings"
)

// CheckHost refuses, with status 403, a request that names a host other than
// an IP address, localhost or that of ownAddress. A listener without
// credentials needs it: another site can point its own name at the listener,
// and so pass for the same origin in a browser (DNS rebinding).
func CheckHost(request *http.Request, ownAddress string) error {
	host := extractHost(request.Host)
	if net.ParseIP(host) == nil && host != "localhost" && host != extractHost(ownAddress) {
		return Errorf(http.StatusForbidden, "host=%.64q is not a name of this listener, which has no credentials; use address=%s", host, ownAddress)
	}
	return nil
}

func extractHost(address string) string {
	return strings.ToLower((&url.URL{Host: address}).Hostname())
}
