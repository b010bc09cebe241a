package rebuild

import (
	"fmt"
	"net/http"
	"strconv"

	"example.com/cascade/internal/model/gtid"
)

// The requests of a receiver carry its KeptLog in these headers.
const (
	logRangeHeader = "Cascade-Log-Range"
	logRangeFormat = "%d-%d/%d"
	originHeader   = "Cascade-Origin-Epoch"
)

// keptLogTransport adds the headers of kept to each request.
type keptLogTransport struct {
	kept *KeptLog
	next http.RoundTripper
}

func (t keptLogTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set(logRangeHeader, fmt.Sprintf(logRangeFormat, t.kept.Base, t.kept.Last.Sequence, t.kept.Last.Epoch))
	if t.kept.OriginEpoch != nil {
		request.Header.Set(originHeader, strconv.FormatUint(uint64(*t.kept.OriginEpoch), 10))
	}
	return t.next.RoundTrip(request)
}

// ParseKeptLog returns nil unless the sender of request keeps a log.
func ParseKeptLog(request *http.Request) *KeptLog {
	var kept KeptLog
	if _, err := fmt.Sscanf(request.Header.Get(logRangeHeader), logRangeFormat, &kept.Base, &kept.Last.Sequence, &kept.Last.Epoch); err != nil {
		return nil
	}
	if epoch, err := strconv.ParseUint(request.Header.Get(originHeader), 10, 64); err == nil {
		kept.OriginEpoch = new(gtid.Epoch(epoch))
	}
	return &kept
}

// WrapClient returns a client whose requests describe k. For a nil k it returns client.
func (k *KeptLog) WrapClient(client *http.Client) *http.Client {
	if k == nil {
		return client
	}
	return &http.Client{Transport: keptLogTransport{k, client.Transport}}
}
