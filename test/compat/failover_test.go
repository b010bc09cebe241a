//go:build compat

package compat

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"text/tabwriter"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/resp"
)

var pauseDuration = flag.Duration("pause", 15*time.Second, "how long TestLibrariesThroughFailovers pauses the primary")

const (
	// applicationRetryDelay separates an application's attempts after an error.
	applicationRetryDelay = 100 * time.Millisecond
	paymentInterval       = 20 * time.Millisecond
	// Tuned clients must leave a paused primary well before it resumes.
	maxTunedDelay  = 12 * time.Second
	openingBalance = 1_000_000
)

// application pays through one library, and reads each payment back with its token.
type application struct {
	name string
	send sendFunc
	mode batching
	// isBounded is set if the application must not depend on a paused primary's return.
	isBounded bool
	// isBehindGateway adds a plain INCR to each round, and forbids errors.
	isBehindGateway bool
	// countAtFault is paymentCount just after the last fault.
	countAtFault int

	mutex        sync.Mutex
	paymentCount int
	errorCount   int
	longestDelay map[string]time.Duration // By command.
}

// formatKey returns a key in the slot of "b", which shard 0 of 2 owns.
func (a *application) formatKey(name string) string { return "{b}" + a.name + ":" + name }

// sendUntilAnswered repeats commands after any error, as an application may for idempotent ones.
func (a *application) sendUntilAnswered(t *testing.T, mode batching, commands ...string) string {
	name, _, _ := strings.Cut(commands[0], " ")
	for start := time.Now(); t.Context().Err() == nil; time.Sleep(applicationRetryDelay) {
		reply, err := a.send(mode, commands...)
		a.mutex.Lock()
		a.longestDelay[name] = max(a.longestDelay[name], time.Since(start))
		if err != nil {
			if a.errorCount++; a.errorCount == 1 {
				t.Logf("%s: first error: %v", a.name, err)
			}
		}
		a.mutex.Unlock()
		if err == nil {
			return reply
		}
	}
	return ""
}

// sendPayment returns the reply to a payment, and that of the INCR that follows it behind the gateway.
func (a *application) sendPayment(t *testing.T, number string) (status, token, counter string) {
	commands := []string{"FCALL transfer 3 " + a.formatKey(number) + " " + a.formatKey("from") + " " + a.formatKey("to") + " 1"}
	if counter = number; a.isBehindGateway {
		commands, counter = append(commands, "INCR "+a.formatKey("counter")), ""
	}
	batchLength, replies := len(commands), ""
	if a.mode == batchingNone {
		batchLength = 1
	}
	for batch := range slices.Chunk(commands, batchLength) {
		replies += " " + a.sendUntilAnswered(t, a.mode, batch...)
	}
	_, _ = fmt.Sscan(replies, &status, &token, &counter) // The caller checks each value.
	return status, token, counter
}

func (a *application) runPayments(ctx context.Context, t *testing.T) {
	from, to := a.formatKey("from"), a.formatKey("to")
	a.sendUntilAnswered(t, batchingNone, fmt.Sprintf("MSET %s %d %s 0", from, openingBalance, to))
	for count := 1; ctx.Err() == nil; count++ {
		expected := strconv.Itoa(count)
		status, token, counter := a.sendPayment(t, expected)
		balance := a.sendUntilAnswered(t, batchingNone, "FCALL_RO readafter 1 "+to+" "+token+" GET "+to)
		if t.Context().Err() != nil {
			return // The test has failed elsewhere.
		}
		if status != "ok" && status != "duplicate" || balance != expected || counter != expected {
			t.Errorf("%s: payment %d has status=%q, then balance=%q counter=%q", a.name, count, status, balance, counter)
			return
		}
		a.mutex.Lock()
		a.paymentCount = count
		a.mutex.Unlock()
		time.Sleep(paymentInterval)
	}
}

func (a *application) getPaymentCount() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.paymentCount
}

// finishPhase waits for more payments, then checks and resets the figures since the previous call.
func (a *application) finishPhase(t *testing.T, phase string) string {
	const additionalPaymentCount = 20
	targetCount := a.countAtFault + additionalPaymentCount
	waitUntil(t, a.name+" pays after "+phase, func() bool { return a.getPaymentCount() >= targetCount })
	a.mutex.Lock()
	defer a.mutex.Unlock()
	paymentDelay, readDelay := max(a.longestDelay["FCALL"], a.longestDelay["INCR"]), a.longestDelay["FCALL_RO"]
	if a.isBounded && max(paymentDelay, readDelay) > maxTunedDelay || a.isBehindGateway && a.errorCount > 0 {
		t.Errorf("%s in %s: payment_delay=%v read_delay=%v error_count=%d", a.name, phase, paymentDelay, readDelay, a.errorCount)
	}
	summary := fmt.Sprintf("%.2f / %.2f s, %d errors", paymentDelay.Seconds(), readDelay.Seconds(), a.errorCount)
	a.errorCount = 0
	clear(a.longestDelay)
	return summary
}

func TestLibrariesThroughFailovers(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{ShardCount: 2, Role: config.RoleReadWrite})
	seeds, gateway := listSeeds(cluster), []string{devtest.StartGateway(t, listSeeds(cluster))}
	// Some libraries send a pipeline or transaction to a dead primary for over a minute, so directBatches start after the failures.
	var initial, directBatches []*application
	for _, l := range libraries {
		newApplication := func(mode batching, route string, options settings, addresses []string) *application {
			return &application{
				name: l.name + "/" + string(mode) + "/" + route, send: l.connect(t, options, addresses), mode: mode,
				isBounded: route != "default", isBehindGateway: route == "gateway",
			}
		}
		initial = append(initial, newApplication(batchingNone, "default", settingsDefault, seeds),
			newApplication(batchingNone, "tuned", settingsTuned, seeds), newApplication(batchingNone, "gateway", settingsDefault, gateway))
		for _, mode := range []batching{batchingPipeline, batchingTransaction} {
			initial = append(initial, newApplication(mode, "gateway", settingsDefault, gateway))
			directBatches = append(directBatches, newApplication(mode, "default", settingsDefault, seeds))
		}
	}
	ctx, stopPayments := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	var applications []*application
	var rows []string
	startApplications := func(started []*application) {
		for _, a := range started {
			applications, rows, a.longestDelay = append(applications, a), append(rows, a.name), map[string]time.Duration{}
			running.Go(func() { a.runPayments(ctx, t) })
		}
	}

	header := "longest payment / read"
	for _, phase := range []struct {
		name   string
		inject func(primaryID string)
	}{
		{"start", func(string) { startApplications(initial) }},
		{"crash", func(primaryID string) { requireNoError(t, cluster.Kill(primaryID)) }},
		{"pause", func(primaryID string) {
			requireNoError(t, cluster.Pause(primaryID))
			time.Sleep(*pauseDuration)
			requireNoError(t, cluster.Resume(primaryID))
		}},
		{"direct batches", func(string) { startApplications(directBatches) }},
		{"switchover", func(string) {
			_, err := cluster.Admin.Execute(ctx, adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0)}, nil)
			requireNoError(t, err)
		}},
	} {
		primary, err := cluster.WaitForPrimary(ctx, 0)
		requireNoError(t, err)
		phase.inject(primary.ID)
		for _, a := range applications {
			a.countAtFault = a.getPaymentCount()
		}
		header += "\t" + phase.name
		for index, a := range applications {
			rows[index] += "\t" + a.finishPhase(t, phase.name)
		}
		requireNoError(t, cluster.StartProcesses(primary.ID))
		requireNoError(t, cluster.WaitUntilHealthy(ctx))
	}
	stopPayments()
	running.Wait()

	table := tabwriter.NewWriter(t.Output(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header+"\n"+strings.Join(rows, "\n"))
	requireNoError(t, table.Flush())
	primary := newPrimaryConnector(cluster)(t, resp.Version2)
	for _, a := range applications {
		if reply := mustExecute(t, primary, "INCRBY", a.formatKey("from"), "0"); reply != fmt.Sprintf(":%d\r\n", openingBalance-a.paymentCount) {
			t.Errorf("%s: final balance=%q after payment_count=%d", a.name, reply, a.paymentCount)
		}
	}
}
