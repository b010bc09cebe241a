package adminapi

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"example.com/cascade/internal/base/hedge"
	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/shard"
)

// processHeader holds, as URL parameters, a controller's build and start time in
// the responses to /healthz and /readyz.
const processHeader = "Cascade-Process"

// The kinds of events that concern format versions.
const (
	EventFormatActivated = "format_activated"
	EventFormatHeld      = "format_held"
	EventFormatReleased  = "format_released"
)

// ControllerStatus describes one controller's process.
type ControllerStatus struct {
	ID string `json:"id"`
	// Error says why the controller is not ready. If it did not answer, the other fields are zero.
	Error string `json:"error,omitempty"`
	shard.Build
	StartedAt time.Time `json:"started_at,omitzero"`
}

// FormatHold is the body of POST /v1/format-hold and of its response.
type FormatHold struct {
	// Held keeps every shard at its format version, so that processes can be rolled back.
	Held bool `json:"held"`
}

// DescribeProcess adds this build and startedAt to the header of a probe's response.
func DescribeProcess(header http.Header, startedAt time.Time) {
	parameters := url.Values{"started_at": {startedAt.Format(time.RFC3339Nano)}}
	shard.CurrentBuild.Encode(parameters)
	header.Set(processHeader, parameters.Encode())
}

// ProbeController requests probeURL, the /healthz or /readyz of controller id.
func ProbeController(ctx context.Context, client *http.Client, id, probeURL string) ControllerStatus {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, probeURL, nil)
	if err != nil {
		return ControllerStatus{ID: id, Error: err.Error()}
	}
	response, err := client.Do(request)
	if err != nil {
		return ControllerStatus{ID: id, Error: jsonhttp.DescribeFailure(err)}
	}
	defer response.Body.Close()
	parameters, _ := url.ParseQuery(response.Header.Get(processHeader))
	startedAt, _ := time.Parse(time.RFC3339Nano, parameters.Get("started_at"))
	status := ControllerStatus{ID: id, Build: shard.DecodeBuild(parameters), StartedAt: startedAt}
	if response.StatusCode != http.StatusOK {
		var failure jsonhttp.Error
		_ = json.NewDecoder(io.LimitReader(response.Body, maxReasonLength)).Decode(&failure) // The status alone will do.
		status.Error = cmp.Or(failure.Message, response.Status)
	}
	return status
}

// SetFormatHold sets or removes the hold through the first controller that can.
func (c *Client) SetFormatHold(ctx context.Context, hold FormatHold) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	policy := hedge.Policy{TargetCount: len(c.urls), Preferred: &c.preferred, Delay: hedgeDelay, MaxAttempts: len(c.urls)}
	_, err := hedge.Do(ctx, policy, func(ctx context.Context, index int) (FormatHold, error) {
		return jsonhttp.Call[FormatHold](ctx, c.httpClient, http.MethodPost, c.urls[index]+"/v1/format-hold", hold)
	})
	if err != nil {
		return fmt.Errorf("no controller set held=%t: %w", hold.Held, err)
	}
	return nil
}
