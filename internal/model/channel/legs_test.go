package channel

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"
)

func drawLeg(t *rapid.T) Entry {
	leg := Entry{Kind: KindPromisedCredit, Group: 7, Amount: rapid.Int64Min(1).Draw(t, "amount")}
	for _, field := range leg.listFields() {
		*field = rapid.SliceOfN(rapid.ByteMax(1), 0, 5).Draw(t, "field")
	}
	return leg
}

func TestPackedLegsUnpackUnchanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var legs Entries
		for _, leg := range rapid.SliceOfN(rapid.Custom(drawLeg), 1, 4).Draw(t, "legs") {
			legs = leg.Append(legs)
		}
		carrier := drawLeg(t)
		packed := carrier.AppendPackedLegs(nil, legs)
		carrier.Origin = Origin{1, 2} // A takeover carries them too.
		for _, carrier.Legs = range []Entries{packed, legs} {
			if unpacked, err := carrier.UnpackLegs(); err != nil || !bytes.Equal(unpacked, legs) {
				t.Fatalf("legs=%x error=%v, expected %x", unpacked, err, legs)
			}
		}
		carrier.Legs = packed[:len(packed)-1]
		if _, err := carrier.UnpackLegs(); err == nil {
			t.Fatalf("truncated legs=%x were accepted", carrier.Legs)
		}
	})
}
