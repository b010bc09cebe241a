//go:build !linux

package datagram

import (
	"errors"
	"net"
)

func requestLocalAddresses(*net.UDPConn) {}

func clearInterfaceIndex([]byte) {}

func sendSegmented(*net.UDPConn, batch, path) error { return errors.ErrUnsupported }

func addReceiveBuffers(socket *net.UDPConn) (net.Conn, error) {
	enlargeBuffers(socket)
	return socket, nil
}
