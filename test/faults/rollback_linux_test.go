//go:build faults

package faults

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/test/faulttest"
)

// Only the rolled-back voter's own machine knows that it has acknowledged the last writes.
func TestRolledBackVolumeIsNoticedWithoutOtherHolders(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	primary := r.WaitForPrimary()
	rolledBack, holder := primary.Followers[0], primary.Followers[1]
	holders := []string{primary.ID, rolledBack, holder}
	path, copyPath := r.GetNode(rolledBack).DataDirectory, filepath.Join(r.Directory, "snapshot")
	r.Require(r.Partition(holders, nil))
	r.Require(r.Pause(rolledBack))
	r.Require(os.CopyFS(copyPath, os.DirFS(path)))
	r.Require(r.Resume(rolledBack))
	r.SendToPrimary("SET", "{rollback}key", "kept")
	r.WaitForPrimary()
	r.Require(r.Kill(devcluster.TargetNodes))

	// A block-level snapshot leaves the identity file as it is.
	r.Require(os.Rename(filepath.Join(path, "identity"), filepath.Join(copyPath, "identity")))
	r.Require(os.RemoveAll(path))
	r.Require(os.Rename(copyPath, path))
	r.Require(r.Heal())
	r.Require(r.StartProcesses(rolledBack, primary.Followers[2], primary.Followers[3]))
	r.ExpectOutage(outageDuration)
	r.Finish()
}
