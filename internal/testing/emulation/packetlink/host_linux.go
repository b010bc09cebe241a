package packetlink

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// Host is a network namespace at one end of a Link. Its TCP behaves as for an
// unprivileged process on stock Linux: it uses CUBIC, and may not select BBR.
type Host struct {
	// Address is the host's IP address.
	Address     string
	peerAddress string
	device      *os.File
	tasks       chan func()
}

const deviceName = "long0"

func openHost(address, peerAddress string) (*Host, error) {
	h := &Host{Address: address, peerAddress: peerAddress, tasks: make(chan func())}
	go func() {
		runtime.LockOSThread() // Never unlocked, so the thread ends with the goroutine.
		for task := range h.tasks {
			task()
		}
	}()
	err := h.Run(h.createDevice)
	if err == nil {
		err = h.configure("link set lo up", "address add "+address+" dev "+deviceName,
			"link set "+deviceName+" mtu 1500 txqueuelen 10000 up", "route add "+peerAddress+" dev "+deviceName+" congctl lock cubic")
	}
	if err != nil {
		h.close()
		return nil, fmt.Errorf("create a network namespace with a TUN device: %w", err)
	}
	return h, nil
}

func (h *Host) createDevice() error {
	request, err := unix.NewIfreq(deviceName)
	if err := errors.Join(err, unix.Unshare(unix.CLONE_NEWNET)); err != nil {
		return err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
	h.device = os.NewFile(uintptr(descriptor), deviceName)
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
	return h.configure("route replace " + h.peerAddress + " dev " + deviceName + " congctl cubic")
}

func (h *Host) configure(ipCommands ...string) error {
	return h.Run(func() error {
		command := exec.Command("ip", "-batch", "-")
		command.Stdin = strings.NewReader(strings.Join(ipCommands, "\n") + "\n")
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("ip %q: %w: %s", ipCommands, err, output)
		}
		return nil
	})
}

func (h *Host) close() {
	_ = h.device.Close() // It may be nil.
	close(h.tasks)
}
