package nodeapi

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/slotload"
)

// LoadPath serves the slotload.Report of the next duration_ms.
const LoadPath = "/v1/load"

// MeasureLoad returns the requests that the node at address receives within duration.
func (c *Client) MeasureLoad(ctx context.Context, address string, duration time.Duration) (slotload.Report, error) {
	url := fmt.Sprintf("%s%s?duration_ms=%d", c.formatURL(address), LoadPath, duration.Milliseconds())
	return jsonhttp.Call[slotload.Report](ctx, c.httpClient, http.MethodGet, url, nil)
}

// ParseLoadDuration returns the parameter duration_ms of request, or its default.
func ParseLoadDuration(request *http.Request) (time.Duration, error) {
	text := request.URL.Query().Get("duration_ms")
	if text == "" {
		return slotload.DefaultDuration, nil
	}
	duration, err := time.ParseDuration(text + "ms")
	if err != nil || duration < time.Millisecond || duration > slotload.MaxDuration {
		return 0, jsonhttp.Errorf(http.StatusBadRequest, "parameter duration_ms=%.32q: expected 1 to %d", text, slotload.MaxDuration.Milliseconds())
	}
	return duration, nil
}
