package writeset

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
)

func decodeAll(payload []byte) ([]string, error) {
	var descriptions []string
	writes := NewIterator(payload)
	for writes.Next() {
		descriptions = append(descriptions, fmt.Sprintf("%s %q %q", writes.Kind, writes.Key, writes.Value))
	}
	return descriptions, writes.Err()
}

func buildEveryKind() *Builder {
	var builder Builder
	builder.Put([]byte("a"), []byte("1"))
	builder.PutRecord([]byte("p"), nil)
	builder.Delete([]byte("b"))
	builder.EndTransaction()
	builder.Put([]byte("aborted"), []byte("2"))
	builder.AbortTransaction()
	builder.EndTransaction()
	builder.PutElement([]byte("e"), []byte("3"))
	builder.DeleteElement([]byte("f"))
	builder.DeleteElementRange([]byte("g"), []byte("h"))
	builder.EndTransaction()
	return &builder
}

func TestIteratorDecodesEndedTransactions(t *testing.T) {
	builder := buildEveryKind()
	builder.Delete([]byte("open"))
	expected := []string{
		`put "a" "1"`, `put_record "p" ""`, `delete "b" ""`, `end_transaction "" ""`,
		`end_transaction "" ""`,
		`put_element "e" "3"`, `delete_element "f" ""`, `delete_element_range "g" "h"`, `end_transaction "" ""`,
	}
	if actual, err := decodeAll(builder.Bytes()); err != nil || !slices.Equal(actual, expected) || builder.Count() != 3 {
		t.Errorf("decoded %q, %v with count=%d; expected %q with count=3", actual, err, builder.Count(), expected)
	}
	if actual, err := decodeAll(builder.Pending()); err != nil || !slices.Equal(actual, []string{`delete "open" ""`}) {
		t.Errorf("decoded pending writes %q, %v; expected the open delete", actual, err)
	}
	builder.Reset()
	if builder.Size() != 0 || builder.Count() != 0 {
		t.Errorf("after Reset size=%d count=%d, expected 0", builder.Size(), builder.Count())
	}
}

func TestIteratorRejectsInvalidPayloads(t *testing.T) {
	for name, payload := range map[string][]byte{
		"unknown kind":     {7},
		"missing key":      {byte(Delete)},
		"missing value":    {byte(Put), 1, 'k'},
		"truncated field":  {byte(Put), 2, 'k'},
		"overflowing size": append([]byte{byte(Put)}, bytes.Repeat([]byte{0xff}, 11)...),
	} {
		if _, err := decodeAll(payload); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: err=%v, expected ErrCorrupt", name, err)
		}
	}
}

func FuzzIterator(f *testing.F) {
	f.Add(buildEveryKind().Bytes())
	f.Fuzz(func(t *testing.T, payload []byte) {
		var builder Builder
		for writes := NewIterator(payload); writes.Next(); {
			builder.Add(writes.Write)
		}
		expected, _ := decodeAll(payload)
		actual, err := decodeAll(slices.Concat(builder.Bytes(), builder.Pending()))
		if err != nil || !slices.Equal(actual, expected) {
			t.Errorf("re-encoded writes decode as %q, %v; expected %q", actual, err, expected)
		}
	})
}
