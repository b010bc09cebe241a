//go:build compat

package main

import (
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"example.com/cascade/internal/devtools/bench/load"
)

func TestTigerBeetleDriverChecksWhatItsClientStored(t *testing.T) {
	// The accounts need two requests, and a batch exceeds the buffer of a pipe.
	const accountCount, workerCount, batchSize = tigerBeetleMaxBatchSize + 1, 4, 3000
	moduleDirectory, err := filepath.Abs("testdata")
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("NODE_PATH", moduleDirectory)
	testCases := []struct{ system, defect, expectedError string }{
		{"tigerbeetle", "none", ""},
		{"tigerbeetle-ordered", "none", ""},
		{"tigerbeetle", "repeats", "stored payment_count="},
		{"tigerbeetle", "loses-credits", "the balances differ"},
		{"tigerbeetle", "declines", "the client of TigerBeetle"},
	}
	for _, testCase := range testCases {
		db, err := systems[testCase.system].open(connectionOptions{addresses: []string{testCase.defect}, sessionCount: 1})
		if err != nil {
			t.Fatal(err)
		}
		if err := db.prepare(t.Context(), accountCount, workerCount); err != nil {
			t.Fatal(err)
		}
		r := runner{db: db, workload: load.NewWorkload(1, accountCount)}
		var group sync.WaitGroup
		for worker := range workerCount {
			group.Go(func() {
				outcome := r.send(t.Context(), load.Batch{Worker: worker, First: uint64(worker * batchSize), Count: batchSize})
				if (outcome.Err != nil) != (testCase.defect == "declines") {
					t.Errorf("%+v: send returned %+v", testCase, outcome)
				}
			})
		}
		group.Wait()
		keyCount, err := checkState(t.Context(), db, r.workload, workerCount*batchSize)
		isExpected := err == nil && keyCount == accountCount
		if testCase.expectedError != "" {
			isExpected = err != nil && strings.Contains(err.Error(), testCase.expectedError)
		}
		if !isExpected {
			t.Errorf("%+v: checkState returned key_count=%d and %v", testCase, keyCount, err)
		}
	}
}
