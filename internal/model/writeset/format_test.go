package writeset

import "testing"

// Logs and backups hold these bytes, so they must never change.
func TestEncodingOfFormatVersion3(t *testing.T) {
	var builder Builder
	builder.PutTimedRecord([]byte("k"), []byte("v"))
	builder.ExpireTimedRecord([]byte("k"))
	builder.AdvanceTimeHorizon(1234)
	builder.Stage(56, []byte("part"))
	builder.ApplyStaged(78, 60)
	const expected = "\x09\x01k\x01v" + "\x0a\x01k" + "\x0b\x041234" + "\x0c\x09000000056\x04part" + "\x0d\x0278\x0260"
	if actual := string(builder.Pending()); actual != expected {
		t.Errorf("encoding=%q, expected %q", actual, expected)
	}
}
