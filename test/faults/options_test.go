//go:build faults

package faults

import (
	"time"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/test/faulttest"
)

const (
	// outageDuration outlasts D10's wait for mark stores, and so the latest wrong election.
	outageDuration = 7 * time.Second
	// maxFailoverGap allows for the 50 ms between the writes of the recorder's client on the successor.
	maxFailoverGap = 150 * time.Millisecond
)

// timedOptions suits a subtest that limits a delay. Its parent does not call
// t.Parallel, so that it shares the machine only with the other subtests.
var timedOptions = faulttest.Options{CoreCount: 5}

func configureCluster(configure func(*config.Cluster)) faulttest.Options {
	return faulttest.Options{Cluster: devcluster.Options{Configure: configure}}
}

// shortenLog makes nodes flush their storage and purge their log within seconds.
func shortenLog(cluster *config.Cluster) {
	cluster.Settings.MemoryBudget, cluster.Settings.LogRetention = 16*config.MiB, 4*config.MiB
}
