package peer

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/protocol"
	"example.com/cascade/internal/replication/tree"
)

// fillValue makes every field that the wire carries non-zero.
func fillValue(value reflect.Value) {
	if set, ok := value.Addr().Interface().(*gtid.Set); ok {
		*set = set.Extend(gtid.GTID{Epoch: 1, Sequence: 5}).Extend(gtid.GTID{Epoch: 3, Sequence: 9})
		return
	}
	switch value.Kind() {
	case reflect.Struct:
		for field, member := range value.Fields() {
			if member.CanSet() && field.Tag.Get("cbor") != "-" {
				fillValue(member)
			}
		}
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem())
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillValue(value.Index(0))
	case reflect.String:
		value.SetString("text")
	case reflect.Bool:
		value.SetBool(true)
	default:
		value.Set(reflect.ValueOf(7).Convert(value.Type()))
	}
}

// startSending returns the receiving end of a connection on which send writes.
func startSending(t *testing.T, send func(*connection) error) *connection {
	sender, receiver := newConnectionPair(t)
	go func() { _ = send(sender) }() // The receiver fails too.
	return receiver
}

// The simulator passes messages as values, so it cannot notice a field that the encoding loses.
func TestEveryPacketFieldSurvivesTheWire(t *testing.T) {
	for _, expected := range []any{new(hello), new(delivery), new(protocol.Message), new(tree.Ack)} {
		fillValue(reflect.ValueOf(expected).Elem())
		actual := reflect.New(reflect.TypeOf(expected).Elem()).Interface()
		receiver := startSending(t, func(c *connection) error { return c.sendPacket(expected) })
		if err := receiver.readPacket(actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("readPacket() = %+v, %v; expected %+v", actual, err, expected)
		}
	}
}

func TestLargestFrameSurvivesAndDamagedFrameFails(t *testing.T) {
	header := frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: 1}
	small := frame.Build(gtid.Position{}, header, []byte("payload"))
	largest := frame.Build(small.Position(), header, make([]byte, frame.MaxPayloadSize))
	damaged := append(bytes.Clone(small[:len(small)-1]), '!')
	receiver := startSending(t, func(c *connection) error { return c.writePacket(delivery{}, []frame.Frame{small, largest, damaged}) })
	if err := receiver.readPacket(new(delivery)); err != nil {
		t.Fatal(err)
	}
	if frames, err := receiver.readFrames(2); err != nil || !bytes.Equal(frames[0], small) || !bytes.Equal(frames[1], largest) {
		t.Fatalf("readFrames(2) = frame_count=%d, %v; expected the frames sent", len(frames), err)
	}
	if _, err := receiver.readFrames(1); !errors.Is(err, frame.ErrCorrupt) {
		t.Errorf("readFrames(1) = %v, expected %v", err, frame.ErrCorrupt)
	}
}

func TestOversizedPacketIsRefused(t *testing.T) {
	receiver := startSending(t, func(c *connection) error { return c.write([]byte("GET / HTTP/1.1\r\n")) })
	if err := receiver.readPacket(new(hello)); err == nil || cap(receiver.input) > maxPacketSize {
		t.Errorf("readPacket() = %v with buffer_size=%d, expected an error before any allocation", err, cap(receiver.input))
	}
}
