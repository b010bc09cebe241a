package metadata

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// Document is a record of the controllers, whose format is theirs.
type Document struct {
	// Key is relative to the cluster's control/ prefix.
	Key string
	// Revision is that of the last change, or 0 if the document is absent.
	Revision int64
	// Value is nil if the document is absent.
	Value []byte
	// CreateRevision is that of the first write. It is ignored in a write.
	CreateRevision int64
}

func (s *Store) formatDocumentKey(key string) string { return s.prefix + controlPrefix + key }

func (s *Store) convertEntries(entries []*mvccpb.KeyValue) []Document {
	documents := make([]Document, len(entries))
	for index, entry := range entries {
		documents[index] = Document{string(entry.Key[len(s.formatDocumentKey("")):]), entry.ModRevision, entry.Value, entry.CreateRevision}
	}
	return documents
}

// ReadDocument returns the document at key, from a linearizable read.
func (s *Store) ReadDocument(ctx context.Context, key string) (Document, error) {
	response, err := s.run(ctx, clientv3.OpGet(s.formatDocumentKey(key)))
	if err != nil {
		return Document{}, fmt.Errorf("read store key=%s: %w", key, err)
	}
	entry := getEntry(response, 0)
	return Document{key, entry.GetModRevision(), entry.GetValue(), entry.GetCreateRevision()}, nil
}

// ListDocuments returns, in key order, up to limit documents below prefix
// whose keys follow afterKey.
func (s *Store) ListDocuments(ctx context.Context, prefix, afterKey string, limit int) ([]Document, error) {
	response, err := s.run(ctx, clientv3.OpGet(s.formatDocumentKey(max(prefix, afterKey+"\x00")),
		clientv3.WithRange(clientv3.GetPrefixRangeEnd(s.formatDocumentKey(prefix))), clientv3.WithLimit(int64(limit))))
	if err != nil {
		return nil, fmt.Errorf("list store prefix=%s: %w", prefix, err)
	}
	return s.convertEntries(response.Responses[0].GetResponseRange().Kvs), nil
}

// SwapDocument writes document, and atomically with it the attachments, if the
// stored one is at document.Revision. It returns the new revision, or ErrConflict.
func (s *Store) SwapDocument(ctx context.Context, document Document, attachments ...Document) (int64, error) {
	swap := buildSwap(s.formatDocumentKey(document.Key), document.Revision, string(document.Value), s.buildWrites(attachments)...)
	revision, err := s.commitSwap(ctx, swap, string(document.Value))
	if err != nil {
		return 0, fmt.Errorf("swap store key=%s: %w", document.Key, err)
	}
	return revision, nil
}

// WriteDocuments writes documents with distinct keys, and deletes those whose
// Value is nil. It is neither conditional nor atomic.
func (s *Store) WriteDocuments(ctx context.Context, documents []Document) error {
	if err := s.runInBatches(ctx, s.buildWrites(documents)); err != nil {
		return fmt.Errorf("write store key=%s: %w", documents[0].Key, err)
	}
	return nil
}

func (s *Store) buildWrites(documents []Document) []clientv3.Op {
	writes := make([]clientv3.Op, len(documents))
	for index, document := range documents {
		if key := s.formatDocumentKey(document.Key); document.Value == nil {
			writes[index] = clientv3.OpDelete(key)
		} else {
			writes[index] = clientv3.OpPut(key, string(document.Value))
		}
	}
	return writes
}

// TruncateDocuments deletes all but the first keptCount documents below prefix.
func (s *Store) TruncateDocuments(ctx context.Context, prefix string, keptCount int) error {
	start := s.formatDocumentKey(prefix)
	end := clientv3.WithRange(clientv3.GetPrefixRangeEnd(start))
	response, err := s.run(ctx, clientv3.OpGet(start, end, clientv3.WithKeysOnly(), clientv3.WithLimit(int64(keptCount+1))))
	if err == nil {
		if entries := response.Responses[0].GetResponseRange().Kvs; len(entries) > keptCount {
			_, err = s.run(ctx, clientv3.OpDelete(string(entries[keptCount].Key), end))
		}
	}
	if err != nil {
		return fmt.Errorf("truncate store prefix=%s: %w", prefix, err)
	}
	return nil
}

// WatchDocuments calls onChange with the documents below prefix and then with
// those that change, until ctx ends. If isComplete, they replace all earlier ones.
func (s *Store) WatchDocuments(ctx context.Context, prefix string, onChange func(documents []Document, isComplete bool) error) {
	s.watch(ctx, s.formatDocumentKey(prefix), func(changes update) error {
		return onChange(s.convertEntries(changes.entries), changes.isComplete)
	})
}

// HasWatchedSince reports whether WatchDocuments has followed prefix without interruption since before revision.
func (s *Store) HasWatchedSince(prefix string, revision int64) bool {
	value, _ := s.watchStarts.Load(s.formatDocumentKey(prefix))
	connectedRevision, isConnected := value.(int64)
	return isConnected && connectedRevision < revision
}
