package node

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

func TestMemberMayNotReportBackup(t *testing.T) {
	if callers := listPermittedCallers(nodeapi.BackupPath); !slices.Equal(callers, []callerRole{callerBackup, callerAdmin}) {
		t.Fatalf("callers=%v may report a backup, expected only the backup and admin certificates", callers)
	}
}

func TestForgetAfterRestartIsSaved(t *testing.T) {
	directory, err := datadir.Open(datadir.Options{FS: vfs.NewMem(), Path: "/data", ClusterID: "cluster", NodeID: "node"})
	snapshottest.Require(t, err)
	defer directory.Close()
	h := &Host{Options: Options{Cluster: &config.Cluster{ID: "cluster"}}, directory: directory}
	report := nodeapi.BackupReport{ClusterID: "cluster", Progress: nodeapi.BackupProgress{CurrentAt: time.Now()}}
	snapshottest.Require(t, directory.WriteMetadata(datadir.BackupFile, report))
	h.loadBackupProgress()

	body, err := json.Marshal(nodeapi.BackupReport{ClusterID: "cluster"})
	snapshottest.Require(t, err)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, nodeapi.BackupPath, bytes.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	_, err = h.handleBackupReport(request)
	snapshottest.Require(t, err)
	snapshottest.Require(t, directory.ReadMetadata(datadir.BackupFile, &report))
	if !report.Progress.IsZero() {
		t.Fatalf("saved progress=%+v, expected zero", report.Progress)
	}
}
