package node

import (
	"net/http"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/hashslot"
)

func (h *Host) getSlots() *hashslot.Map {
	if routes := h.routes.Load(); routes != nil {
		return routes.Slots
	}
	return nil
}

func (h *Host) serveDeliveries(writer http.ResponseWriter, request *http.Request) {
	if r := h.runtime.Load(); r != nil && r.ctx.Err() == nil {
		r.channels.ServeHTTP(writer, request)
	} else {
		jsonhttp.WriteError(writer, errOpening)
	}
}
