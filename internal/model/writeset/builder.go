package writeset

import "example.com/cascade/internal/base/bulk"

// Builder encodes a payload, copying its arguments. The zero Builder is empty
// and ready to use.
type Builder struct {
	encoded []byte
	// endedSize is the size of the transactions that have ended. The bytes
	// after it belong to the open transaction.
	endedSize        int
	transactionCount int
}

// Put adds a write of kind Put to the open transaction.
func (b *Builder) Put(key, value []byte) { b.Add(Write{Put, key, value}) }

// PutRecord adds a write of kind PutRecord to the open transaction.
func (b *Builder) PutRecord(key, value []byte) { b.Add(Write{PutRecord, key, value}) }

// Delete adds a write of kind Delete to the open transaction.
func (b *Builder) Delete(key []byte) { b.Add(Write{Delete, key, nil}) }

// PutElement adds a write of kind PutElement to the open transaction.
func (b *Builder) PutElement(key, value []byte) { b.Add(Write{PutElement, key, value}) }

// DeleteElement adds a write of kind DeleteElement to the open transaction.
func (b *Builder) DeleteElement(key []byte) { b.Add(Write{DeleteElement, key, nil}) }

// DeleteElementRange adds a write that removes the elements in [start, end).
func (b *Builder) DeleteElementRange(start, end []byte) { b.Add(Write{DeleteElementRange, start, end}) }

// EndTransaction closes the open transaction, even if it has no writes.
func (b *Builder) EndTransaction() { b.Add(Write{Kind: EndTransaction}) }

// Add adds a write of any kind.
func (b *Builder) Add(write Write) {
	b.encoded = write.Append(b.encoded)
	if write.Kind == EndTransaction {
		b.endedSize = len(b.encoded)
		b.transactionCount++
	}
}

// AddEncoded adds writes from the Pending of another Builder.
func (b *Builder) AddEncoded(writes []byte) { b.encoded = bulk.Append(b.encoded, writes) }

// AbortTransaction drops the writes of the open transaction.
func (b *Builder) AbortTransaction() { b.encoded = b.encoded[:b.endedSize] }

// Bytes returns the payload of the ended transactions. It is valid until Reset.
func (b *Builder) Bytes() []byte { return b.encoded[:b.endedSize] }

// Pending returns the encoded writes of the open transaction, for an Iterator.
// It is valid until AbortTransaction or Reset.
func (b *Builder) Pending() []byte { return b.encoded[b.endedSize:] }

// Count returns the number of ended transactions.
func (b *Builder) Count() int { return b.transactionCount }

// Size returns the encoded size in bytes, the open transaction included.
func (b *Builder) Size() int { return len(b.encoded) }

// Reset empties the Builder and keeps its memory.
func (b *Builder) Reset() { *b = Builder{encoded: b.encoded[:0]} }
