package datagram

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// socketCount stock receive buffers hold 3,000 packets, or 400 ms at 10 MB/s.
	socketCount = 16
	// maxDatagramSize fits the packets that the kernel coalesces into one datagram.
	maxDatagramSize = 1 << 16
	// A drain ends at either limit, even if packets keep arriving.
	maxDrainSize, maxDrainLength = socketBufferSize, 4096
)

// selectSocket is the classic BPF program that assigns a packet to a socket of the
// group, by the low byte of its number. Consecutive packets mostly share a socket.
var selectSocket = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: uint32(headerSize)},
	{Code: unix.BPF_ALU | unix.BPF_DIV | unix.BPF_K, K: 256 / socketCount},
	{Code: unix.BPF_RET | unix.BPF_A},
}

// socketGroup acts as one UDP socket with socketCount receive buffers, which share a port.
//
// The default net.core.rmem_max limits a socket to 185 packets. A busy machine
// deschedules the reader for longer than those last, and the sender would take
// the overflow for congestion. Read must not be called concurrently.
type socketGroup struct {
	// UDPConn is the first socket, which also sends. None is connected, since the
	// kernel would deliver every packet to that one.
	*net.UDPConn
	remoteAddress *net.UDPAddr
	// poller is an epoll instance of all sockets. They are open for as long as it is.
	poller  *os.File
	sockets []*net.UDPConn

	// packets holds the result of the last drain, as parts of buffer. Those from readIndex on are unread.
	packets   []numberedDatagram
	readIndex int
	buffer    []byte
	control   [maxControlSize]byte
}

type numberedDatagram struct {
	number   uint64
	contents []byte
}

// addReceiveBuffers replaces a connected socket with a socketGroup between the same hosts.
func addReceiveBuffers(socket *net.UDPConn) (net.Conn, error) {
	defer socket.Close()
	g := &socketGroup{remoteAddress: socket.RemoteAddr().(*net.UDPAddr)}
	localAddress := socket.LocalAddr().(*net.UDPAddr)
	if err := g.openSockets(&net.UDPAddr{IP: localAddress.IP, Zone: localAddress.Zone}); err != nil {
		_ = g.Close()
		return nil, fmt.Errorf("open socket_count=%d UDP sockets for address=%s: %w", socketCount, g.remoteAddress, err)
	}
	return g, nil
}

func (g *socketGroup) openSockets(localAddress *net.UDPAddr) error {
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	_ = unix.SetNonblock(poller, true) // It cannot fail, and makes the runtime poll the file.
	g.poller = os.NewFile(uintptr(poller), "epoll")
	join := func(_, _ string, socket syscall.RawConn) (err error) {
		controlErr := socket.Control(func(descriptor uintptr) { err = joinGroup(poller, int(descriptor), localAddress.IP) })
		return cmp.Or(controlErr, err)
	}
	// The first socket joins after it is bound, or the kernel could give it the port of another group.
	if g.UDPConn, err = net.ListenUDP("udp", localAddress); err != nil {
		return err
	}
	g.sockets = append(g.sockets, g.UDPConn)
	first, _ := g.SyscallConn() // It fails only for a nil socket.
	if err := join("", "", first); err != nil {
		return err
	}
	for configuration := (net.ListenConfig{Control: join}); len(g.sockets) < socketCount; {
		socket, err := configuration.ListenPacket(context.Background(), "udp", g.LocalAddr().String())
		if err != nil {
			return err
		}
		g.sockets = append(g.sockets, socket.(*net.UDPConn))
	}
	for _, socket := range g.sockets {
		enlargeBuffers(socket)
	}
	return first.Control(func(descriptor uintptr) {
		// If a sandbox refuses the program, one of the sockets gets all packets.
		program := unix.SockFprog{Len: uint16(len(selectSocket)), Filter: &selectSocket[0]}
		_ = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &program)
	})
}

func joinGroup(poller, descriptor int, localAddress net.IP) error {
	// Without these options a socket that is not connected never learns of an unreachable port.
	level, errorOption := unix.IPPROTO_IPV6, unix.IPV6_RECVERR
	if localAddress.To4() != nil {
		level, errorOption = unix.IPPROTO_IP, unix.IP_RECVERR
	}
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_UDP, unix.UDP_GRO, 1) // It only saves system calls.
	return errors.Join(
		unix.SetsockoptInt(descriptor, level, errorOption, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}),
	)
}

// Read returns one packet, from any source. It has no deadline.
func (g *socketGroup) Read(buffer []byte) (int, error) {
	if g.readIndex == len(g.packets) {
		g.packets, g.readIndex, g.buffer = g.packets[:0], 0, g.buffer[:0]
		poller, err := g.poller.SyscallConn()
		if err != nil || poller.Read(func(descriptor uintptr) bool {
			err = g.drainSockets(int(descriptor))
			return err != nil || len(g.packets) > 0
		}) != nil {
			return 0, net.ErrClosed
		}
		// Out of order, packets in the later sockets would be reported as lost.
		slices.SortStableFunc(g.packets, func(a, b numberedDatagram) int { return cmp.Compare(a.number, b.number) })
		if err != nil {
			return 0, &net.OpError{Op: "read", Net: "udp", Source: g.LocalAddr(), Addr: g.remoteAddress, Err: err}
		}
	}
	g.readIndex++
	return copy(buffer, g.packets[g.readIndex-1].contents), nil
}

// drainSockets receives until all sockets are empty at once.
func (g *socketGroup) drainSockets(poller int) error {
	var events [socketCount]unix.EpollEvent
	for len(g.buffer) < maxDrainSize && len(g.packets) < maxDrainLength {
		count, err := unix.EpollWait(poller, events[:], 0)
		if count <= 0 {
			return err
		}
		for _, event := range events[:count] {
			if err := g.receiveDatagram(event); err != nil && !errors.Is(err, unix.EAGAIN) {
				return err
			}
		}
	}
	return nil
}

func (g *socketGroup) receiveDatagram(event unix.EpollEvent) error {
	g.buffer = slices.Grow(g.buffer, maxDatagramSize)
	contents := g.buffer[len(g.buffer):cap(g.buffer)]
	size, controlSize, _, _, err := unix.Recvmsg(int(event.Fd), contents, g.control[:], 0)
	if event.Events&unix.EPOLLERR != 0 {
		// The error has been returned above or by Write. Its copy in the queue would keep the socket ready.
		_, _, _, _, _ = unix.Recvmsg(int(event.Fd), nil, nil, unix.MSG_ERRQUEUE)
	}
	if err != nil {
		return err
	}
	g.buffer = g.buffer[:len(g.buffer)+size]
	// The size of coalesced packets is the only control message requested.
	packetSize := maxDatagramSize
	if controlSize > 0 {
		packetSize = int(binary.NativeEndian.Uint32(g.control[unix.CmsgLen(0):]))
	}
	for data := range slices.Chunk(contents[:size], packetSize) {
		p, _ := decodePacket(data)
		g.packets = append(g.packets, numberedDatagram{p.number, data})
	}
	return nil
}

// Write treats a full device queue as the loss of the packet, as a connected socket does.
func (g *socketGroup) Write(data []byte) (int, error) {
	if _, err := g.WriteToUDP(data, g.remoteAddress); err != nil && !errors.Is(err, unix.ENOBUFS) {
		return 0, err
	}
	return len(data), nil
}

func (g *socketGroup) RemoteAddr() net.Addr { return g.remoteAddress }

func (g *socketGroup) Close() error {
	err := g.poller.Close() // It waits for a drain to end.
	for _, socket := range g.sockets {
		err = cmp.Or(err, socket.Close())
	}
	return err
}
