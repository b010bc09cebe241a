package client

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/routing/routingtest"
)

func TestOversizedLegIsNeverSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handle, listRequests := replyInOrder(okReply)
		client, _ := connectToFake(t, Options{}, handle)
		_, err := client.TransferAtomic(t.Context(), Payment{Memo: strings.Repeat("m", resp.MaxRequestSize)}, testPayment)
		if err == nil || len(listRequests()) > 0 {
			t.Errorf("err=%v and request_count=%d, expected an error and no request", err, len(listRequests()))
		}
	})
}

func TestReplicaOfAnotherClusterIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, cluster := connectToFake(t, Options{}, func(string, []string) string { return "+999\r\n" })
		cluster.Update(func(state *routingtest.State) { state.ForeignAddress = "reader1:1" })
		if value, err := client.ReadAfterOn(t.Context(), "reader1:1", Token{}, "GET", "x").ToString(); err == nil {
			t.Errorf("value=%q, expected an error", value)
		}
	})
}

func TestSeedMayFailBeforeFirstRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, cluster := connectToFake(t, Options{}, func(string, []string) string { return okReply })
		cluster.Pause("voter1:1")
		cluster.Publish("voter2:1")
		if _, err := client.Transfer(t.Context(), testPayment); err != nil {
			t.Error(err)
		}
	})
}

// The clock of synctest starts in the year 2000, so entering it sets the clock back.
func TestPaymentIDFollowsClockCorrection(t *testing.T) {
	NewPaymentID()
	synctest.Test(t, func(t *testing.T) {
		id := uuid.MustParse(NewPaymentID())
		if issuedAt := time.Unix(id.Time().UnixTime()); id.Version() != 7 || !issuedAt.Equal(time.Now()) {
			t.Errorf("id=%s has time=%v, expected %v", id, issuedAt, time.Now())
		}
	})
}
