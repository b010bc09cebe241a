//go:build !linux

package network

import "net"

// ChooseCongestionControl does nothing on this system.
func ChooseCongestionControl(net.Conn) {}
