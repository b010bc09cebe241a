package frontend

import "testing"

func TestOneQuotaAtATimeOvercommits(t *testing.T) {
	const testBufferSize = 4 << 20
	memory := NewMemory(MemoryOptions{Size: testBufferSize})
	var first, second, idle Quota
	for _, q := range []*Quota{&first, &second, &idle} {
		q.initialize(memory, nil)
	}
	first.reserveInput(testBufferSize/2, 0)
	second.reserveInput(testBufferSize/2, 0)
	if !first.HasCapacity() || second.HasCapacity() || idle.HasCapacity() {
		t.Fatal("expected only the first unfinished request to proceed")
	}
	if !first.releaseInput(0) {
		t.Fatal("releaseInput reported no overcommit")
	}
	if first.releaseOvercommit(); !second.HasCapacity() {
		t.Error("the overcommit did not pass to the second request")
	}
}
