//go:build faults

package faults

import (
	"context"
	"net"
	"net/netip"
	"os/exec"
	"testing"
	"time"

	"example.com/cascade/internal/base/datagram"
	"example.com/cascade/internal/devtools/emulation/packetlink"
	"example.com/cascade/internal/testing/skiptest"
)

// With asymmetric routes, a reply must leave on another interface than its request arrived on.
func TestDatagramRepliesFollowRoutingTable(t *testing.T) {
	t.Parallel()
	link, err := packetlink.Open(packetlink.Conditions{})
	if err != nil {
		skiptest.SkipUnsupported(t, "this test needs root and the ip command: %v", err)
	}
	defer link.Close()
	var listener *datagram.Listener
	if err := link.Near.Run(func() (err error) {
		listener, err = datagram.Listen(netip.MustParseAddrPort("0.0.0.0:8000"))
		return err
	}); err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	connectWithin := func(timeout time.Duration) error {
		return link.Far.Run(func() error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			socket, err := datagram.DialUDP(ctx, net.JoinHostPort(link.Near.GetAddress(1), "8000"))
			if err != nil {
				return err
			}
			stream, err := datagram.Connect(ctx, socket)
			if err != nil {
				return err
			}
			return stream.Close()
		})
	}

	if err := connectWithin(time.Minute); err != nil {
		t.Fatalf("connect to the host's second address: %v", err)
	}
	if err := link.Near.Run(exec.CommandContext(t.Context(), "ip", "route", "add", link.Far.GetAddress(0), "dev", "lo").Run); err != nil {
		t.Fatal(err)
	}
	if connectWithin(time.Second) == nil {
		t.Error("a reply crossed the link, although its route names another interface")
	}
}
