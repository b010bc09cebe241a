package nodeapi

import (
	"context"
	"net/http"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/gtid"
)

// BackupPath takes a BackupReport by POST.
const BackupPath = "/v1/backup"

// RequireBackupPath takes a POST, after which the node expires only what a later BackupReport covers.
const RequireBackupPath = "/v1/require-backup"

// BackupProgress says how far a shard can be restored. It is zero for a shard
// that is not backed up.
type BackupProgress struct {
	// Archived is the last transaction that a restore reaches.
	Archived gtid.GTID `json:"archived"`
	// CurrentAt is a time at which Archived was the last committed transaction.
	CurrentAt time.Time `json:"current_at"`
	// SnapshotAt is the time of the newest snapshot.
	SnapshotAt time.Time `json:"snapshot_at"`
}

// IsZero reports whether the shard is not backed up.
func (p BackupProgress) IsZero() bool { return p.CurrentAt.IsZero() }

// BackupReport tells a node how far its shard is backed up.
type BackupReport struct {
	ClusterID string         `json:"cluster_id"`
	Shard     int            `json:"shard"`
	Progress  BackupProgress `json:"progress"`
}

// ReportBackup replaces what a node knows about its shard's backup.
func (c *Client) ReportBackup(ctx context.Context, address string, report BackupReport) error {
	_, err := jsonhttp.Call[struct{}](ctx, c.httpClient, http.MethodPost, c.formatURL(address)+BackupPath, report)
	return err
}

// RequireBackup tells a node that its shard is to be backed up, unless it knows of a backup.
func (c *Client) RequireBackup(ctx context.Context, address string) error {
	_, err := jsonhttp.Call[struct{}](ctx, c.httpClient, http.MethodPost, c.formatURL(address)+RequireBackupPath, nil)
	return err
}

// NewPendingBackup returns the progress of a backup that cannot restore anything yet.
func NewPendingBackup() BackupProgress {
	return BackupProgress{CurrentAt: time.Unix(0, 0), SnapshotAt: time.Unix(0, 0)}
}
