//go:build !linux

package network

import "net"

func preferBBR(*net.TCPConn) {}
