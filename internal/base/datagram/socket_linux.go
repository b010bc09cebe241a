package datagram

import (
	"encoding/binary"
	"net"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"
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

// clearInterfaceIndex edits that control message, so that the routing table chooses the reply's interface.
func clearInterfaceIndex(control []byte) {
	const indexSize = 4
	switch len(control) {
	case unix.CmsgSpace(unix.SizeofInet4Pktinfo):
		clear(control[unix.CmsgLen(0):][:indexSize])
	case unix.CmsgSpace(unix.SizeofInet6Pktinfo):
		clear(control[unix.CmsgLen(net.IPv6len):][:indexSize])
	}
}

// sendSegmented leaves it to the kernel or the device to split b into packets. Not every device allows that.
func sendSegmented(socket *net.UDPConn, b batch, destination path) error {
	const dataSize = 2
	header := unix.Cmsghdr{Level: unix.IPPROTO_UDP, Type: unix.UDP_SEGMENT}
	header.SetLen(unix.CmsgLen(dataSize))
	control := make([]byte, unix.CmsgSpace(dataSize), maxControlSize)
	if _, err := binary.Encode(control, binary.NativeEndian, header); err != nil {
		return err
	}
	binary.NativeEndian.PutUint16(control[unix.CmsgLen(0):], uint16(b.packetSize))
	_, _, err := socket.WriteMsgUDPAddrPort(b.contents, append(control, destination.control...), destination.remote)
	return err
}
