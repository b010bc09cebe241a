package nodeapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// ProbePath takes a ProbeRequest, and returns a ProbeResult.
const ProbePath = "/v1/probe-primary"

// maxPrimaryEvidenceAge exceeds the interval at which an idle primary confirms that its replicas are current,
// and an election. It is shorter than the time for which a controller repeats a refused request.
const maxPrimaryEvidenceAge = 2 * time.Second

// ProbeRequest asks a node to poll the members that the controller cannot reach, to find a working primary.
type ProbeRequest struct {
	// ReachableIDs lists the members that the controller reaches itself.
	ReachableIDs []string `json:"reachable_ids"`
	// Epoch is that of the shard's record. A primary of an earlier generation is ignored.
	Epoch gtid.Epoch `json:"epoch"`
}

// ProbeResult names a working primary and a member that is current with it, or is zero.
type ProbeResult struct {
	Primary string `json:"primary,omitempty"`
	Witness string `json:"witness,omitempty"`
}

// MatchesPrimary reports whether the primary that status names is one that r looks for.
func (r ProbeRequest) MatchesPrimary(status NodeStatus) bool {
	return !slices.Contains(r.ReachableIDs, status.Primary) && status.PrimaryEpoch.Generation() >= r.Epoch.Generation()
}

// IsCurrent reports whether a primary with a quorum has just confirmed the node's log, by the node's own clock.
func (s NodeStatus) IsCurrent() bool {
	return s.State != shard.StateStarting && !s.Clock.Wall.IsZero() && s.Clock.Wall.Sub(s.CurrentAt) < maxPrimaryEvidenceAge
}

// ProbePrimary sends request to the node at address.
func (c *Client) ProbePrimary(ctx context.Context, address string, request ProbeRequest) (ProbeResult, error) {
	return jsonhttp.Call[ProbeResult](ctx, c.httpClient, http.MethodPost, c.formatURL(address)+ProbePath, request)
}
