package controller

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/metadata"
)

const (
	operationsPrefix = "operations/"
	// operationRetention is how long a finished operation's ID stays idempotent.
	operationRetention = time.Hour
)

// operationStore keeps operations in the store, and an index of them that a
// watch keeps current. It is safe for concurrent use.
type operationStore struct {
	store *metadata.Store

	mutex sync.Mutex
	// index lacks the steps of finished operations other than recoveries.
	index map[string]adminapi.Operation
	// changed is closed, and replaced, after each change of index.
	changed chan struct{}
}

func newOperationStore(store *metadata.Store) *operationStore {
	return &operationStore{store: store, index: make(map[string]adminapi.Operation), changed: make(chan struct{})}
}

func decodeOperation(document metadata.Document) (adminapi.Operation, error) {
	var operation adminapi.Operation
	if err := json.Unmarshal(document.Value, &operation); err != nil {
		return operation, fmt.Errorf("decode store key=%s: %w", document.Key, err)
	}
	operation.Revision, operation.Sequence = document.Revision, document.CreateRevision
	return operation, nil
}

// watch keeps the index current until ctx ends.
func (s *operationStore) watch(ctx context.Context) {
	s.store.WatchDocuments(ctx, operationsPrefix, func(documents []metadata.Document, isComplete bool) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if isComplete {
			clear(s.index)
		}
		for _, document := range documents {
			if len(document.Value) == 0 {
				delete(s.index, document.Key)
				continue
			}
			operation, err := decodeOperation(document)
			if err != nil {
				return err
			}
			if operation.State != adminapi.StateRunning && !isRecovery(operation.Request) {
				operation.Steps = nil
			}
			s.index[document.Key] = operation
		}
		close(s.changed)
		s.changed = make(chan struct{})
		return nil
	})
}

// listRunning returns the index's running operations, oldest first, and a
// channel that is closed when they may have changed.
func (s *operationStore) listRunning() ([]adminapi.Operation, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	running := []adminapi.Operation{}
	for operation := range maps.Values(s.index) {
		if operation.State == adminapi.StateRunning {
			running = append(running, operation)
		}
	}
	slices.SortFunc(running, func(a, b adminapi.Operation) int {
		return cmp.Or(a.StartedAt.Compare(b.StartedAt), cmp.Compare(a.Request.ID, b.Request.ID))
	})
	return running, s.changed
}

// listAll returns the index's operations, in no order.
func (s *operationStore) listAll() []adminapi.Operation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.index))
}

// waitForRevision returns when the index has operation id beyond revision, or ctx ends.
func (s *operationStore) waitForRevision(ctx context.Context, id string, revision int64) {
	for ctx.Err() == nil {
		s.mutex.Lock()
		current, changed := s.index[operationsPrefix+id].Revision, s.changed
		s.mutex.Unlock()
		if current > revision {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

var errUnknownOperation = jsonhttp.Errorf(http.StatusNotFound, "no such operation")

// read returns operation id from a linearizable read, or errUnknownOperation.
func (s *operationStore) read(ctx context.Context, id string) (adminapi.Operation, error) {
	document, err := s.store.ReadDocument(ctx, operationsPrefix+id)
	if err != nil {
		return adminapi.Operation{}, err
	}
	if document.Revision == 0 {
		return adminapi.Operation{}, fmt.Errorf("read operation id=%.128q: %w", id, errUnknownOperation)
	}
	return decodeOperation(document)
}

// write stores operation if the stored one is at its Revision. A finished
// operation enters the audit log in the same transaction. It returns the
// current operation, and whether that is the one written.
func (s *operationStore) write(ctx context.Context, operation adminapi.Operation) (current adminapi.Operation, isWritten bool, err error) {
	var attachments []metadata.Document
	if operation.State != adminapi.StateRunning {
		operation.FinishedAt = time.Now()
		attachments = append(attachments, encodeEvent(convertOperation(operation)))
	}
	document := metadata.Document{Key: operationsPrefix + operation.Request.ID, Revision: operation.Revision, Value: mustEncode(operation)}
	if operation.Revision, err = s.store.SwapDocument(ctx, document, attachments...); errors.Is(err, metadata.ErrConflict) {
		current, err = s.read(ctx, operation.Request.ID)
		return current, false, err
	}
	return operation, err == nil, err
}

// update applies change to operation id, unless it has finished, and returns the result.
func (s *operationStore) update(ctx context.Context, id string, change func(*adminapi.Operation)) (adminapi.Operation, error) {
	operation, err := s.read(ctx, id)
	for isWritten := false; err == nil && !isWritten && operation.State == adminapi.StateRunning; {
		change(&operation)
		operation, isWritten, err = s.write(ctx, operation)
	}
	return operation, err
}

// prune deletes the operations that finished more than operationRetention ago.
func (s *operationStore) prune(ctx context.Context) error {
	var expired []metadata.Document
	s.mutex.Lock()
	for key, operation := range s.index {
		if operation.State != adminapi.StateRunning && time.Since(operation.FinishedAt) > operationRetention {
			expired = append(expired, metadata.Document{Key: key})
		}
	}
	s.mutex.Unlock()
	return s.store.WriteDocuments(ctx, expired)
}

func isFinished(step adminapi.Step) bool {
	return step.State == adminapi.StateSucceeded || step.State == adminapi.StateFailed
}
