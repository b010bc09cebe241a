package nodeapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/split"
)

// The paths at which the primary of a split's source takes a split.Split, and answers with a split.Result.
const (
	ForkPath       = "/v1/split/fork"
	AbortSplitPath = "/v1/split/abort"
)

// readyLagMarginMs is what NodeStatus.LagMs of a child's voter may have beyond the time of the source's commits. The lag of an idle node varies by a heartbeat interval.
const readyLagMarginMs = 150

// Fork asks the source's primary to give the slots of request to the child. After an error the fork may still happen, until a result is returned.
func (c *Client) Fork(ctx context.Context, address string, request split.Split) (split.Result, error) {
	return jsonhttp.Call[split.Result](ctx, c.httpClient, http.MethodPost, c.formatURL(address)+ForkPath, request)
}

// AbortSplit asks the source's primary to refuse every Fork of request from now on. The result has the fork if one came first.
func (c *Client) AbortSplit(ctx context.Context, address string, request split.Split) (split.Result, error) {
	return jsonhttp.Call[split.Result](ctx, c.httpClient, http.MethodPost, c.formatURL(address)+AbortSplitPath, request)
}

// CheckSplitReadiness returns an error unless the child of request would elect and commit at once after the fork.
// statuses are recent ones of the child's nodes that have answered. sourceLagMs is the lowest LagMs of the source's other voters.
func CheckSplitReadiness(request split.Split, statuses []NodeStatus, sourceLagMs float64) error {
	// A lag includes one or two of the source's commits, and the link that those wait for.
	maxLagMs := readyLagMarginMs + 3*sourceLagMs
	var membership durability.Membership
	var ready []NodeStatus
	for _, status := range statuses {
		election := status.Durable.Election
		if election == nil || election.Origin.SplitID != request.ID || election.Origin.Epoch != request.ChildEpoch {
			continue
		}
		membership.Current = election.Origin.Configuration
		if status.Parent != "" && status.HasCaughtUp() && status.LagMs <= maxLagMs && status.ClientError == "" && !status.IsSyncStalled {
			ready = append(ready, status)
		}
	}
	if len(membership.Current.AckSet) == 0 {
		return fmt.Errorf("the voters of shard=%d have not all started", request.Child)
	}
	isReady := func(member durability.Member) bool {
		return slices.ContainsFunc(ready, func(status NodeStatus) bool {
			return status.ID == member.ID && (status.Durable.Incarnation == member.Incarnation || slices.Contains(status.Inherited, member.Incarnation))
		})
	}
	committing := membership.Current
	committing.IsPrimaryOptional = true // It has no primary yet.
	if !membership.IsWonBy(isReady) || !committing.IsSatisfied(isReady) {
		missing := slices.DeleteFunc(slices.Clone(membership.Current.AckSet), isReady)
		return fmt.Errorf("voters=%v of shard=%d have not caught up with shard=%d, to within lag=%.0fms", durability.ListIDs(missing), request.Child, request.Source, maxLagMs)
	}
	return nil
}
