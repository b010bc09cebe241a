package rebuild

import (
	"fmt"
	"maps"
	"net/http"
	"strconv"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/lineage"
)

// The requests of a receiver carry its KeptLog in these headers.
const (
	logRangeHeader = "Cascade-Log-Range"
	logRangeFormat = "%d-%d/%d"
	originHeader   = "Cascade-Origin-Epoch"
)

// receiverHeader has the shard of any receiver with an origin, and the epoch of that. Releases up to 0.5.0 omit and ignore it.
const (
	receiverHeader = "Cascade-Receiver-Origin"
	receiverFormat = "%d/%d"
)

// headerTransport adds header to each request.
type headerTransport struct {
	header http.Header
	next   http.RoundTripper
}

func (t headerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	maps.Copy(request.Header, t.header)
	return t.next.RoundTrip(request)
}

// IdentifyReceiver returns a client whose requests name the origin of a node of shardID with state.
func IdentifyReceiver(client *http.Client, shardID int, state shard.DurableState) *http.Client {
	if state.Election == nil {
		return client
	}
	header := http.Header{receiverHeader: {fmt.Sprintf(receiverFormat, shardID, state.Election.Origin.Epoch)}}
	return &http.Client{Transport: headerTransport{header, client.Transport}}
}

// MayFeedReceiver is lineage.MayFeed for the sender of request, at a node of shardID with state.
func MayFeedReceiver(request *http.Request, shardID int, state shard.DurableState) bool {
	var receiverShardID int
	var epoch gtid.Epoch
	_, err := fmt.Sscanf(request.Header.Get(receiverHeader), receiverFormat, &receiverShardID, &epoch)
	return err != nil || receiverShardID != shardID || lineage.MayFeed(state, epoch)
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
	header := http.Header{logRangeHeader: {fmt.Sprintf(logRangeFormat, k.Base, k.Last.Sequence, k.Last.Epoch)}}
	if k.OriginEpoch != nil {
		header.Set(originHeader, strconv.FormatUint(uint64(*k.OriginEpoch), 10))
	}
	return &http.Client{Transport: headerTransport{header, client.Transport}}
}
