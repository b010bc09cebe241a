//go:build faults

package backup_test

import (
	"strings"
	"testing"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

func TestRecoveryRefusesShardThatRestoreHasOmitted(t *testing.T) {
	s := startSource(t, 2)
	s.backUp()
	s.Close()
	directory := s.prepareDestination()
	s.restore(directory, "--node", "s0-voter1,s0-voter3,s0-voter5")
	s.Cluster = devtest.Start(t, devcluster.Options{Directory: directory, SkipWait: true})
	waitUntil(t, "recover-store named the empty shard", func() bool {
		_, err := runCommand(t, "recover-store", "--dir", directory, "--accept-data-loss", "--confirm-stopped", "home,east")
		if err == nil {
			t.Fatal("recover-store started shard=1 without data")
		}
		return strings.Contains(err.Error(), "cascade force-failover 1 --accept-data-loss")
	})
	for _, command := range [][]string{{"force-failover", "1"}, {"recover-store"}} {
		waitUntil(t, command[0]+" succeeded", func() bool {
			_, err := runCommand(t, append(command, "--dir", directory, "--accept-data-loss", "--confirm-stopped", "home,east")...)
			return err == nil
		})
	}
	requireNoError(t, s.WaitUntilHealthy(t.Context()))
}
