package network

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// longRoundTrip separates links between regions from those that commits wait for.
const longRoundTrip = 25 * time.Millisecond

// preferBBR selects a congestion control that tolerates random loss, if the handshake
// shows a long link. Linux refuses unless net.ipv4.tcp_allowed_congestion_control lists it.
func preferBBR(socket *net.TCPConn) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && time.Duration(info.Rtt)*time.Microsecond >= longRoundTrip {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		}
	})
}
