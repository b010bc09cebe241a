package packetlink

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Host is a network namespace at one end of a Link. Its TCP behaves as for an
// unprivileged process on stock Linux: it uses CUBIC, and may not select BBR.
type Host struct {
	// network and peerNetwork are the first three numbers of each end's IP addresses.
	network, peerNetwork string
	device               *os.File
	tasks                chan func()
}

const (
	deviceName   = "long0"
	addressCount = 5
)

// GetAddress returns one of the host's five IP addresses, so that it can stand for several machines.
func (h *Host) GetAddress(index int) string { return fmt.Sprintf("%s.%d", h.network, index+1) }

func openHost(network, peerNetwork string) (*Host, error) {
	h := &Host{network: network, peerNetwork: peerNetwork, tasks: make(chan func())}
	go func() {
		runtime.LockOSThread() // Never unlocked, so the thread ends with the goroutine.
		for task := range h.tasks {
			task()
		}
	}()
	err := h.Run(h.createDevice)
	if err == nil {
		commands := []string{"link set lo up", "link set " + deviceName + " mtu 1500 txqueuelen 10000 up"}
		for index := range addressCount {
			commands = append(commands, "address add "+h.GetAddress(index)+" dev "+deviceName)
		}
		err = h.configure(append(commands, "route add "+peerNetwork+".0/24 dev "+deviceName+" congctl lock cubic")...)
	}
	if err != nil {
		h.close()
		return nil, fmt.Errorf("create a network namespace with a TUN device: %w", err)
	}
	return h, nil
}

func (h *Host) createDevice() (err error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	h.device, err = openDevice(deviceName)
	return err
}

// Run calls task in the namespace. The sockets and processes that task itself
// creates stay there. Those of goroutines that it starts do not.
func (h *Host) Run(task func() error) error {
	result := make(chan error)
	h.tasks <- func() { result <- task() }
	return <-result
}

// AllowBBR lets new sockets select their congestion control. The default stays CUBIC.
func (h *Host) AllowBBR() error {
	return h.configure("route replace " + h.peerNetwork + ".0/24 dev " + deviceName + " congctl cubic")
}

func (h *Host) configure(ipCommands ...string) error {
	return h.Run(func() error { return runBatch("ip", ipCommands...) })
}

func (h *Host) close() {
	_ = h.device.Close() // It may be nil.
	close(h.tasks)
}
