package node

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/serving/discovery"
)

// routeBatchTimeout ends the feed of a member that does not read it.
const routeBatchTimeout = 30 * time.Second

// startRouteFeed keeps h.routes and file current until ctx ends.
func (h *Host) startRouteFeed(ctx context.Context, goroutines *sync.WaitGroup, file *cacheFile[topology.Routes]) {
	h.routeFeed = discovery.NewFeed(discovery.FeedOptions{
		NodeID: h.NodeID, Table: h.routes, Peers: nodeapi.NewClient(h.Network.HTTPClient(), h.Network.URL), WatchStore: h.store.WatchRoutes,
		HasLostShard: h.hasLostShard,
		DescribeStore: func() nodeapi.RouteSource {
			description := nodeapi.RouteSource{IsStoreLost: h.store.GetWatchError() != nil}
			if view := h.view.Load(); view != nil {
				description.StoreID = view.Record.StoreID
			}
			return description
		},
		OnRoutes: func(routes *topology.Routes) {
			h.store.SetShardCount(len(routes.Shards))
			file.save(routes)
		},
	}, file.load())
	goroutines.Go(func() { h.routeFeed.Run(ctx) })
}

// handleRoutes implements discovery.Table.OnChange.
func (h *Host) handleRoutes(routes *topology.Routes) {
	select {
	case <-h.routesKnown:
	default:
		close(h.routesKnown)
	}
	h.voters.Observe(routes, h.spec.Shard)
	h.notifyViewChange()
}

func (h *Host) serveRouteSource(request *http.Request) (nodeapi.RouteSource, error) {
	query, err := jsonhttp.Decode[nodeapi.RouteSourceQuery](request)
	if err != nil {
		return nodeapi.RouteSource{}, err
	}
	return h.routeFeed.HandleQuery(query), nil
}

func (h *Host) serveRouteFeed(writer http.ResponseWriter, request *http.Request) {
	subscription, err := jsonhttp.Decode[nodeapi.RouteSubscription](request)
	if err != nil {
		jsonhttp.WriteError(writer, err)
		return
	}
	connection, encoder := http.NewResponseController(writer), json.NewEncoder(writer)
	_ = connection.SetReadDeadline(time.Time{}) // A closed connection fails the write too.
	// The subscriber takes any end for a failure.
	_ = h.routeFeed.Serve(request.Context(), subscription, func(batch nodeapi.RouteBatch) error {
		if err := h.checkCaller(request); err != nil { // It may have been removed.
			return err
		}
		return cmp.Or(connection.SetWriteDeadline(time.Now().Add(routeBatchTimeout)), encoder.Encode(batch), connection.Flush())
	})
}
