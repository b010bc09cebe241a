package executor

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestRetryOfNumberedPaymentWaitsForItsCredit(t *testing.T) {
	for _, format := range []string{"%.0[1]sTRANSFER {b}p {b}a {c}a 1", "ATOMIC {b} %s id DO 5 TRANSFER {b}p {b}a {c}a 1"} {
		runWithChannels(t, func(f *channelFixture) {
			request := "CASCADE.NUMBERED " + f.execute("CASCADE.SESSION")[0] + " 1 1 " + fmt.Sprintf(format, fmt.Sprint(time.Now().UnixMilli()))
			f.execute(request)
			retry := f.newClient().submit(request, "GET {b}a")
			f.Commit()
			f.Confirm()
			if replies := retry.getReplies(); len(replies) != 2 || !strings.HasPrefix(replies[0], "[pending") || replies[1] != "99" || len(retry.Tickets) != 1 {
				t.Errorf("request=%q has replies=%q and ticket_count=%d, expected one debit that is pending, and its ticket", request, replies, len(retry.Tickets))
			}
		})
	}
}

func TestRefusalOfNumberedPaymentIsStored(t *testing.T) {
	runWithChannels(t, func(f *channelFixture) {
		request := fmt.Sprintf("CASCADE.NUMBERED %s 1 1 ATOMIC {b} %d id DO 5 TRANSFER {b}open {b}a {c}a 1 DO 5 TRANSFER {b}p {b}a {a}a 1", f.execute("CASCADE.SESSION")[0], time.Now().UnixMilli())
		for _, expected := range []string{"-channel", "-CHANNEL This attempt was not executed"} {
			if replies := f.execute(request, "GET {b}a", "EXISTS {b}open {b}p"); !strings.HasPrefix(replies[0], expected) || replies[1] != "100" || replies[2] != "0" {
				t.Errorf("replies=%q, expected %q and no effect", replies, expected)
			}
		}
	})
}
