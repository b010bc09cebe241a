//go:build compat

package compat

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/resp"
)

// pairsPerPipeline makes every library write a pipeline in several parts.
const pairsPerPipeline = 1000

// maxWatchInterval leaves the slowest library time to commit between the others.
const maxWatchInterval = 100 * time.Millisecond

// incrementer is an application that never repeats a call itself. It counts its successes.
type incrementer struct {
	name         string
	send         sendFunc
	successCount atomic.Int64
}

// runPipelines checks that each pipeline of INCR and GET applies once and in order, or at most once if it fails.
func (a *incrementer) runPipelines(ctx context.Context, t *testing.T) {
	key := "{b}" + a.name
	commands := slices.Repeat([]string{"INCR " + key, "GET " + key}, pairsPerPipeline)
	for lowest, highest := 0, 0; ctx.Err() == nil; time.Sleep(paymentInterval) {
		reply, err := a.send(batchingPipeline, commands...)
		if err != nil {
			highest += pairsPerPipeline
			continue
		}
		values := strings.Fields(reply)
		if len(values) != len(commands) {
			t.Errorf("%s: reply=%.100q has count=%d, expected %d", a.name, reply, len(values), len(commands))
			return
		}
		first, _ := strconv.Atoi(values[0])
		for index, value := range values {
			if first <= lowest || first > highest+1 || value != strconv.Itoa(first+index/2) {
				t.Errorf("%s: index=%d has value=%s after first=%d; the counter was from %d to %d", a.name, index, value, first, lowest, highest)
				return
			}
		}
		lowest, highest = first+pairsPerPipeline-1, first+pairsPerPipeline-1
		a.successCount.Add(1)
	}
}

// runWatches checks that no two transactions store the same value in a counter that all libraries share.
func (a *incrementer) runWatches(ctx context.Context, t *testing.T, writers *sync.Map) {
	for ; ctx.Err() == nil; time.Sleep(rand.N(maxWatchInterval)) {
		if value, err := a.send(batchingWatch, "INCR {b}watched"); err == nil && value != "aborted" {
			if other, isLost := writers.Swap(value, a.name); isLost {
				t.Errorf("%s and %s have both stored value=%s", other, a.name, value)
			}
			a.successCount.Add(1)
		}
	}
}

// startIncrementers runs pipelines and watches with each library, until stop is called.
func startIncrementers(t *testing.T, mode settings, addresses []string) (applications []*incrementer, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	var writers sync.Map
	for _, l := range libraries {
		pipelining := &incrementer{name: l.name + "/pipeline", send: l.connect(t, mode, addresses)}
		watching := &incrementer{name: l.name + "/watch", send: l.connect(t, mode, addresses)}
		running.Go(func() { pipelining.runPipelines(ctx, t) })
		running.Go(func() { watching.runWatches(ctx, t, &writers) })
		applications = append(applications, pipelining, watching)
	}
	return applications, func() { cancel(); running.Wait() }
}

func waitForSuccesses(t *testing.T, applications []*incrementer, faultName string) {
	for _, a := range applications {
		expectedCount, start := a.successCount.Load()+2, time.Now()
		waitUntil(t, a.name+" succeeds after "+faultName, func() bool { return t.Failed() || a.successCount.Load() >= expectedCount })
		if elapsed := time.Since(start); elapsed > time.Second {
			t.Logf("%s took elapsed=%v after %s", a.name, elapsed, faultName)
		}
	}
}

// chooseGatewayAddress returns a loopback host of this test's own, whose port therefore stays free during a restart.
func chooseGatewayAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.1:0", 1+rand.N(250), rand.N(250)))
	requireNoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

func TestLibraryRetriesRepeatNoWriteAndDropNoWatch(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true})
	address, stateDirectory := chooseGatewayAddress(t), t.TempDir()
	var gateway *exec.Cmd
	startGateway := func() {
		_, gateway = devtest.StartGatewayProcess(t, listSeeds(cluster), "--listen", address, "--state-dir", stateDirectory)
	}
	restartGateway := func(signal syscall.Signal) {
		requireNoError(t, gateway.Process.Signal(signal))
		_, err := gateway.Process.Wait()
		requireNoError(t, err)
		startGateway()
	}
	startGateway()
	execute := newSocketConnector("tcp", address)(t, resp.Version2)
	waitUntil(t, "the counter exists", func() bool { return mustExecute(t, execute, "SET", "{b}watched", "0") == "+OK\r\n" })

	ctx := t.Context()
	applications, stop := startIncrementers(t, settingsDefault, []string{address})
	defer stop()
	for _, fault := range []struct {
		name   string
		inject func()
	}{
		{"the start", func() {}},
		{"a switchover", func() {
			_, err := cluster.Admin.Execute(ctx, adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0)}, nil)
			requireNoError(t, err)
		}},
		{"SIGTERM", func() { restartGateway(syscall.SIGTERM) }},
		{"SIGKILL", func() { restartGateway(syscall.SIGKILL) }},
		{"a pause beyond the timeout of go-redis", func() {
			requireNoError(t, gateway.Process.Signal(syscall.SIGSTOP))
			time.Sleep(6 * time.Second)
			requireNoError(t, gateway.Process.Signal(syscall.SIGCONT))
		}},
		{"a crash of the primary", func() {
			primary, err := cluster.WaitForPrimary(ctx, 0)
			requireNoError(t, err)
			requireNoError(t, cluster.Kill(primary.ID))
		}},
	} {
		fault.inject()
		waitForSuccesses(t, applications, fault.name)
	}
}
