//go:build faults

package faults

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/test/faulttest"
)

// startReparents moves each node under its parent, all at once, and returns a function that waits for their errors.
func startReparents(r *faulttest.Run, parents map[string]string) (wait func() []error) {
	results := make(chan error, len(parents))
	for id, parent := range parents {
		ctx := r.NewContext(time.Minute)
		go func() {
			_, err := r.Admin.Execute(ctx, adminapi.Request{Kind: adminapi.KindReparent, Nodes: []string{id}, To: parent}, nil)
			results <- err
		}()
	}
	return func() (errs []error) {
		for range parents {
			if err := <-results; err != nil {
				errs = append(errs, err)
			}
		}
		return errs
	}
}

func TestReparentsCompleteDuringFailover(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	primary := r.WaitForPrimary()
	// The reader cannot complete its move before its new parent dies.
	r.Require(r.Partition([]string{faulttest.Reader}, []string{primary.ID}))
	operation, err := r.Admin.Submit(t.Context(), adminapi.Request{Kind: adminapi.KindReparent, Nodes: []string{faulttest.Reader}, To: primary.ID})
	r.Require(err)
	r.Require(r.PowerLoss(primary.ID))
	wait := startReparents(r, map[string]string{faulttest.Relay: primary.Followers[2], faulttest.OtherReader: primary.Followers[1]})
	r.Require(errors.Join(wait()...))
	r.HoldFaults(7 * time.Second)
	r.RemoveFaults()
	_, err = r.Admin.Wait(r.NewContext(time.Minute), operation, nil)
	r.Require(err)
	r.Finish()
}

func TestConcurrentVoterMovesKeepTheAckSet(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{IsSerial: true})
	r.RunInOneEpoch(func(primary faulttest.Primary) error {
		followers := primary.Followers
		if err := r.Reparent(faulttest.Relay, followers[0]); err != nil {
			return err
		}
		errs := startReparents(r, map[string]string{followers[1]: faulttest.Relay, followers[2]: faulttest.Relay, followers[3]: faulttest.Relay})()
		ackSet := r.GetStatus(primary.ID).Membership.Current.AckSet
		_, err := r.Execute(adminapi.Request{Kind: adminapi.KindReparent, Nodes: followers, To: adminapi.ToAuto})
		if len(errs) > 0 || len(ackSet) != 1+len(followers) {
			return fmt.Errorf("the moves returned errors=%v and left ack_set=%v; expected no error and every voter", errs, ackSet)
		}
		return err
	})
	r.Finish()
}

func TestReadersStayBehindRelayWhoseLinkIsFull(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{MemoSize: 1000})
	region := r.GetNode(faulttest.Relay).Region
	r.ImpairLink(r.GetNode(r.WaitForPrimary().ID).Region, []string{region}, devcluster.Link{BytesPerSecond: 200_000})
	r.WaitUntil("the relay is stale", func() bool {
		for _, id := range []string{faulttest.Reader, faulttest.OtherReader} {
			if parent := r.GetStatus(id).Parent; parent != "" && r.GetNode(parent).Region != region {
				t.Fatalf("reader=%s streams over the long link from parent=%s", id, parent)
			}
		}
		return r.GetStatus(faulttest.Relay).LagMs > 12_000
	})
	if detail := r.GetStatus(faulttest.Relay).Detail; !strings.Contains(detail, "lacks bandwidth") {
		t.Errorf("the relay has detail=%q; expected it to name its link", detail)
	}
	r.Finish()
}
