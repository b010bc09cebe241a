package rebuild

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

func TestDonorFeedsOnlyItsOwnHistoryAndThoseThatItHasReplaced(t *testing.T) {
	newState := func(epoch gtid.Epoch, replaced ...gtid.Epoch) shard.DurableState {
		return shard.DurableState{Election: &shard.ElectionState{Origin: shard.Origin{Epoch: epoch, ReplacedEpochs: replaced}}}
	}
	own := gtid.Epoch(0).NextGeneration() + 5
	for name, testCase := range map[string]struct {
		shardID int
		donor   shard.DurableState
		mayFeed bool
	}{
		"same history":            {0, newState(own), true},
		"descendant":              {0, newState(own.NextGeneration(), own), true},
		"ancestor":                {0, newState(7), false},
		"sibling":                 {0, newState(own + 1), false},
		"descendant of a sibling": {0, newState(own.NextGeneration(), own+1), false},
		"other side of a split":   {1, newState(7), true},
	} {
		var mayFeed bool
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			mayFeed = MayFeedReceiver(request, testCase.shardID, testCase.donor)
		}))
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
		requireNoError(t, err)
		response, err := IdentifyReceiver(server.Client(), 0, newState(own)).Do(request)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		if server.Close(); mayFeed != testCase.mayFeed {
			t.Errorf("%s: may_feed=%t; expected %t", name, mayFeed, testCase.mayFeed)
		}
	}
}
