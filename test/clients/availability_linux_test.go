//go:build faults

package clients

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/testing/skiptest"
	"example.com/cascade/test/faulttest"
)

// wrapVoters starts each voter with script, which must end by running "$@".
func wrapVoters(script string) faulttest.Options {
	return faulttest.Options{Cluster: devcluster.Options{CommandPrefix: func(process config.Process) []string {
		if !strings.Contains(process.ID, "voter") {
			return nil
		}
		return []string{"sh", "-c", script, "sh"}
	}}}
}

func waitForWarning(r *faulttest.Run, text string) {
	_, err := r.WaitForShard(r.NewContext(faulttest.RecoveryTimeout), 0, func(status adminapi.ShardStatus) bool {
		return slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, text) })
	})
	r.Require(err)
}

func TestFailoverWithBlockedLog(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	if err := unix.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	pipe, err := unix.Open(path, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { unix.Close(pipe) })
	r := faulttest.Start(t, wrapVoters(fmt.Sprintf(`exec "$@" 2>'%s'`, path)))
	for err == nil {
		_, err = unix.Write(pipe, []byte{'\n'})
	}
	primary := r.WaitForPrimary()
	r.Require(r.Kill(primary.ID))
	r.WaitForSuccessor(primary)
	r.Finish()
}

// closeClientPort makes a node's client port refuse connections, as a firewall would.
func closeClientPort(t *testing.T, r *faulttest.Run, id string) {
	process, err := r.GetProcess(id)
	r.Require(err)
	handle, err := unix.PidfdOpen(process.PID, 0)
	r.Require(err)
	defer unix.Close(handle)
	description, err := procfs.NewProc(process.PID)
	r.Require(err)
	descriptors, err := description.FileDescriptors()
	r.Require(err)
	for _, descriptor := range descriptors {
		socket, err := unix.PidfdGetfd(handle, int(descriptor), 0)
		if errors.Is(err, unix.EPERM) {
			skiptest.SkipUnsupported(t, "pidfd_getfd is not permitted: %v", err)
		}
		address, _ := unix.Getsockname(socket)
		if local, ok := address.(*unix.SockaddrInet4); ok && strings.HasSuffix(r.GetNode(id).Client.Address, fmt.Sprint(":", local.Port)) {
			_ = unix.Shutdown(socket, unix.SHUT_RDWR) // A client may have left meanwhile.
		}
		unix.Close(socket)
	}
}

func TestPrimaryWithClosedClientPortTransfersLeadership(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	primary := r.WaitForPrimary()
	usable, unusable := primary.Followers[0], primary.Followers[1:]
	for _, id := range unusable {
		closeClientPort(t, r, id)
	}
	for _, id := range unusable {
		waitForWarning(r, "clients cannot connect to "+id)
	}
	closeClientPort(t, r, primary.ID)
	start := time.Now()
	if successor := r.WaitForSuccessor(primary); successor.ID != usable {
		t.Errorf("successor=%s, expected the only usable voter=%s", successor.ID, usable)
	}
	t.Logf("payments resumed after %v", time.Since(start))
	for _, id := range append(unusable, primary.ID) {
		r.Require(r.Stop(id))
		r.Require(r.StartProcesses(id))
	}
	r.Finish()
}

func TestIdleConnectionsLeaveFileDescriptorsForStorage(t *testing.T) {
	const fileLimit = 512
	r := faulttest.Start(t, wrapVoters(fmt.Sprintf(`ulimit -n %d && exec "$@"`, fileLimit)))
	var idle []net.Conn
	primary := r.WaitForPrimary()
	for range fileLimit + 100 {
		socket, err := net.Dial("tcp", r.GetNode(primary.Followers[0]).Client.Address)
		r.Require(err)
		idle = append(idle, socket)
	}
	// These fill a log segment and a memtable, so every node has to open files.
	for index := range 80 {
		r.SendToPrimary("SET", fmt.Sprint("{large}", index), strings.Repeat("v", 1<<20))
	}
	if process, _ := r.GetProcess(primary.Followers[0]); process.State != devcluster.StateRunning {
		t.Fatalf("node=%s has state=%s", process.ID, process.State)
	}
	waitForWarning(r, fmt.Sprint("open_file_limit=", fileLimit))
	for _, socket := range idle {
		socket.Close()
	}
	r.Finish()
}

func TestPrimaryThatOnlyClientsCannotReachTransfersLeadership(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	blockedAddress := r.GetNode(r.WaitForPrimary().ID).Client.Address
	r.StopLoad()
	writer, err := client.Connect(t.Context(), client.Options{
		Addresses: r.ListClientAddresses(),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if address == blockedAddress {
				return nil, syscall.EHOSTUNREACH
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	})
	r.Require(err)
	defer writer.Close()
	start := time.Now()
	reply, _ := writer.Write(r.NewContext(faulttest.RecoveryTimeout), "SET", "key", "value")
	r.Require(reply.Error())
	t.Logf("the write succeeded after %v", time.Since(start))
}
