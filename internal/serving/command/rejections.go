package command

import (
	"encoding/binary"
	"slices"

	"example.com/cascade/internal/model/channel"
)

// The destination keeps its rejections, because a source may ask again. The source keeps those that it has refunded, for a replay.
// About one in checkpointInterval of the destination's is a checkpoint, from which a replay that changes an outcome computes the hash again.
//
//	rejection: prefixRejection, channel, number (8 bytes) -> reason (1 byte), and in a checkpoint the hash of the rejections up to it (8 bytes)

const checkpointInterval = 256

func (e *execution) putRejection(id channel.ID, rejection channel.Rejection) {
	e.putElement(appendNumberedKey(e.elementKeyBuffer[:0], prefixRejection, id, rejection.Number), []byte{byte(rejection.Reason)})
}

func (e *execution) isCheckpoint(hash uint64) bool {
	return hash%checkpointInterval == 0 && e.transaction.FormatVersion().GetFeatures().HasRejectionCheckpoints
}

// addRejection stores the rejection that follows head.LastRejection.
func (e *execution) addRejection(head *channel.Inbound, rejection channel.Rejection) {
	if head.Rejections, head.LastRejection = rejection.ExtendHash(head.Rejections), rejection.Number; !e.isCheckpoint(head.Rejections) {
		e.putRejection(head.ID, rejection)
		return
	}
	e.putElement(appendNumberedKey(nil, prefixRejection, head.ID, rejection.Number), binary.BigEndian.AppendUint64([]byte{byte(rejection.Reason)}, head.Rejections))
}

func decodeRejection(key, value []byte) channel.Rejection {
	return channel.Rejection{Number: binary.BigEndian.Uint64(key[1+channelIDSize:]), Reason: channel.Reason(value[0])}
}

// readRejections returns those with numbers in (after, last].
func readRejections(reader Reader, id channel.ID, after, last uint64) (rejections channel.Rejections, err error) {
	err = reader.IterateElements(appendNumberedKey(nil, prefixRejection, id, after+1), appendNumberedKey(nil, prefixRejection, id, last+1), false, func(key, value []byte) bool {
		rejections = append(rejections, decodeRejection(key, value))
		return true
	})
	return rejections, err
}

// rehashRejections updates head and its checkpoints after a change of the rejections that follow the number unchanged.
func (e *execution) rehashRejections(head *channel.Inbound, unchanged uint64) error {
	var later channel.Rejections
	wasCheckpoint := map[uint64]bool{}
	head.Rejections, head.LastRejection = 0, 0
	lower, upper := appendNumberedKey(nil, prefixRejection, head.ID, 0), appendNumberedKey(nil, prefixRejection, head.ID, head.Applied.Number+1)
	err := e.reader.IterateElements(lower, upper, true, func(key, value []byte) bool {
		rejection := decodeRejection(key, value)
		if len(value) > 1 && rejection.Number <= unchanged {
			head.Rejections, head.LastRejection = binary.BigEndian.Uint64(value[1:]), rejection.Number
			return false
		}
		if later = append(later, rejection); len(value) > 1 {
			wasCheckpoint[rejection.Number] = true
		}
		return true
	})
	for _, rejection := range slices.Backward(later) {
		if hash := rejection.ExtendHash(head.Rejections); wasCheckpoint[rejection.Number] || rejection.Number > unchanged && e.isCheckpoint(hash) {
			e.addRejection(head, rejection)
		} else {
			head.Rejections, head.LastRejection = hash, rejection.Number
		}
	}
	return err
}
