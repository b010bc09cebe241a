package datagram

import (
	"net"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// requestLocalAddresses adds a control message to each packet, which Linux also accepts for the reply.
func requestLocalAddresses(socket *net.UDPConn) {
	switch address := socket.LocalAddr().(*net.UDPAddr).IP; {
	case !address.IsUnspecified():
	case address.To4() != nil:
		_ = ipv4.NewPacketConn(socket).SetControlMessage(ipv4.FlagDst, true)
	default:
		_ = ipv6.NewPacketConn(socket).SetControlMessage(ipv6.FlagDst, true)
	}
}
