package eventloop

import (
	"encoding/binary"
	"math"
	"net"

	"golang.org/x/sys/unix"
)

// These three are the structures of sock_diag(7).
type (
	diagnosticSocketID struct {
		LocalPort, RemotePort       [2]byte
		LocalAddress, RemoteAddress [16]byte
		InterfaceIndex              uint32
		Cookie                      uint64
	}
	diagnosticRequest struct {
		Header                          unix.NlMsghdr
		Family, Protocol, Extensions, _ uint8
		States                          uint32
		ID                              diagnosticSocketID
	}
	diagnosticReply struct {
		Header                            unix.NlMsghdr
		Family, State, Timer, Retransmits uint8
		ID                                diagnosticSocketID
		ExpiresMs, ReceiveQueueSize       uint32
	}
)

// hasUnreadInput reports whether this network namespace has a TCP socket with these addresses, whose receive queue holds data.
func hasUnreadInput(localAddress, remoteAddress net.Addr) bool {
	return getUnreadSize(localAddress, remoteAddress) > 0
}

// getUnreadSize returns the size of that data, or 0.
func getUnreadSize(localAddress, remoteAddress net.Addr) int64 {
	local, isLocalTCP := localAddress.(*net.TCPAddr)
	remote, isRemoteTCP := remoteAddress.(*net.TCPAddr)
	if !isLocalTCP || !isRemoteTCP {
		return 0
	}
	request := diagnosticRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: math.MaxUint32, ID: diagnosticSocketID{Cookie: math.MaxUint64}}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if local.IP.To4() != nil {
		request.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(request.ID.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(request.ID.RemotePort[:], uint16(remote.Port))
	copy(request.ID.LocalAddress[:], local.AddrPort().Addr().Unmap().AsSlice())
	copy(request.ID.RemoteAddress[:], remote.AddrPort().Addr().Unmap().AsSlice())
	reply, err := querySocket(request)
	const finSize = 1 // A received FIN counts as one byte.
	if err != nil || reply.Header.Type != unix.SOCK_DIAG_BY_FAMILY || reply.State == unix.BPF_TCP_LISTEN || reply.ReceiveQueueSize <= finSize {
		return 0
	}
	return int64(reply.ReceiveQueueSize)
}

// querySocket never blocks: the kernel replies before the request's system call returns.
func querySocket(request diagnosticRequest) (reply diagnosticReply, err error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return reply, err
	}
	defer func() { _ = unix.Close(descriptor) }()
	var buffer [256]byte
	size, _ := binary.Encode(buffer[:], binary.NativeEndian, request) // The request fits.
	if _, err := unix.Write(descriptor, buffer[:size]); err != nil {
		return reply, err
	}
	if size, err = unix.Read(descriptor, buffer[:]); err == nil {
		_, err = binary.Decode(buffer[:size], binary.NativeEndian, &reply)
	}
	return reply, err
}
