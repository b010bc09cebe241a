package devcluster

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"

	"example.com/cascade/internal/model/config"
)

// Free ports come from below Linux's ephemeral range, so that no outgoing
// connection takes the port of a process while it is down.
const (
	minFreePort      = 10000
	maxFreePort      = 32767
	portAttemptCount = 100
	portBlockSize    = 32
)

// reservations holds a UDP socket on the first port of each block that this
// process has chosen, until it exits. Other clusters therefore avoid the block's
// other ports even before their processes listen, and while they are down.
var reservations struct {
	sync.Mutex
	sockets []net.PacketConn
}

func formatAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}

// assignPorts gives out consecutive ports, starting with the nodes' client ports.
func assignPorts(cluster *config.Cluster, basePort int) error {
	portCount := 3*len(cluster.Nodes) + 4*len(cluster.Controllers)
	isReserved := basePort == 0
	if isReserved {
		portCount += portCount/(portBlockSize-1) + 1
		var err error
		if basePort, err = findFreePorts(portCount); err != nil {
			return err
		}
	} else if basePort < 1 || basePort > math.MaxUint16-portCount+1 {
		return fmt.Errorf("base_port=%d: expected 1 to %d, as the cluster needs %d ports", basePort, math.MaxUint16-portCount+1, portCount)
	} else if err := checkPortsFree(basePort, portCount); err != nil {
		return fmt.Errorf("base_port=%d: the cluster needs %d consecutive ports: %w", basePort, portCount, err)
	}
	nextPort := basePort
	allocate := func() config.Endpoint {
		if isReserved && (nextPort-basePort)%portBlockSize == 0 {
			nextPort++ // Nodes listen on UDP too.
		}
		nextPort++
		return config.NewEndpoint(formatAddress(nextPort - 1))
	}
	for index := range cluster.Nodes {
		cluster.Nodes[index].Client = allocate()
	}
	for index := range cluster.Controllers {
		controller := &cluster.Controllers[index]
		controller.Admin, controller.StoreClient = allocate(), allocate()
		// The supervisor's store proxy listens on the advertised address.
		controller.StorePeer = config.Endpoint{Address: allocate().Address, Listen: allocate().Listen}
	}
	for index := range cluster.Nodes {
		cluster.Nodes[index].Peer, cluster.Nodes[index].Admin = allocate(), allocate()
	}
	return nil
}

// findFreePorts returns the first of portCount consecutive free ports.
func findFreePorts(portCount int) (basePort int, err error) {
	if portCount > maxFreePort-minFreePort {
		return 0, fmt.Errorf("the cluster needs %d ports, more than the range %d to %d has", portCount, minFreePort, maxFreePort)
	}
	for range portAttemptCount {
		basePort = minFreePort + rand.N(maxFreePort-minFreePort-portCount+1)/portBlockSize*portBlockSize
		if err = reservePorts(basePort, portCount); err == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("find %d consecutive free ports: %w", portCount, err)
}

func reservePorts(basePort, portCount int) (err error) {
	var sockets []net.PacketConn
	for port := basePort; port < basePort+portCount && err == nil; port += portBlockSize {
		var socket net.PacketConn
		if socket, err = net.ListenPacket("udp", formatAddress(port)); err == nil {
			sockets = append(sockets, socket)
		}
	}
	// The check binds each port briefly, so it must not touch another cluster's block.
	if err == nil {
		err = checkPortsFree(basePort, portCount)
	}
	if err != nil {
		for _, socket := range sockets {
			_ = socket.Close()
		}
		return err
	}
	reservations.Lock()
	defer reservations.Unlock()
	reservations.sockets = append(reservations.sockets, sockets...)
	return nil
}

func checkPortsFree(basePort, portCount int) error {
	for port := basePort; port < basePort+portCount; port++ {
		listener, err := net.Listen("tcp", formatAddress(port))
		if err != nil {
			return err
		}
		_ = listener.Close()
	}
	return nil
}
