package node

import (
	"net/http"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/slotload"
)

func (h *Host) serveLoad(request *http.Request) (slotload.Report, error) {
	duration, err := nodeapi.ParseLoadDuration(request)
	if err != nil {
		return slotload.Report{}, err
	}
	slots := h.getSlots()
	return h.loadMeter.Measure(duration, func(slot int) bool { return slots != nil && slots.GetOwner(slot) == h.spec.Shard }), nil
}
