package client

import (
	"errors"
	"testing"
	"testing/synctest"

	"example.com/cascade/internal/serving/routing/routingtest"
)

func TestStoredAbortEndsAtomic(t *testing.T) {
	for _, code := range []string{"STALE", "NOPERM"} {
		synctest.Test(t, func(t *testing.T) {
			handle, listRequests := replyInOrder(routingtest.CloseConnection, "-EXECABORT index=0 code="+code+" Transaction discarded\r\n")
			client, _ := connectToFake(t, Options{}, handle)
			_, err := client.ExecuteAtomic(t.Context(), Atomic{Commands: [][]string{{"BALANCE", "x{a}", "AT", "1"}}})
			if !errors.As(err, new(*LegError)) || errors.Is(err, ErrUncertain) || len(listRequests()) != 2 {
				t.Errorf("error=%v after request_count=%d, expected the abort with code=%s after 2", err, len(listRequests()), code)
			}
		})
	}
}
