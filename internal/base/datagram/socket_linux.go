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

// coalescingSocket returns one at a time the packets that the kernel delivers in a batch.
type coalescingSocket struct {
	*net.UDPConn
	buffer  [1 << 16]byte
	control [maxControlSize]byte
	unread  batch
}

func coalesceReads(socket *net.UDPConn) net.Conn {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_GRO, 1) })
	}
	return &coalescingSocket{UDPConn: socket}
}

func (s *coalescingSocket) Read(buffer []byte) (int, error) {
	if len(s.unread.contents) == 0 {
		size, controlSize, _, _, err := s.ReadMsgUDPAddrPort(s.buffer[:], s.control[:])
		if err != nil {
			return 0, err
		}
		// The size of the packets is the only control message requested.
		if s.unread = (batch{s.buffer[:size], size}); controlSize > 0 {
			s.unread.packetSize = int(binary.NativeEndian.Uint32(s.control[unix.CmsgLen(0):]))
		}
	}
	packet := s.unread.contents[:min(s.unread.packetSize, len(s.unread.contents))]
	s.unread.contents = s.unread.contents[len(packet):]
	return copy(buffer, packet), nil
}
