//go:build faults

package clients

import (
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/test/faulttest"
)

func TestFullPrimaryHandsOverWhileItCommits(t *testing.T) {
	const maxConnections = 150
	r := faulttest.Start(t, faulttest.Options{Rate: 200, Cluster: devcluster.Options{Configure: func(cluster *config.Cluster) {
		// An election for another cause would hide the bug.
		cluster.Settings.MaxConnections, cluster.Settings.FailureTimeout = maxConnections, 5*time.Second
	}}})
	primary := r.WaitForPrimary()
	// A connection inside MULTI never makes room for another.
	var held []redis.Conn
	r.WaitUntil("the primary is replaced", func() bool {
		for range maxConnections - len(held) {
			connection := r.Connect(primary.ID)
			if _, err := connection.Do("MULTI"); err != nil {
				connection.Close()
				break
			}
			held = append(held, connection)
		}
		return r.GetStatus(primary.Followers[0]).Primary != primary.ID
	})
	for _, connection := range held {
		connection.Close()
	}
	r.Finish()
}

func TestStoppingNodeThatIsElectedHandsOverAgain(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{Rate: 200, Cluster: devcluster.Options{Configure: func(cluster *config.Cluster) {
		cluster.Settings.FailureTimeout = 5 * time.Second // An election for another cause would hide the bug.
	}}})
	primary := r.WaitForPrimary()
	var stopping errgroup.Group
	staying := r.Connect(primary.ID)
	stopping.Go(func() error { // The node waits for this client, which follows no redirect.
		for ; staying.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _ = staying.Do("GET", "key")
		}
		return nil
	})
	var err error
	stopping.Go(func() error { return r.Stop(primary.ID) })
	r.WaitUntil("the stopping node is elected, or has exited", func() bool {
		address := r.GetNode(r.WaitForPrimary().ID).Admin.Address
		_, err = r.NodeAPI.Switchover(r.NewContext(faulttest.RecoveryTimeout), address, nodeapi.SwitchoverRequest{Target: primary.ID})
		process, _ := r.GetProcess(primary.ID)
		return err == nil || process.State != devcluster.StateRunning
	})
	r.Require(stopping.Wait())
	handoverCount := len(r.SearchLog(primary.ID, "handed over the primary role")) + len(r.SearchEvents(primary.ID, shard.EventSlowPrimary))
	if err == nil && handoverCount < 2 {
		t.Errorf("node=%s was elected while it stopped, and exited after handover_count=%d", primary.ID, handoverCount)
	}
	r.Require(r.StartProcesses(primary.ID))
	r.Finish()
}
