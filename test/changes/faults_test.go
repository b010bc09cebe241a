//go:build faults

package changes_test

import (
	"errors"
	"iter"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
)

func TestFollowerSurvivesItsSourcesAndThePrimary(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{})
	primary, err := f.WaitForPrimary(t.Context(), 0)
	requireNoError(t, err)
	next, stop := iter.Pull2(f.client.Changes(t.Context(), 0, client.ChangeOptions{After: &f.opened, Follow: true}))
	defer stop()
	for round, injectFault := range []func() error{
		func() error { return nil },
		func() error { return f.Kill("s0-reader1", "s0-reader2") },
		func() error { return f.Kill(primary.ID) },
		func() error { return f.Pause("s0-relay1") },
	} {
		tokens := f.sendPayments(round*2000, round*2000+1000, "")
		requireNoError(t, injectFault())
		tokens = append(tokens, f.sendPayments(round*2000+1000, round*2000+2000, "")...)
		slices.SortFunc(tokens, func(a, b client.Token) int { return a.Compare(b.GTID) })
		for _, expected := range tokens {
			if change, err, _ := next(); err != nil || change.Token != expected {
				t.Fatalf("round=%d: got token=%s, %v; expected token=%s", round, change.Token, err, expected)
			}
		}
	}
}

func TestStalledConsumerHoldsNoLogAndLearnsOfThePurge(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{Configure: func(cluster *config.Cluster) { cluster.Settings.LogRetention = 4 << 20 }})
	next, stop := iter.Pull2(f.client.Changes(t.Context(), 0, client.ChangeOptions{Follow: true}))
	defer stop()
	previous, err, _ := next()
	requireNoError(t, err)
	memo, count := strings.Repeat("m", 10_000), 0
	for ; count < 500; count += 50 {
		f.opened = f.sendPayments(count, count+50, memo)[0]
	}
	for ; !errors.Is(err, client.ErrPurged); count += 50 {
		requireNoError(t, err)
		f.sendPayments(count, count+50, memo)
		_, err = f.readChanges(&f.opened)
	}
	for {
		change, err, _ := next()
		if errors.Is(err, client.ErrPurged) {
			break
		}
		if err != nil || change.Token.Sequence <= previous.Token.Sequence || change.Token.Sequence > f.opened.Sequence {
			t.Fatalf("got token=%s, %v after token=%s; expected ErrPurged before token=%s", change.Token, err, previous.Token, f.opened)
		}
		previous = change
	}
	if changes, err := f.readChanges(nil); err != nil || len(changes) == 0 || len(changes) >= count {
		t.Fatalf("reading from the oldest retained transaction gave change_count=%d of %d, %v", len(changes), count, err)
	}
}
