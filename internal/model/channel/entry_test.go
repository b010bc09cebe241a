package channel

import (
	"bytes"
	"reflect"
	"testing"
)

func TestEntryRoundTripsAndRefusesEveryTruncation(t *testing.T) {
	entry := Entry{KindPromisedCredit, 1 << 40, 300, []byte("{a}p"), []byte("{a}x"), []byte("{b}y"), bytes.Repeat([]byte("m"), 200), []byte("EUR"), []byte("{a}h"), Entries("legs"), Origin{300, 1 << 33}}
	encoded := entry.Append(nil)
	var decoded Entry
	if size := decoded.Decode(encoded); size != len(encoded) || !reflect.DeepEqual(decoded, entry) {
		t.Fatalf("decoded=%+v with size=%d, expected %+v with size=%d", decoded, size, entry, len(encoded))
	}
	for size := 1; size < len(encoded); size++ {
		if Entries(encoded[:size]).Check() == nil {
			t.Fatalf("the first size=%d bytes were accepted", size)
		}
	}
}

func TestHashCoversEverythingButTheMemo(t *testing.T) {
	advance := func(entry Entry) Position { return Position{}.Advance(&entry, entry.Append(nil)) }
	entry := Entry{KindCredit, 0, 5, []byte("p"), []byte("x"), []byte("y"), bytes.Repeat([]byte("m"), 200), []byte("EUR"), []byte("{a}h"), Entries("legs"), Origin{}}
	withoutMemo, otherPayee := entry, entry
	withoutMemo.Memo, withoutMemo.Legs, otherPayee.To = nil, nil, []byte("z")
	if !advance(entry).Matches(advance(withoutMemo)) || advance(entry).Matches(advance(otherPayee)) {
		t.Fatalf("position=%+v, without the memo %+v, with another payee %+v", advance(entry), advance(withoutMemo), advance(otherPayee))
	}
}
