package datagram

// maxBatchLength keeps a batch within the size of one UDP datagram.
const maxBatchLength = 47

// batch holds encoded packets that one system call can send: all have
// packetSize, except that the last may be shorter.
type batch struct {
	contents   []byte
	packetSize int
}

// add reports whether the packet fits.
func (b *batch) add(packet []byte) bool {
	if len(b.contents) == 0 {
		b.packetSize = len(packet)
	}
	if len(packet) > b.packetSize || len(b.contents)%b.packetSize != 0 || len(b.contents) == maxBatchLength*b.packetSize {
		return false
	}
	b.contents = append(b.contents, packet...)
	return true
}

func (b *batch) flush(send func(batch)) {
	if len(b.contents) > 0 {
		send(*b)
		b.contents = b.contents[:0]
	}
}
