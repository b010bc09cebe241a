package network

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestCongestionControlFollowsTheRoundTrip(t *testing.T) {
	for _, testCase := range []struct {
		current   string
		roundTrip time.Duration
		expected  string
	}{
		{"bbr", time.Millisecond, "reno"}, {"cubic", time.Millisecond, "cubic"}, {"bbr", 16 * time.Millisecond, "bbr"},
		{"cubic", 16 * time.Millisecond, "cubic"}, {"cubic", 70 * time.Millisecond, "bbr"},
	} {
		if actual := selectCongestionControl(testCase.current, testCase.roundTrip); actual != testCase.expected {
			t.Errorf("case=%+v gives %s", testCase, actual)
		}
	}
}

func TestLoopbackConnectionDoesNotKeepBBR(t *testing.T) {
	near, _ := newSocketPair(t)
	_ = near.raw.Control(func(descriptor uintptr) {
		// A kernel without BBR keeps its default, which must then stay.
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		before, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		ChooseCongestionControl(near.Conn.(*net.TCPConn))
		info, _ := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		actual, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		if expected := selectCongestionControl(before, time.Duration(info.Rtt)*time.Microsecond); err != nil || actual != expected {
			t.Errorf("congestion control=%q, error=%v, expected %q", actual, err, expected)
		}
	})
}
