//go:build compat

package compat

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

var watchFaultCount = flag.Int("watch-fault-count", 0, "the number of faults in TestThreadsOfRedisPyPassNoWatch, which takes up to 45 s for each")

const (
	// hangDuration and retryDuration exceed the sum of the library's delays before its retries.
	hangDuration  = 17 * time.Second
	retryDuration = 20 * time.Second
)

// startCounterWriter increments the counters of python/watch_threads.py through a gateway of its own, also while the threads wait.
func startCounterWriter(t *testing.T, cluster *devcluster.Cluster) (stop func()) {
	writer := redis.NewClient(&redis.Options{Addr: devtest.StartGateway(t, listSeeds(cluster), "--state-dir", t.TempDir())})
	ctx, cancel := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	writing.Go(func() {
		for count := 0; wakeup.Sleep(ctx, 20*time.Millisecond); count++ {
			transaction := writer.TxPipeline()
			transaction.Incr(ctx, fmt.Sprint("{a}counter", count%4))
			transaction.Incr(ctx, fmt.Sprint("{a}copy", count%4))
			_, _ = transaction.Exec(ctx) // Any outcome keeps the two equal.
		}
	})
	return func() {
		cancel()
		writing.Wait()
		requireNoError(t, writer.Close())
	}
}

// runWatchingThreads injects random faults while python/watch_threads.py runs.
func runWatchingThreads(t *testing.T, cluster *devcluster.Cluster, addresses []string, faults []func()) {
	defer startCounterWriter(t, cluster)()
	var output bytes.Buffer
	driver := exec.CommandContext(t.Context(), "python", append([]string{"python/watch_threads.py", fmt.Sprint(*firstSeed)}, addresses...)...)
	driver.Stdout, driver.Stderr = &output, os.Stderr
	input, err := driver.StdinPipe()
	requireNoError(t, err)
	requireNoError(t, driver.Start())
	random := rand.New(rand.NewPCG(*firstSeed, 0))
	for time.Sleep(5 * time.Second); len(faults) < *watchFaultCount; {
		faults = append(faults, faults...)
	}
	random.Shuffle(len(faults), func(left, right int) { faults[left], faults[right] = faults[right], faults[left] })
	for _, injectFault := range faults[:*watchFaultCount] {
		injectFault()
		time.Sleep(retryDuration)
	}
	requireNoError(t, input.Close())
	requireNoError(t, driver.Wait())
	var counts map[string]int
	requireNoError(t, json.Unmarshal(output.Bytes(), &counts))
	t.Log(output.String())
	for outcome := range counts {
		if shape, _, _ := strings.Cut(outcome, " "); outcome == shape+" passed_watch" || counts[shape+" committed"] == 0 {
			t.Errorf("outcome=%q has count=%d, and %d such transactions committed", outcome, counts[outcome], counts[shape+" committed"])
		}
	}
}

func TestThreadsOfRedisPyPassNoWatch(t *testing.T) {
	if *watchFaultCount == 0 {
		t.Skip("needs -watch-fault-count")
	}
	t.Run("direct", func(t *testing.T) {
		t.Parallel()
		cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true})
		failPrimary := func(pauseDuration time.Duration, isKilled bool) func() {
			return func() {
				primary, err := cluster.WaitForPrimary(t.Context(), 0)
				requireNoError(t, err)
				if pauseDuration > 0 {
					requireNoError(t, cluster.Pause(primary.ID))
				}
				if time.Sleep(pauseDuration); isKilled {
					requireNoError(t, cluster.Kill(primary.ID))
					requireNoError(t, cluster.StartProcesses(primary.ID))
				} else {
					requireNoError(t, cluster.Resume(primary.ID))
				}
				requireNoError(t, cluster.WaitUntilHealthy(t.Context()))
			}
		}
		runWatchingThreads(t, cluster, listSeeds(cluster), []func(){
			func() { switchOver(t, cluster) }, failPrimary(0, true), failPrimary(hangDuration, true), failPrimary(hangDuration, false),
		})
	})
	t.Run("gateway", func(t *testing.T) {
		t.Parallel()
		cluster, stateDirectory := devtest.Start(t, devcluster.Options{HasNoDelay: true}), t.TempDir()
		address, gateway := devtest.StartGatewayProcess(t, listSeeds(cluster), "--state-dir", stateDirectory, "--listen", chooseGatewayAddress(t))
		restartGateway := func(pauseDuration time.Duration, signal os.Signal) func() {
			return func() {
				if pauseDuration > 0 {
					requireNoError(t, gateway.Process.Signal(syscall.SIGSTOP))
				}
				time.Sleep(pauseDuration)
				requireNoError(t, gateway.Process.Signal(signal))
				_ = gateway.Wait() // The error is the signal.
				_, gateway = devtest.StartGatewayProcess(t, listSeeds(cluster), "--state-dir", stateDirectory, "--listen", address)
			}
		}
		runWatchingThreads(t, cluster, []string{address}, []func(){
			func() { switchOver(t, cluster) }, restartGateway(0, syscall.SIGTERM), restartGateway(0, syscall.SIGKILL), restartGateway(hangDuration, syscall.SIGKILL),
		})
	})
}
