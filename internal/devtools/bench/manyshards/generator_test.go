package manyshards

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cascade/internal/devtools/bench"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

// runGenerators runs all generators of options, and calls corrupt on the first one before its check.
func runGenerators(t *testing.T, options Options, corrupt func(*Generator)) (*Report, error) {
	t.Helper()
	reports, errs := make([]*Report, options.GeneratorCount), make([]error, options.GeneratorCount)
	var group sync.WaitGroup
	for index := range reports {
		group.Go(func() {
			options := options
			options.Index = index
			g, err := Open(t.Context(), options)
			if err == nil {
				defer g.Close()
				reports[index], err = g.Run(t.Context())
			}
			if err == nil {
				if index == 0 && corrupt != nil {
					corrupt(g)
				}
				err = g.Check(t.Context())
			}
			errs[index] = err
		})
	}
	group.Wait()
	if err := errors.Join(errs...); err != nil && !errors.Is(err, bench.ErrMismatch) {
		t.Fatal(err)
	}
	merged, err := Merge(reports)
	if err != nil {
		t.Fatal(err)
	}
	return merged, errors.Join(errs...)
}

func TestRunOnRealCluster(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{
		ShardCount: 2, IsSecure: true, HasNoDelay: true, Topology: filepath.Join("..", "..", "..", "..", "bench", "topologies", "three-voters.yaml"),
	})
	var lastSeed uint64
	newOptions := func(user string) Options {
		lastSeed++
		options := Options{
			Plan: newTestPlan(), Client: bench.NewDevOptions(cluster).Client,
			MaxInFlightCount: 1000, DrainTimeout: time.Minute, CheckInterval: 1, BarrierTimeout: 2 * time.Minute, Log: io.Discard,
		}
		options.Client.Username, options.Client.Password = user, cluster.ReadPassword(user)
		options.Seed, options.AccountCount, options.Duration, options.RefusedPercent, options.DuplicatePercent = lastSeed, 100, time.Second, 20, 10
		return options
	}

	for name, change := range map[string]func(*Options){
		"plain balances": func(*Options) {},
		"accounts":       func(o *Options) { o.HasLedgerAccounts = true },
	} {
		t.Run("accepts "+name, func(t *testing.T) {
			options := newOptions(config.DefaultUser)
			change(&options)
			report, err := runGenerators(t, options, nil)
			if err := errors.Join(err, report.VerifyCheck()); err != nil || report.ByKind.computeTotal().OfferedCount != 200 || len(report.ByKind) != 6 {
				t.Errorf("error=%v and kinds=%v, expected 200 payments of all 6 kinds", err, report.ByKind)
			}
		})
	}

	t.Run("counts and settles unsent payments", func(t *testing.T) {
		options := newOptions(config.DefaultUser)
		options.MaxInFlightCount, options.Tick = 1, 500*time.Millisecond // Each tick has 50 payments of a shard for one worker.
		report, err := runGenerators(t, options, nil)
		if err := errors.Join(err, report.VerifyCheck()); err != nil || report.FailedCounts["unsent"] == 0 {
			t.Errorf("error=%v and failed=%v, expected unsent payments and correct balances", err, report.FailedCounts)
		}
	})

	t.Run("ends the payments in flight after the drain timeout, and settles them", func(t *testing.T) {
		options := newOptions(config.DefaultUser)
		options.DrainTimeout = -time.Second / 2 // The last half of the payments meets a closed client.
		report, err := runGenerators(t, options, nil)
		if err := errors.Join(err, report.VerifyCheck()); err != nil || report.FailedCounts["unfinished"] == 0 {
			t.Errorf("error=%v and failed=%v, expected unfinished payments and correct balances", err, report.FailedCounts)
		}
	})

	findPayment := func(g *Generator, isRefused bool) payment {
		for index := uint64(0); ; index += uint64(g.options.GeneratorCount) {
			if p := g.workload.getPayment(index); p.isRefused == isRefused {
				return p
			}
		}
	}
	for name, buildCommand := range map[string]func(*Generator) []string{
		"a wrong balance": func(g *Generator) []string { return []string{"INCRBY", g.workload.formatAccountKey(99), "1"} },
		"a lost account":  func(g *Generator) []string { return []string{"DEL", g.workload.formatAccountKey(98)} },
		"a lost record": func(g *Generator) []string {
			return []string{"DEL", g.workload.appendLegs(nil, new(findPayment(g, false)))[0].Key}
		},
	} {
		t.Run("rejects "+name, func(t *testing.T) {
			options := newOptions(config.DefaultReadWriteUser)
			options.GeneratorCount = 1 // No payment of another generator follows the corruption.
			report, err := runGenerators(t, options, func(g *Generator) {
				if reply, _ := g.client.Write(t.Context(), buildCommand(g)...); reply.Error() != nil {
					t.Error(reply.Error())
				}
			})
			if !errors.Is(err, bench.ErrMismatch) || report.VerifyCheck() == nil {
				t.Errorf("Check returned %v and VerifyCheck %v, expected ErrMismatch", err, report.VerifyCheck())
			}
		})
	}

	t.Run("rejects a result that the plan does not have", func(t *testing.T) {
		options := newOptions(config.DefaultUser)
		options.GeneratorCount = 1
		g, err := Open(t.Context(), options)
		if err != nil {
			t.Fatal(err)
		}
		defer g.Close()
		p := findPayment(g, true)
		if reply, _ := g.client.Write(t.Context(), "SETNX", g.workload.appendLegs(nil, &p)[0].To, "0"); reply.Error() != nil {
			t.Fatal(reply.Error())
		}
		if _, err = g.Run(t.Context()); err == nil {
			err = g.Check(t.Context())
		}
		if !errors.Is(err, bench.ErrMismatch) || !strings.Contains(err.Error(), "declined=false, expected true") {
			t.Errorf("error=%v, expected that a payment was not declined", err)
		}
	})

	t.Run("refuses to start", func(t *testing.T) {
		options := newOptions(config.DefaultUser)
		options.BarrierTimeout = 0
		for _, step := range []struct {
			expected string
			change   func()
		}{
			{"generator_indexes=[1] are not ready", func() {}},
			{"have been used on this cluster", func() {}},
			{"generator_index=0 has plan=", func() { options.Index, options.Rate = 1, 99 }},
			{"generator_index=1 missed the warm-up", func() { options.Start = time.Now() }},
		} {
			step.change()
			if _, err := Open(t.Context(), options); !strings.Contains(fmt.Sprint(err), step.expected) {
				t.Errorf("error=%v, expected %q", err, step.expected)
			}
		}
	})
}
