package network

import "net/http"

type basicAuthTransport struct {
	next           http.RoundTripper
	name, password string
}

// WithBasicAuth returns a transport that authenticates every request as the
// named account. With an empty password it returns next unchanged.
func WithBasicAuth(next http.RoundTripper, name, password string) http.RoundTripper {
	if password == "" {
		return next
	}
	return basicAuthTransport{next, name, password}
}

func (t basicAuthTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.SetBasicAuth(t.name, t.password)
	return t.next.RoundTrip(request)
}
