package client

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cascade/internal/model/resp"
)

// Replies of a fakeHandler that are not sent.
const (
	staySilent      = "stay silent"
	closeConnection = "close connection"
)

// fakeHandler returns the RESP reply of the node at address to a command.
type fakeHandler func(address string, command []string) string

var fakeMembers = []member{
	{"voter1:1", "voter", "home"}, {"voter2:1", "voter", "home"}, {"voter3:1", "voter", "home"},
	{"voter4:1", "voter", "home"}, {"voter5:1", "voter", "home"},
	{"relay1:1", "relay", "east"}, {"reader1:1", "reader", "east"}, {"reader2:1", "reader", "west"},
}

// fakeShard is an in-memory shard for use under testing/synctest. It answers
// the handshake and discovery itself, and passes other commands to a handler.
type fakeShard struct {
	ctx    context.Context
	handle fakeHandler

	mutex     sync.Mutex
	epoch     int64
	primary   string
	published chan struct{}
	paused    map[string]bool
	// dialDelay is the time that connecting takes, and foreignAddress belongs to another cluster.
	dialDelay      time.Duration
	foreignAddress string
}

// connectToFake returns a client of a new shard whose primary is voter1.
func connectToFake(t *testing.T, options Options, handle fakeHandler) (*Client, *fakeShard) {
	t.Helper()
	shard := &fakeShard{ctx: t.Context(), handle: handle, published: make(chan struct{}), paused: map[string]bool{}}
	shard.publish("voter1:1")
	options.Addresses, options.Dial = []string{"voter1:1"}, shard.dial
	client, err := Connect(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		client.Close()
		time.Sleep(time.Minute) // Runs valkey-go's remaining timers on the fake clock.
	})
	return client, shard
}

func (s *fakeShard) publish(primary string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.epoch++
	s.primary = primary
	close(s.published)
	s.published = make(chan struct{})
}

func (s *fakeShard) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

// pause makes nodes keep their connections open and answer nothing.
func (s *fakeShard) pause(addresses ...string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, address := range addresses {
		s.paused[address] = true
	}
}

func (s *fakeShard) dial(_ context.Context, address string) (net.Conn, error) {
	s.mutex.Lock()
	delay := s.dialDelay
	s.mutex.Unlock()
	time.Sleep(delay)
	clientEnd, serverEnd := net.Pipe()
	requests := make(chan []string, 1024) // Stands in for the socket buffer.
	go func() {
		defer close(requests)
		var request resp.Request
		for reader := resp.NewReader(serverEnd); reader.ReadRequest(&request) == nil; {
			var command []string
			for _, argument := range request.Arguments {
				command = append(command, string(argument))
			}
			requests <- command
		}
	}()
	go func() {
		defer serverEnd.Close()
		for command := range requests {
			reply := s.answer(address, command)
			s.mutex.Lock()
			isPaused := s.paused[address]
			s.mutex.Unlock()
			if reply == staySilent || isPaused {
				<-s.ctx.Done()
				return
			}
			if reply == closeConnection {
				return
			}
			_, _ = serverEnd.Write([]byte(reply))
		}
	}()
	return clientEnd, nil
}

func (s *fakeShard) answer(address string, command []string) string {
	s.mutex.Lock()
	epoch, primary, published := s.epoch, s.primary, s.published
	clusterID := "own"
	if address == s.foreignAddress {
		clusterID, epoch, primary = "foreign", 1000, address
	}
	s.mutex.Unlock()
	switch command[0] {
	case "INFO":
		return "+cluster_id:" + clusterID + "\r\n"
	case "HELLO":
		return "%1\r\n+proto\r\n:3\r\n"
	case "PING":
		return "+PONG\r\n"
	case "READONLY":
		return "+OK\r\n"
	case "CASCADE.ROUTE":
		var members strings.Builder
		for _, member := range fakeMembers {
			fmt.Fprintf(&members, "*3\r\n+%s\r\n+%s\r\n+%s\r\n", member.address, member.role, member.region)
		}
		return fmt.Sprintf("*4\r\n:1\r\n:%d\r\n+%s\r\n*%d\r\n%s", epoch, primary, len(fakeMembers), &members)
	case "CASCADE.WAITPRIMARY":
		timeoutMs, _ := strconv.Atoi(command[2])
		if command[1] == strconv.FormatInt(epoch, 10) {
			select {
			case <-published:
				return s.answer(address, command)
			case <-time.After(time.Duration(timeoutMs) * time.Millisecond):
			}
		}
		return fmt.Sprintf("*3\r\n:0\r\n:%d\r\n+%s\r\n", epoch, primary)
	default:
		return s.handle(address, command)
	}
}

// replyInOrder returns a handler that gives replies one by one and then
// repeats the last, and a function that lists the requests received.
func replyInOrder(replies ...string) (fakeHandler, func() []string) {
	var mutex sync.Mutex
	var requests []string
	handle := func(address string, command []string) string {
		mutex.Lock()
		defer mutex.Unlock()
		requests = append(requests, address+" "+strings.Join(command, " "))
		return replies[min(len(requests), len(replies))-1]
	}
	return handle, func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return requests
	}
}
