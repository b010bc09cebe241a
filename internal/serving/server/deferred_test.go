package server

import (
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/resp"
)

// MOVED would say that the payment was not executed.
func TestForwardedPaymentKeepsItsProvisionalReplyAtTheTimeout(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		s.editReplies = strings.NewReplacer("*2\r\n$2\r\nok\r\n", string(resp.StageProvisional)+":1\r\n*2\r\n$7\r\npending\r\n").Replace
		s.successor.connect().send("MSET {a}from 9 {a}to 0").expectReplies("OK")
		s.former.Follow(2, "other")
		s.isPartitioned.Store(true)
		time.AfterFunc(forwardTimeout/2, func() { s.isPartitioned.Store(false) })
		c := s.former.connect().send("TRANSFER {a}p {a}from {a}to 1")
		time.Sleep(forwardTimeout)
		c.expectReplies("[pending 1:1:3]")
	})
}
