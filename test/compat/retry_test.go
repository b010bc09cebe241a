//go:build compat

package compat

import (
	"cmp"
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

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

// incrementsPerPipeline makes every library write a pipeline in several parts.
const incrementsPerPipeline = 1000

// maxWatchInterval leaves the slowest library time to commit between the others.
const maxWatchInterval = 100 * time.Millisecond

// incrementer is an application that never repeats a call itself. It counts its successes.
type incrementer struct {
	name         string
	send         sendFunc
	successCount atomic.Int64
	// mayReorder is set once the library itself may change the order of a pipeline. Each request must still execute once.
	mayReorder atomic.Bool
}

// workload is how an incrementer writes.
type workload int

const (
	// workloadAtomic runs under the default role.
	workloadAtomic workload = iota
	// workloadPlain uses INCR and WATCH, which need the role read_write.
	workloadPlain
)

// runPipelines checks that each pipeline of increments and reads applies once and in order, or at most once if it fails.
func (a *incrementer) runPipelines(ctx context.Context, t *testing.T, kind workload) {
	key, count := "{b}"+a.name, incrementsPerPipeline
	if strings.HasPrefix(a.name, "valkey-cli") {
		count = 10 // It waits for each reply.
	} else if kind == workloadAtomic {
		count /= 5 // The requests are five times as long.
	}
	for lowest, highest := 0, 0; ctx.Err() == nil; time.Sleep(paymentInterval) {
		var commands []string
		for range count {
			if kind == workloadPlain {
				commands = append(commands, "INCR "+key, "GET "+key)
			} else {
				commands = append(commands, formatAtomic(key, "", "HINCRBY "+key+" count 1", "HGET "+key+" count"))
			}
		}
		reply, err := a.send(batchingPipeline, commands...)
		if err != nil {
			highest += count
			continue
		}
		values := slices.DeleteFunc(strings.Fields(reply), func(item string) bool { return item == "ok" || strings.Contains(item, ":") })
		if len(values) != 2*count {
			t.Errorf("%s: reply=%.100q has count=%d, expected %d", a.name, reply, len(values), 2*count)
			return
		}
		if a.mayReorder.Load() {
			results := slices.Collect(slices.Chunk(values, 2))
			slices.SortFunc(results, func(a, b []string) int { return cmp.Or(cmp.Compare(len(a[0]), len(b[0])), cmp.Compare(a[0], b[0])) })
			values = slices.Concat(results...)
		}
		first, _ := strconv.Atoi(values[0])
		for index, value := range values {
			if first <= lowest || first > highest+1 || value != strconv.Itoa(first+index/2) {
				t.Errorf("%s: index=%d has value=%s after first=%d; the counter was from %d to %d", a.name, index, value, first, lowest, highest)
				return
			}
		}
		lowest, highest = first+count-1, first+count-1
		a.successCount.Add(1)
	}
}

// incrementShared reads a counter that all libraries share, and stores the next value unless it has changed.
func (a *incrementer) incrementShared(kind workload) (value string, isStored bool) {
	if kind == workloadPlain {
		value, err := a.send(batchingWatch, "INCR {b}shared")
		return value, err == nil && value != "aborted"
	}
	previous, err := a.send(batchingNone, "HGET {b}shared count")
	if err != nil {
		return "", false
	}
	count, _ := strconv.Atoi(previous) // Any other text fails the condition.
	value = strconv.Itoa(count + 1)
	time.Sleep(watchDuration)
	_, err = a.send(batchingNone, formatAtomic("{b}", "MEMBEREQ {b}shared count "+strconv.Itoa(count), "HSET {b}shared count "+value))
	return value, err == nil
}

// runConditionalWrites checks that no two calls of incrementShared store the same value.
func (a *incrementer) runConditionalWrites(ctx context.Context, t *testing.T, kind workload, writers *sync.Map) {
	for ; ctx.Err() == nil; time.Sleep(rand.N(maxWatchInterval)) {
		if value, isStored := a.incrementShared(kind); isStored {
			if other, isLost := writers.Swap(value, a.name); isLost {
				t.Errorf("%s and %s have both stored value=%s", other, a.name, value)
			}
			a.successCount.Add(1)
		}
	}
}

// startIncrementers runs pipelines and conditional writes with each of clients, until stop is called.
func startIncrementers(t *testing.T, clients []library, mode settings, addresses []string, kind workload) (applications []*incrementer, stop func()) {
	creation := map[workload]string{workloadAtomic: "HSET {b}shared count 0", workloadPlain: "SET {b}shared 0"}[kind]
	sendUntilDecided(t, connectGoRedis(t, settingsPrimary, addresses), formatIdempotent("{b}", creation))
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	var writers sync.Map
	for _, l := range clients {
		pipelining := &incrementer{name: l.name + "/pipeline", send: l.connect(t, mode, addresses)}
		watching := &incrementer{name: l.name + "/conditional", send: l.connect(t, mode, addresses)}
		running.Go(func() { pipelining.runPipelines(ctx, t, kind) })
		running.Go(func() { watching.runConditionalWrites(ctx, t, kind, &writers) })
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

// A gateway keeps the connections of its clients through a change of primary, so no library sends anything again.
func TestGatewayRepeatsNoPlainWriteAndDropsNoWatch(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true, Role: config.RoleReadWrite})
	applications, stop := startIncrementers(t, libraries, settingsDefault, []string{devtest.StartGateway(t, listSeeds(cluster))}, workloadPlain)
	defer stop()
	waitForSuccesses(t, applications, "the start")
	switchOver(t, cluster)
	waitForSuccesses(t, applications, "a switchover")
	crashPrimary(t, cluster)
	waitForSuccesses(t, applications, "a crash")
}

func TestLibraryRetriesRepeatNoWriteAndPassNoCondition(t *testing.T) {
	cluster, address := devtest.Start(t, devcluster.Options{HasNoDelay: true}), chooseGatewayAddress(t)
	var gateway *exec.Cmd
	startGateway := func() {
		_, gateway = devtest.StartGatewayProcess(t, listSeeds(cluster), "--listen", address)
	}
	restartGateway := func(signal syscall.Signal) {
		requireNoError(t, gateway.Process.Signal(signal))
		_, err := gateway.Process.Wait()
		requireNoError(t, err)
		startGateway()
	}
	startGateway()
	applications, stop := startIncrementers(t, allClients, settingsDefault, []string{address}, workloadAtomic)
	defer stop()
	for _, fault := range []struct {
		name   string
		inject func()
	}{
		{"the start", func() {}},
		{"a switchover", func() { switchOver(t, cluster) }},
		{"SIGTERM", func() { restartGateway(syscall.SIGTERM) }},
		{"SIGKILL", func() { restartGateway(syscall.SIGKILL) }},
		{"a pause beyond the timeout of go-redis", func() {
			requireNoError(t, gateway.Process.Signal(syscall.SIGSTOP))
			time.Sleep(6 * time.Second)
			requireNoError(t, gateway.Process.Signal(syscall.SIGCONT))
		}},
		{"a crash of the primary", func() { crashPrimary(t, cluster) }},
	} {
		fault.inject()
		waitForSuccesses(t, applications, fault.name)
	}
}
