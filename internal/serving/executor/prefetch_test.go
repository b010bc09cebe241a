package executor

import "testing"

// Groups are pooled, so the next user of one is another client.
func TestResetGroupHasNoDeferredReads(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		c := f.newClient()
		group := c.prefetch("TRANSFER {a}p {a}from {a}to 1")
		f.executor.refreshPrefetched(&group.Group)
		group.Reset()
		if _, err := f.executor.Add(&group.Group, c.prepareCall("GET {a}")); err != nil || !f.executor.TryPrefetch(&group.Group) {
			f.t.Fatalf("prefetch of a GET is incomplete: error=%v", err)
		}
	})
}
