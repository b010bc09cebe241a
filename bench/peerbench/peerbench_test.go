package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/devtools/bench"
	"example.com/cascade/internal/devtools/bench/load"
)

// storedState is a database that only reports a state.
type storedState struct {
	database
	paymentCount int
	balances     []int64
}

func (s storedState) readState(context.Context) (int, []int64, error) {
	return s.paymentCount, s.balances, nil
}

func TestCheckStateRejectsALostPayment(t *testing.T) {
	const sentCount = 1000
	workload := load.NewWorkload(1, 50)
	paymentCount := workload.CountOriginals(sentCount)
	testCases := []struct {
		name      string
		state     storedState
		isCorrect bool
	}{
		{"complete", storedState{nil, paymentCount, workload.ComputeBalances(sentCount)}, true},
		{"missing record", storedState{nil, paymentCount - 1, workload.ComputeBalances(sentCount)}, false},
		{"old balances", storedState{nil, paymentCount, workload.ComputeBalances(sentCount - 2)}, false},
	}
	for _, testCase := range testCases {
		if _, err := checkState(t.Context(), testCase.state, workload, sentCount); (err == nil) != testCase.isCorrect {
			t.Errorf("%s: checkState returned %v", testCase.name, err)
		}
	}
}

func TestFailoverClientLeavesASilentPrimary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, promotion := failoverClient{nodeCount: 5}, time.Now().Add(time.Second)
		err := client.retry(t.Context(), func(ctx context.Context, node int) error {
			if node == 0 {
				<-ctx.Done()
			}
			if node != 3 || time.Now().Before(promotion) {
				return errors.New("not the primary")
			}
			return nil
		})
		if delay := time.Since(promotion); err != nil || client.getCurrentNode() != 3 || delay > 160*time.Millisecond {
			t.Errorf("retry = %v on node=%d, %s after the promotion", err, client.getCurrentNode(), delay)
		}
	})
}

func TestPlotsNameTheirSeries(t *testing.T) {
	directory := t.TempDir()
	r := runner{reportPath: filepath.Join(directory, "report.json")}
	r.report.Runs = []bench.Result{{
		Result: load.Result{OfferedRate: 1000, Latency: load.Latency{P99Ms: 4}, Series: []load.Second{{P99Ms: 3}, {P99Ms: 300}, {}}},
		Events: []bench.Event{{Kind: bench.EventPause, GapMs: 400}},
	}}
	if err := r.writeReport(); err != nil {
		t.Fatal(err)
	}
	for chartName := range charts {
		outputPath := filepath.Join(directory, chartName+".svg")
		err := plotReports(chartName, "", outputPath, []string{"SomeSystem=" + r.reportPath})
		if contents, _ := os.ReadFile(outputPath); err != nil || !strings.Contains(string(contents), "SomeSystem") {
			t.Errorf("chart=%s has no legend; error: %v", chartName, err)
		}
	}
}
