//go:build !linux

package eventloop

import "net"

func hasUnreadInput(_, _ net.Addr) bool { return false }
