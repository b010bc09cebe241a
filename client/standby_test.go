package client

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/serving/routing/routingtest"
)

// Every voter succeeds in turn, the first primary included, while connecting is slow.
func TestBacklogIsResentWithoutConnecting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const electionDuration, backlogCount = 25 * time.Millisecond, 500
		client, shard := connectToFake(t, Options{}, func(string, []string) string { return okReply })
		if _, err := client.Transfer(t.Context(), testPayment); err != nil {
			t.Fatal(err)
		}
		shard.Update(func(state *routingtest.State) { state.DialDelay = 100 * time.Millisecond })
		primary := "voter1:1"
		for _, successor := range []string{"voter2:1", "voter3:1", "voter4:1", "voter5:1", "voter1:1"} {
			time.Sleep(time.Second)
			shard.Pause(primary)
			time.AfterFunc(electionDuration, func() { shard.Publish(successor) })
			start := time.Now()
			var calls sync.WaitGroup
			for range backlogCount {
				calls.Go(func() {
					if _, err := client.Transfer(t.Context(), testPayment); err != nil {
						t.Error(err)
					}
				})
			}
			calls.Wait()
			if elapsed := time.Since(start); elapsed != electionDuration {
				t.Fatalf("the backlog reached successor=%s after %s, expected %s", successor, elapsed, electionDuration)
			}
			shard.Update(func(state *routingtest.State) { clear(state.IsPaused) })
			primary = successor
		}
	})
}

func TestNewVoterIsConnectedBeforeItsElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dialDelay = 100 * time.Millisecond
		client, shard := connectToFake(t, Options{}, func(string, []string) string { return okReply })
		if _, err := client.Transfer(t.Context(), testPayment); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		shard.Update(func(state *routingtest.State) { state.DialDelay = dialDelay })
		shard.AddVoter("voter6:1")
		time.Sleep(dialDelay + time.Millisecond)
		shard.Pause("voter1:1", "voter2:1", "voter3:1", "voter4:1", "voter5:1")
		shard.Publish("voter6:1")
		start := time.Now()
		if _, err := client.Transfer(t.Context(), testPayment); err != nil || time.Since(start) > 0 {
			t.Errorf("Transfer returned err=%v after elapsed=%s, expected a reply without a handshake", err, time.Since(start))
		}
	})
}

func TestReelectedPrimaryKeepsItsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, shard := connectToFake(t, Options{}, func(string, []string) string {
			time.Sleep(time.Second)
			return okReply
		})
		time.AfterFunc(time.Second/2, func() { shard.Publish("voter1:1") })
		if receipt, err := client.Transfer(t.Context(), testPayment); err != nil || receipt.Resent {
			t.Errorf("Transfer = %+v, %v; expected the reply to the first attempt", receipt, err)
		}
	})
}

func TestNodeOfAnotherClusterIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handle, listRequests := replyInOrder(okReply)
		client, shard := connectToFake(t, Options{}, handle)
		shard.Update(func(state *routingtest.State) { state.ForeignAddress = "voter2:1" })
		const paymentCount = 50
		for range paymentCount {
			if _, err := client.Transfer(t.Context(), testPayment); err != nil {
				t.Fatal(err)
			}
			time.Sleep(30 * time.Second) // Each refresh of the member list asks a random node.
		}
		if expected := slices.Repeat([]string{"voter1:1 TRANSFER p{a} x{a} y{a} 5"}, paymentCount); !slices.Equal(listRequests(), expected) {
			t.Errorf("requests = %q, expected all on voter1", listRequests())
		}
	})
}

func TestDialPrimaryReportsItsReplacement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, shard := connectToFake(t, Options{}, func(string, []string) string { return okReply })
		socket, replaced, err := client.DialPrimary(t.Context(), 0)
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		start := time.Now()
		time.AfterFunc(time.Second, func() { shard.Publish("voter2:1") })
		select {
		case <-replaced:
		case <-time.After(time.Minute):
		}
		if elapsed := time.Since(start); elapsed != time.Second {
			t.Errorf("replaced was closed after elapsed=%v, expected 1s", elapsed)
		}
	})
}
