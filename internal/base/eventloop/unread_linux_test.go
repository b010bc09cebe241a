package eventloop

import (
	"io"
	"net"
	"testing"
)

func TestUnreadInputOfLocalPeerIsVisible(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	_, _ = server.Write([]byte(":1\r\n:2\r\n")) // A failure fails the reads.
	server.Close()
	for index, expected := range []bool{true, false} {
		if _, err := io.ReadFull(client, make([]byte, 4)); err != nil {
			t.Fatal(err)
		}
		if actual := hasUnreadInput(client.LocalAddr(), client.RemoteAddr()); actual != expected {
			t.Errorf("has_unread_input=%v after reply_index=%d, expected %v", actual, index, expected)
		}
	}
}
