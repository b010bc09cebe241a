package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/config"
)

func TestPlaintextAdminListenerRefusesForeignHost(t *testing.T) {
	network, err := network.New(network.Options{})
	if err != nil {
		t.Fatal(err)
	}
	h := &Host{Options: Options{Cluster: &config.Cluster{}, Network: network}}
	h.spec.Admin.Address = "voter1.example:7002"
	handler := h.authorizeAdmin(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for url, expectedCode := range map[string]int{
		"http://127.0.0.1:7002/v1/log":      http.StatusOK,
		"http://[::1]:7002/v1/log":          http.StatusOK,
		"http://voter1.example:7002/v1/log": http.StatusOK,
		"http://other.example:7002/healthz": http.StatusOK,
		"http://other.example:7002/v1/log":  http.StatusForbidden,
	} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))
		if response.Code != expectedCode {
			t.Errorf("GET %s: status=%d, expected %d", url, response.Code, expectedCode)
		}
	}
}
