//go:build faults

package clients

import (
	"context"
	"net"
	"syscall"
	"testing"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/test/faulttest"
)

func TestClientWritesWhileOnlyOthersReachPrimary(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{Cluster: devcluster.Options{Role: config.RoleReadWrite}})
	// A second round shows that the successor hands over too, and that no needless failover has served the client.
	for range 2 {
		blockedAddress := r.GetNode(r.WaitForPrimary().ID).Client.Address
		ctx := r.NewContext(faulttest.RecoveryTimeout)
		cutOff, err := client.Connect(ctx, client.Options{
			Addresses: r.ListClientAddresses(), RetryTimeout: faulttest.RecoveryTimeout,
			Dial: func(ctx context.Context, address string) (net.Conn, error) {
				if address == blockedAddress {
					return nil, syscall.EHOSTUNREACH
				}
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			},
		})
		r.Require(err)
		reply, _ := cutOff.Write(ctx, "SET", "key", "1")
		cutOff.Close()
		r.Require(reply.Error())
	}
	r.Finish()
}
