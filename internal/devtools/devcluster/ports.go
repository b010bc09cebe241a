package devcluster

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"example.com/cascade/internal/model/config"
)

// Free ports come from below Linux's ephemeral range, so that no outgoing
// connection takes the port of a process while it is down.
const (
	minFreePort      = 10000
	maxFreePort      = 32767
	portAttemptCount = 100
)

var errPortsReserved = errors.New("another dev cluster has reserved some of them")

// openReservationFile returns the file in which a process locks one byte for each of its clusters' ports,
// until it exits. That keeps other dev clusters off them before a node listens, and while it is down.
var openReservationFile = sync.OnceValues(func() (*os.File, error) {
	return os.OpenFile(fmt.Sprintf("/tmp/cascade-dev-ports-%d.lock", os.Getuid()), os.O_WRONLY|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
})

type portRange struct{ first, end int }

// reservations lists the ranges that this process chose, which its own locks do not exclude.
var reservations struct {
	sync.Mutex
	chosen []portRange
}

func formatAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}

func countPorts(cluster *config.Cluster) int {
	return 3*(len(cluster.Nodes)+len(cluster.SpareNodes)) + 4*len(cluster.ListAllControllers())
}

// assignPorts gives out consecutive ports, starting with the nodes' client ports.
func assignPorts(cluster *config.Cluster, basePort int) error {
	portCount := countPorts(cluster)
	if basePort == 0 {
		var err error
		if basePort, err = reserveFreePorts(portCount); err != nil {
			return err
		}
	} else if basePort < 1 || basePort > math.MaxUint16-portCount+1 {
		return fmt.Errorf("base_port=%d: expected 1 to %d, as the cluster needs %d ports", basePort, math.MaxUint16-portCount+1, portCount)
	} else if err := lockFreePorts(basePort, portCount); err != nil {
		return fmt.Errorf("base_port=%d: the cluster needs %d consecutive ports: %w", basePort, portCount, err)
	}
	nextPort := basePort
	allocate := func() config.Endpoint {
		nextPort++
		return config.NewEndpoint(formatAddress(nextPort - 1))
	}
	for index := range cluster.Nodes {
		cluster.Nodes[index].Client = allocate()
	}
	assignControllerPorts := func(controller *config.Controller) {
		controller.Admin, controller.StoreClient = allocate(), allocate()
		// The supervisor's store proxy listens on the advertised address.
		controller.StorePeer = config.Endpoint{Address: allocate().Address, Listen: allocate().Listen}
	}
	for index := range cluster.Controllers {
		assignControllerPorts(&cluster.Controllers[index])
	}
	for index := range cluster.Nodes {
		cluster.Nodes[index].Peer, cluster.Nodes[index].Admin = allocate(), allocate()
	}
	for index := range cluster.SpareNodes {
		spare := &cluster.SpareNodes[index]
		spare.Client, spare.Peer, spare.Admin = allocate(), allocate(), allocate()
	}
	for index := range cluster.StandbyControllers {
		assignControllerPorts(&cluster.StandbyControllers[index])
	}
	return nil
}

// reserveFreePorts returns the first of portCount consecutive ports.
func reserveFreePorts(portCount int) (basePort int, err error) {
	if portCount > maxFreePort-minFreePort {
		return 0, fmt.Errorf("the cluster needs %d ports, more than the range %d to %d has", portCount, minFreePort, maxFreePort)
	}
	reservations.Lock()
	defer reservations.Unlock()
	for range portAttemptCount {
		basePort = minFreePort + rand.N(maxFreePort-minFreePort-portCount+1)
		if slices.ContainsFunc(reservations.chosen, func(ports portRange) bool { return ports.first < basePort+portCount && basePort < ports.end }) {
			err = errPortsReserved
		} else if err = lockFreePorts(basePort, portCount); err == nil {
			reservations.chosen = append(reservations.chosen, portRange{basePort, basePort + portCount})
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("find %d consecutive free ports: %w", portCount, err)
}

// lockAssignedPorts reserves the ports that assignPorts gave to cluster in an earlier process.
func lockAssignedPorts(cluster *config.Cluster) error {
	first, err := netip.ParseAddrPort(cluster.Nodes[0].Client.Address)
	if err != nil {
		return err
	}
	return lockPorts(int(first.Port()), countPorts(cluster))
}

func lockPorts(basePort, portCount int) error {
	file, err := openReservationFile()
	if err != nil {
		return err
	}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK, Start: int64(basePort), Len: int64(portCount)}); err != nil {
		return fmt.Errorf("lock ports %d to %d: %w: %w", basePort, basePort+portCount-1, errPortsReserved, err)
	}
	return nil
}

// lockFreePorts locks first, because its check binds each port briefly.
func lockFreePorts(basePort, portCount int) error {
	if err := lockPorts(basePort, portCount); err != nil {
		return err
	}
	for port := basePort; port < basePort+portCount; port++ {
		listener, err := net.Listen("tcp", formatAddress(port))
		if err != nil {
			return err
		}
		_ = listener.Close()
	}
	return nil
}
