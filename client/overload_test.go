package client

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/errorcode"
)

func TestOverloadIsReportedAndNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusal := "-" + errorcode.FormatOverload("test") + "\r\n"
		handle, listRequests := replyInOrder(refusal, refusal, "$1\r\n7\r\n")
		client, _ := connectToFake(t, Options{}, handle)
		start := time.Now()
		result := client.TransferBatch(t.Context(), []Payment{{Key: "{a}p", From: "{a}1", To: "{a}2", Amount: 1}})[0]
		if !errors.Is(result.Err, ErrOverloaded) || !errors.Is(result.Err, ErrUncertain) {
			t.Errorf("a payment has error=%v, expected ErrOverloaded and ErrUncertain", result.Err)
		}
		synctest.Wait()
		if err := client.Read(t.Context(), "GET", "a").Error(); !errors.Is(err, ErrOverloaded) || errors.Is(err, ErrUncertain) {
			t.Errorf("a read has error=%v, expected only ErrOverloaded", err)
		}
		synctest.Wait()
		if value, err := client.Read(t.Context(), "GET", "a").ToString(); value != "7" || len(listRequests()) != 3 || time.Since(start) > 0 {
			t.Errorf("value=%q, error=%v and requests=%q after %v; expected 7, and three requests at once", value, err, listRequests(), time.Since(start))
		}
	})
}
