package nodeapi

import (
	"net/http"
	"slices"
	"strconv"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// Register adds the API's routes to mux, served by node.
func Register(mux *http.ServeMux, node Node) {
	mux.Handle("GET /v1/status", jsonhttp.Handle(func(request *http.Request) (NodeStatus, error) {
		status := node.GetStatus()
		status.Build = shard.CurrentBuild
		if after, err := strconv.ParseInt(request.URL.Query().Get("events_after"), 10, 64); err == nil {
			status.Events = slices.DeleteFunc(slices.Clone(status.Events), func(event shard.Event) bool {
				return !event.Time.After(time.Unix(0, after))
			})
		}
		return status, nil
	}))
	mux.Handle("POST /v1/switchover", jsonhttp.Handle(func(request *http.Request) (SwitchoverResult, error) {
		body, err := jsonhttp.Decode[SwitchoverRequest](request)
		if err != nil {
			return SwitchoverResult{}, err
		}
		return EncodeSwitchoverResult(node.Switchover(request.Context(), body))
	}))
	mux.Handle("POST /v1/checksum", jsonhttp.Handle(func(request *http.Request) (ChecksumFrame, error) {
		position, err := node.ProposeChecksum(request.Context())
		return markRefusal(ChecksumFrame{GTID: position}, err)
	}))
	mux.Handle("GET /v1/checksum", jsonhttp.Handle(func(request *http.Request) (Checksum, error) {
		sequence, err := strconv.ParseUint(request.URL.Query().Get("sequence"), 10, 64)
		if err != nil {
			return Checksum{}, jsonhttp.Errorf(http.StatusBadRequest, "parse parameter sequence: %v", err)
		}
		return markRefusal(node.GetChecksum(request.Context(), gtid.Sequence(sequence)))
	}))
	mux.Handle("POST /v1/adopt-store", jsonhttp.Handle(func(request *http.Request) (NodeStatus, error) {
		body, err := jsonhttp.Decode[AdoptStoreRequest](request)
		if err != nil {
			return NodeStatus{}, err
		}
		if body.StoreID == "" {
			return NodeStatus{}, jsonhttp.Errorf(http.StatusBadRequest, "adopt store: store_id is empty")
		}
		return markRefusal(node.AdoptStore(request.Context(), body))
	}))
}

func markRefusal[Response any](response Response, err error) (Response, error) {
	if err != nil {
		err = jsonhttp.Errorf(http.StatusConflict, "%v", err)
	}
	return response, err
}
