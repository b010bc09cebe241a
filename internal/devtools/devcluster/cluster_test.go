package devcluster_test

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

// silenceDuration is how long a connection must show nothing to count as silent.
const silenceDuration = 100 * time.Millisecond

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sendPing returns the error of reading the reply within timeout.
func sendPing(connection net.Conn, timeout time.Duration) error {
	_ = connection.SetDeadline(time.Now().Add(timeout))
	_, _ = connection.Write([]byte("*1\r\n$4\r\nPING\r\n"))
	_, err := connection.Read(make([]byte, 64))
	return err
}

func TestFaults(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	reader, err := cluster.Config.FindNode("s0-reader1")
	requireNoError(t, err)
	connect := func(t *testing.T) net.Conn {
		requireNoError(t, cluster.WaitUntilHealthy(ctx))
		connection, err := net.Dial("tcp", reader.Client.Address)
		requireNoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		requireNoError(t, sendPing(connection, time.Minute))
		return connection
	}
	expectState := func(t *testing.T, expected devcluster.State) {
		t.Helper()
		if process, err := cluster.GetProcess(reader.ID); err != nil || process.State != expected {
			t.Fatalf("process is %+v with error %v; expected state=%s", process, err, expected)
		}
	}

	t.Run("power loss is silent until the start", func(t *testing.T) {
		connection := connect(t)
		requireNoError(t, errors.Join(cluster.Pause(reader.ID), cluster.PowerLoss(reader.Host), cluster.Resume(reader.ID)))
		expectState(t, devcluster.StatePowerLost)
		if err := sendPing(connection, silenceDuration); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("PING after the power loss returned %v; expected a timeout", err)
		}
		requireNoError(t, cluster.StartProcesses(reader.ID))
		expectState(t, devcluster.StateRunning)
		if err := sendPing(connection, time.Minute); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("PING on the old connection returned %v; expected a reset", err)
		}
	})

	t.Run("a client in a zone shares its links", func(t *testing.T) {
		direct := connect(t)
		dial, err := cluster.NewZoneDialer("home-c")
		requireNoError(t, err)
		shaped, err := dial(ctx, reader.Client.Address)
		requireNoError(t, err)
		defer shaped.Close()
		startTime := time.Now()
		requireNoError(t, sendPing(shaped, time.Minute))
		if elapsed := time.Since(startTime); elapsed < 70*time.Millisecond {
			t.Errorf("round trip to region east took %s; expected at least 70ms", elapsed)
		}
		requireNoError(t, cluster.Partition([]string{"home-c"}, []string{"east"}))
		if err := sendPing(shaped, 2*silenceDuration); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("PING across the partition returned %v; expected a timeout", err)
		}
		requireNoError(t, errors.Join(sendPing(direct, time.Minute), cluster.Heal(), sendPing(shaped, time.Minute)))
	})

	t.Run("a partition cuts the links between store members", func(t *testing.T) {
		requireNoError(t, errors.Join(cluster.Partition([]string{"c1"}, []string{"c2", "c3"}), cluster.Partition([]string{"c2"}, []string{"c3"})))
		request := adminapi.Request{Kind: adminapi.KindDrain, Target: reader.ID}
		shortContext, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if _, err := cluster.Admin.Submit(shortContext, request); err == nil {
			t.Error("the store accepted an operation while no two members were connected")
		}
		requireNoError(t, cluster.Heal("c1", "c2"))
		requireNoError(t, cluster.Bootstrap(ctx))
	})

	t.Run("a frozen disk deposes the primary", func(t *testing.T) {
		primary, err := cluster.WaitForPrimary(ctx, 0)
		requireNoError(t, err)
		requireNoError(t, cluster.SetDisk(primary.ID, devcluster.Disk{IsFrozen: true}))
		connection, err := net.Dial("tcp", primary.Client.Address)
		requireNoError(t, err)
		defer connection.Close()
		_, err = connection.Write([]byte("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1\r\nv\r\n"))
		requireNoError(t, err)
		_, err = cluster.WaitForShard(ctx, 0, func(status adminapi.ShardStatus) bool { return status.Primary != primary.ID })
		requireNoError(t, errors.Join(err, cluster.SetDisk(primary.ID, devcluster.Disk{})))
	})

	t.Run("invalid faults are refused", func(t *testing.T) {
		for expected, err := range map[string]error{
			`unknown target="s9-voter1"`: cluster.Kill(reader.ID, "s9-voter1"),
			"needs a target":             cluster.Pause(),
			"loss_percent=101":           cluster.SetLink([]string{"east"}, nil, devcluster.Link{LossPercent: 101}),
			"only the disks of nodes":    cluster.SetDisk("c1", devcluster.Disk{IsFrozen: true}),
		} {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("error is %v; expected %s", err, expected)
			}
		}
		expectState(t, devcluster.StateRunning)
		if _, err := devcluster.Start(ctx, devcluster.Options{Directory: cluster.Directory}); err == nil || !strings.Contains(err.Error(), "already running") {
			t.Errorf("second start returned %v; expected a refusal", err)
		}
	})

	processes, err := cluster.ListProcesses()
	requireNoError(t, errors.Join(err, cluster.Pause("east")))
	cluster.Close()
	if index := slices.IndexFunc(processes, func(process devcluster.Process) bool { return syscall.Kill(process.PID, 0) == nil }); index >= 0 {
		t.Errorf("process %+v outlived Close", processes[index])
	}
	if _, err := devcluster.Attach(cluster.Directory); !errors.Is(err, devcluster.ErrNotRunning) {
		t.Errorf("Attach after Close returned %v; expected ErrNotRunning", err)
	}
}
