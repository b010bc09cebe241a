package command

import (
	"encoding/binary"
	"errors"
	"math"

	"example.com/cascade/internal/model/resp"
)

// A fence keeps the writes that a sender has given up on from executing after its later
// ones, wherever they are delayed (journal/numbered-sessions.md). It is a stored number that only
// rises. CASCADE.FENCE raises it to a token, and the connection's later writes execute only while
// it is not above that token. Senders that happen to share a fence cost each other a retry.
//
//	key:   prefixFence, index (2 bytes)
//	value: token (uvarint)

// ErrFenced is the error of a write that its sender has given up on.
var ErrFenced = errors.New("the connection's fence was raised, or its deadline has passed")

// maxFenceStep bounds the rise of a fence in one call, so that no client can exhaust another's tokens.
const maxFenceStep = 1 << 16

// fencingToken holds the parameters of CASCADE.FENCE and CASCADE.DEADLINE. It is zero on a connection that has sent neither.
type fencingToken struct {
	index    uint16
	value    uint64
	deadline int64
}

func parseFence(call *Call) error {
	index, isIndex := resp.ParseInteger(call.operands[0])
	value, isValue := resp.ParseInteger(call.operands[1])
	if !isIndex || !isValue || index < 1 || index > math.MaxUint16 || value < 0 {
		return newReplyError("ERR fence_index must be from 1 to %d, and token a non-negative integer", math.MaxUint16)
	}
	call.fence.index, call.fence.value = uint16(index), uint64(value)
	return nil
}

func appendFenceKey(buffer []byte, index uint16) []byte {
	return binary.BigEndian.AppendUint16(append(buffer, prefixFence), index)
}

// runFence replies with the fence's new value.
func runFence(e *execution, call *Call) error {
	stored, err := e.getFence(call.fence.index)
	if err == nil && call.fence.value > stored {
		stored, e.hasWritten = min(call.fence.value, stored+maxFenceStep), true
		e.transaction.PutElement(appendFenceKey(e.elementKeyBuffer[:0], call.fence.index), binary.AppendUvarint(e.writeBuffer[:0], stored))
		delete(e.primary.fences, call.fence.index) // The write may still be discarded.
	}
	e.reply.WriteInteger(int64(stored))
	return err
}

// checkFence returns ErrFenced if call is a write whose fence has risen above its token, or whose deadline has passed.
func (e *execution) checkFence(call *Call) error {
	if call.IsPastDeadline() {
		return ErrFenced
	}
	if call.fence.index == 0 || !call.IsWrite() || call.spec == fenceSpec {
		return nil
	}
	stored, err := e.getFence(call.fence.index)
	if stored > call.fence.value {
		return ErrFenced
	}
	return err
}

func (e *execution) getFence(index uint16) (uint64, error) {
	stored, isCached := e.primary.fences[index]
	if !isCached {
		encoded, _, err := e.reader.GetElement(appendFenceKey(e.elementKeyBuffer[:0], index), e.readBuffer[:0])
		if err != nil {
			return 0, err
		}
		stored, _ = binary.Uvarint(encoded)
		e.primary.fences[index] = stored
	}
	return stored, nil
}
