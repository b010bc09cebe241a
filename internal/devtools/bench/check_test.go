package bench

import (
	"errors"
	"testing"
	"time"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

func TestCheckOnRealCluster(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{IsSecure: true, HasNoDelay: true})
	runBench := func(t *testing.T, operation Operation, user string) *Bench {
		options := NewDevOptions(cluster)
		options.Client.Username, options.Client.Password = user, cluster.ReadPassword(user)
		options.Operation, options.AccountCount = operation, 1000
		options.IsCold = user == config.DefaultUser // The corruptions below need payments that succeed.
		bench, err := Open(t.Context(), options)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(bench.Close)
		result, err := bench.Run(t.Context(), Schedule{Rate: 1000, Duration: 300 * time.Millisecond, TokenReadRate: 100, AtomicRate: 100, LargeWriteRate: 5})
		if err != nil || result.FailedCount != 0 || result.Latency.Count == 0 {
			t.Fatalf("Run = %v, %v; last_error=%s", result.Result, err, result.LastError)
		}
		return bench
	}

	for operation, user := range map[Operation]string{
		OperationPayment: config.DefaultUser, OperationTokenRead: config.DefaultUser, OperationSet: config.DefaultReadWriteUser,
	} {
		t.Run("accepts "+string(operation), func(t *testing.T) {
			check, err := runBench(t, operation, user).Check(t.Context())
			if err != nil || check.KeyCount != 1000 || check.TransactionCount == 0 || check.ReplicaCount != len(cluster.Config.Nodes) {
				t.Errorf("Check = %v, %v; expected every key and replica", check, err)
			}
		})
	}

	write := func(t *testing.T, ledger *ledger, command ...string) {
		if reply, _ := ledger.client.Write(t.Context(), command...); reply.Error() != nil {
			t.Fatal(reply.Error())
		}
	}
	corruptions := map[string]func(*testing.T, *ledger){
		"a lost payment":     func(t *testing.T, l *ledger) { write(t, l, "DEL", l.buildPayment(7).Key) },
		"a wrong balance":    func(t *testing.T, l *ledger) { write(t, l, "INCRBY", l.formatAccountKey(999), "1") },
		"a lost transaction": func(t *testing.T, l *ledger) { write(t, l, "HINCRBY", "t:"+l.hashTag+":atomic0:state", "count", "-1") },
		"a lost large write": func(t *testing.T, l *ledger) { write(t, l, "DEL", "t:"+l.hashTag+":large0:data") },
		// A payment cannot execute again, so the acknowledged token is changed instead.
		"a payment that moved in the history": func(t *testing.T, l *ledger) {
			receipt, err := l.client.Transfer(t.Context(), l.buildPayment(7))
			if err != nil {
				t.Fatal(err)
			}
			moved := receipt.Token.GTID
			moved.Sequence++
			l.tokenDigest.Add(hashToken(7, moved) - hashToken(7, receipt.Token.GTID))
		},
	}
	for name, corrupt := range corruptions {
		t.Run("rejects "+name, func(t *testing.T) {
			bench := runBench(t, OperationPayment, config.DefaultReadWriteUser)
			corrupt(t, bench.streams[0].source.(*ledger))
			if _, err := bench.Check(t.Context()); !errors.Is(err, ErrMismatch) {
				t.Errorf("Check returned %v, expected ErrMismatch", err)
			}
		})
	}
}
