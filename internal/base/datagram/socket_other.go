//go:build !linux

package datagram

import "net"

func requestLocalAddresses(*net.UDPConn) {}
