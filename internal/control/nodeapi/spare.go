package nodeapi

import (
	"context"
	"net/http"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/shard"
)

// The paths that only a spare node serves, with or without a shard.
const (
	SparePath        = "/v1/spare"
	SpareAssignPath  = SparePath + "/assign"
	SpareReleasePath = SparePath + "/release"
)

// Assignment gives a spare node a shard.
type Assignment struct {
	Shard int `json:"shard"`
	// ID is random, so that a delayed release cannot end a later assignment to the same shard.
	ID string `json:"id"`
	// SplitID and ControllerGroup are set for a node that joins a split before its fork. They name that split, and the group whose store has it.
	SplitID         string `json:"split_id,omitempty"`
	ControllerGroup string `json:"controller_group,omitempty"`
}

// SpareStatus describes a spare node.
type SpareStatus struct {
	ID string `json:"id"`
	// Build and StartedAt describe the process. They are zero before release 0.6.0.
	shard.Build
	StartedAt time.Time `json:"started_at,omitzero"`
	// DirectoryError says why a waiting node cannot write to its data directory, if it cannot.
	DirectoryError string `json:"directory_error,omitempty"`
	// Assignment is nil while the node waits for a shard.
	Assignment *Assignment `json:"assignment,omitempty"`
	// Role and Promotable are those of the last layout that the node has read, if any.
	Role       shard.Role `json:"role,omitempty"`
	Promotable bool       `json:"promotable,omitempty"`
	// MayHaveFork is true if the node's log has the fork that creates its shard, or has not been opened.
	MayHaveFork bool `json:"may_have_fork,omitempty"`
}

// GetSpareStatus returns the status of a spare node.
func (c *Client) GetSpareStatus(ctx context.Context, address string) (SpareStatus, error) {
	return jsonhttp.Call[SpareStatus](ctx, c.httpClient, http.MethodGet, c.formatURL(address)+SparePath, nil)
}

// AssignSpare makes a waiting spare node run as a node of a shard, from now on and after each restart.
func (c *Client) AssignSpare(ctx context.Context, address string, assignment Assignment) error {
	_, err := jsonhttp.Call[struct{}](ctx, c.httpClient, http.MethodPost, c.formatURL(address)+SpareAssignPath, assignment)
	return err
}

// ReleaseSpare makes a spare node erase its data and wait again, if assignment is its present one.
func (c *Client) ReleaseSpare(ctx context.Context, address string, assignment Assignment) error {
	_, err := jsonhttp.Call[struct{}](ctx, c.httpClient, http.MethodPost, c.formatURL(address)+SpareReleasePath, assignment)
	return err
}
