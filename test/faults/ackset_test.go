//go:build faults

package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/test/faulttest"
)

// The tests in this file concern whose acknowledgements count.

// expectStatusThroughout fails the test if isExpected rejects a status of the shard within duration.
func expectStatusThroughout(t *testing.T, r *faulttest.Run, duration time.Duration, expectation string, isExpected func(adminapi.ShardStatus) bool) {
	t.Helper()
	statusCount := 0
	status, err := r.WaitForShard(r.NewContext(duration), 0, func(status adminapi.ShardStatus) bool {
		statusCount++
		return !isExpected(status)
	})
	if !errors.Is(err, context.DeadlineExceeded) || statusCount == 0 {
		t.Fatalf("primary=%s has ack_set=%v after status_count=%d, error=%v; expected %s", status.Primary, status.AckSet, statusCount, err, expectation)
	}
}

func TestSlowPrimaryRemovesNoHealthyVoter(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{Rate: 1000, MemoSize: 20_000})
	r.Recover()
	primary := r.WaitForPrimary()
	r.ImpairLink(primary.ID, primary.Followers, devcluster.Link{BytesPerSecond: 5_000_000 / 8})
	expectStatusThroughout(t, r, 8*time.Second, "every healthy voter", func(status adminapi.ShardStatus) bool {
		return !slices.ContainsFunc(primary.Followers, func(id string) bool { return !slices.Contains(status.AckSet, id) })
	})
	r.Require(r.Kill(primary.ID, primary.Followers[0]))
	r.WaitForSuccessor(primary)
	r.Finish()
}

func TestConcurrentReparentsLeaveFourMembers(t *testing.T) {
	const duration = 4 * time.Second
	r := faulttest.Start(t, faulttest.Options{})
	r.Recover()
	primary := r.WaitForPrimary()
	var requests sync.WaitGroup
	defer requests.Wait()
	results := make([]error, len(primary.Followers)-1)
	for index, id := range primary.Followers[1:] {
		request := adminapi.Request{Kind: adminapi.KindReparent, Nodes: []string{id}, To: primary.Followers[0], TimeoutMs: duration.Milliseconds()}
		requests.Go(func() { _, results[index] = r.Execute(request) })
	}
	expectStatusThroughout(t, r, duration, "at least four members", func(status adminapi.ShardStatus) bool { return len(status.AckSet) >= 4 })
	requests.Wait()
	if !slices.Contains(results, nil) {
		t.Errorf("the moves returned errors=%v; expected one to succeed", results)
	}
	_, err := r.Execute(adminapi.Request{Kind: adminapi.KindReparent, Nodes: primary.Followers[1:], To: adminapi.ToAuto})
	r.Require(err)
	r.Finish()
}

func TestRolledBackVotersLoseNoWrite(t *testing.T) {
	const (
		writeCount, valueSize = 1500, 20_000
		// removalDuration lets the primary remove a dead voter, and tell the store.
		removalDuration = 3500 * time.Millisecond
	)
	r := faulttest.Start(t, faulttest.Options{Cluster: devcluster.Options{Role: config.RoleReadWrite}})
	r.Recover()
	primary := r.WaitForPrimary()
	intact, rolledBack := []string{primary.ID, primary.Followers[0]}, primary.Followers[1:]
	// In an idle shard, a voter that once had the whole log seems to stay current.
	r.StopLoad()
	getCopyPath := func(id string) string { return filepath.Join(r.Directory, "copy-"+id) }
	for _, id := range rolledBack {
		r.Require(r.Pause(id))
		r.Require(os.CopyFS(getCopyPath(id), os.DirFS(r.GetNode(id).DataDirectory)))
		r.Require(r.Resume(id))
	}
	connectToPrimary := func() redis.Conn {
		r.Require(r.WaitUntilHealthy(r.NewContext(2 * faulttest.RecoveryTimeout)))
		node, err := r.Cluster.WaitForPrimary(r.NewContext(faulttest.RecoveryTimeout), 0)
		r.Require(err)
		return r.Connect(node.ID)
	}
	connection := connectToPrimary()
	sendCommand := func(name string, arguments ...any) (reply any) {
		r.WaitUntil("the primary executes "+name, func() bool {
			var err error
			if reply, err = connection.Do(name, arguments...); err != nil {
				connection = connectToPrimary()
			}
			return err == nil
		})
		return reply
	}
	keys, value := make([]any, writeCount), make([]byte, valueSize)
	for index := range keys {
		keys[index] = fmt.Sprint("{rollback}", index)
		_, _ = rand.Read(value)
		sendCommand("SET", keys[index], value)
	}

	for _, id := range rolledBack {
		r.Require(r.Kill(id))
		r.HoldFaults(removalDuration)
		// A block-level snapshot leaves the identity file as it is.
		for _, name := range []string{"log", "storage", "state.0", "state.1"} {
			path := filepath.Join(r.GetNode(id).DataDirectory, name)
			r.Require(os.RemoveAll(path))
			r.Require(os.Rename(filepath.Join(getCopyPath(id), name), path))
		}
		r.ImpairLink(devcluster.TargetNodes, []string{id}, devcluster.Link{BytesPerSecond: 5_000_000})
	}
	r.Require(r.StartProcesses(rolledBack...))
	r.HoldFaults(1500 * time.Millisecond)
	r.Require(r.Kill(intact...))
	r.HoldFaults(outageDuration)
	r.RemoveFaults()
	if keyCount := sendCommand("EXISTS", keys...); keyCount != int64(writeCount) {
		t.Errorf("key_count=%v remain; expected all write_count=%d acknowledged writes", keyCount, writeCount)
	}
}
