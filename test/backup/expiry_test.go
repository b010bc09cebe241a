package backup_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
)

func TestPrimaryWithoutBackupReportExpiresNoUnarchivedPayment(t *testing.T) {
	const retention = time.Second
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true, Configure: func(cluster *config.Cluster) {
		cluster.Settings.PaymentRetention, cluster.Settings.PaymentIDs = config.Retention(retention), config.PaymentIDsAny
	}})
	connected := connect(t, cluster)
	reply, _ := connected.Write(t.Context(), "MSET", fromKey, "100", toKey, "0")
	requireNoError(t, reply.Error())
	requireCommand(t, "backup", "--dir", cluster.Directory, "--to", t.TempDir())

	// An empty report leaves the primary as if it had missed that of the backup.
	nodes := nodeapi.NewClient(cluster.Network.HTTPClient(), cluster.Network.URL)
	for _, node := range cluster.Config.Nodes {
		status, err := nodes.GetStatus(t.Context(), node.Admin.Address)
		if requireNoError(t, err); status.Role == shard.RolePrimary {
			requireNoError(t, nodes.ReportBackup(t.Context(), node.Admin.Address, nodeapi.BackupReport{ClusterID: cluster.Config.ID}))
		}
	}
	sendPayments(t, connected, 0, 1)
	time.Sleep(6 * retention)
	sendPayments(t, connected, 0, 1) // The retry of an expired payment fails.
}

func TestBackupFailsUnlessMostVotersKnowOfIt(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true})
	archiveLocation := t.TempDir()
	nodes := nodeapi.NewClient(cluster.Network.HTTPClient(), cluster.Network.URL)
	for _, node := range cluster.Config.Nodes {
		status, err := nodes.GetStatus(t.Context(), node.Admin.Address)
		if requireNoError(t, err); status.Role == shard.RoleVoter {
			// The file cannot be replaced, so the voter cannot save a report.
			requireNoError(t, blockFile(node.DataDirectory+"/"+string(datadir.BackupFile)))
		}
	}
	if output, err := runCommand(t, "backup", "--dir", cluster.Directory, "--to", archiveLocation); err == nil {
		t.Fatalf("the backup succeeded although only one voter has saved its report: output=%s", output)
	}
}

// blockFile puts a directory with an entry at path.
func blockFile(path string) error {
	return errors.Join(os.RemoveAll(path), os.MkdirAll(path+"/entry", 0o700))
}
