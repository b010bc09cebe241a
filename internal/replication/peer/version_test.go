package peer

import (
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
	"example.com/cascade/internal/replication/tree"
)

// memoryFormat is a Format whose disk fails with err, unless that is nil.
type memoryFormat struct {
	version shard.FormatVersion
	err     error
}

func (f *memoryFormat) FormatVersion() shard.FormatVersion { return f.version }

func (f *memoryFormat) RaiseFormatVersion(version shard.FormatVersion) error {
	if f.err == nil && version > f.version {
		f.version = version
	}
	return f.err
}

func newConnectionPair(t *testing.T) (sender, receiver *connection) {
	near, far := net.Pipe()
	return newConnection(t.Context(), network.NewSocket(near), new(atomic.Uint64)), newConnection(t.Context(), network.NewSocket(far), new(atomic.Uint64))
}

func TestPacketIsReadOnlyAfterItsVersionIsAdopted(t *testing.T) {
	errDisk := errors.New("the disk failed")
	for _, testCase := range []struct {
		sent, expected shard.FormatVersion
		err            error
	}{{1, 1, nil}, {2, 2, nil}, {2, 1, errDisk}} {
		sender, receiver := newConnectionPair(t)
		sender.format, receiver.format = &memoryFormat{version: testCase.sent}, &memoryFormat{1, testCase.err}
		go func() { _ = sender.sendPacket(delivery{FrameCount: 7}) }() // The receiver fails too.
		var packet delivery
		err := receiver.readPacket(&packet)
		if actual := receiver.format.FormatVersion(); !errors.Is(err, testCase.err) || actual != testCase.expected || (packet.FrameCount == 7) != (err == nil) {
			t.Errorf("%+v: read packet=%+v with error %v at format_version=%d", testCase, packet, err, actual)
		}
	}
}

func TestRefusedChildLearnsBothVersions(t *testing.T) {
	transport := &Transport{options: Options{NodeID: "parent", Format: &memoryFormat{version: 1}}}
	for expected, greeting := range map[string]hello{
		"node=child runs version=first-release, which supports format_version=1 but not format_version=2": {Version: 1},
		"supports format_version=6 but not format_version=7":                                              {Version: 7, Build: shard.Build{MaxFormatVersion: 7}},
	} {
		parent, child := newConnectionPair(t)
		greeting.From, greeting.Subscription = "child", &tree.Subscription{}
		result := make(chan error)
		go func() {
			err := transport.checkVersions(parent, greeting)
			_ = parent.socket.Close()
			result <- err
		}()
		var packet delivery
		if err := child.readPacket(&packet); <-result == nil || err != nil || !strings.Contains(string(packet.Refusal.Reason), expected) {
			t.Errorf("received refusal=%+v with error %v, expected %q", packet.Refusal, err, expected)
		}
	}
}

func TestOnlyVoterActivatesFormatVersion(t *testing.T) {
	for isVoter, expected := range map[bool]shard.FormatVersion{true: 3, false: 2} {
		synctest.Test(t, func(t *testing.T) {
			transport, _ := startTransport(t)
			transport.SetPeers(map[string]Peer{"near": {MayVote: true}, "far": {MayVote: isVoter}})
			dialed, accepted := net.Pipe()
			go transport.serveConnection(t.Context(), network.NewSocket(accepted))
			far := newConnection(t.Context(), network.NewSocket(dialed), new(atomic.Uint64))
			err := far.sendPacket(transport.newHello("far", "near"))
			far.format = &memoryFormat{version: 3}
			if err = errors.Join(err, far.sendPacket(protocol.Message{}), far.readPacket(new(protocol.Message))); err != nil {
				t.Fatal(err)
			}
			if actual := transport.options.Format.FormatVersion(); actual != expected {
				t.Errorf("format_version=%d after a ping with is_voter=%t, expected %d", actual, isVoter, expected)
			}
		})
	}
}
