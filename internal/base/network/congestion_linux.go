package network

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// longRoundTrip separates links between regions from those that commits wait for.
	longRoundTrip = 25 * time.Millisecond
	// Below shortRoundTrip a lost packet costs a window-based congestion control little.
	shortRoundTrip = 10 * time.Millisecond
)

// ChooseCongestionControl fits that of a new TCP connection to the round trip of its handshake, and ignores other connections.
//
// A long link gets BBR, which tolerates random loss. Linux refuses unless net.ipv4.tcp_allowed_congestion_control lists it.
// On a short link BBR holds a stream near its usual rate, so a backlog drains slowly (journal/congestion-control.md).
// If BBR is the default, such a link gets Reno, which every process may select.
func ChooseCongestionControl(connection net.Conn) {
	socket, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(descriptor uintptr) { // Any failure leaves the default.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		current, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		if name := selectCongestionControl(current, time.Duration(info.Rtt)*time.Microsecond); name != current {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
		}
	})
}

func selectCongestionControl(current string, roundTrip time.Duration) string {
	switch {
	case roundTrip >= longRoundTrip:
		return "bbr"
	case roundTrip < shortRoundTrip && current == "bbr":
		return "reno"
	}
	return current
}
