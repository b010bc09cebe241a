package outbox_test

import (
	"strings"
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
)

// This test shows a known issue, and is expected to fail. Only the legs' records hold the outcome.
func TestRetryOfPaidAtomicOutlastsRecordOfLeg(t *testing.T) {
	c := newCluster(t)
	request := formatAtomic("legs", "TRANSFER {0}l1 {0}a {1}a 1", "TRANSFER {0}l2 {0}a {2}a 2")
	for range 2 {
		c.expect(request, "*3 ok ...")
	}
	c.expect("DEL {0}l1", ":1")
	reply := c.send(request)
	knownissuetest.ExpectFailure(t, strings.HasPrefix(reply, "-EXECABORT index=0 code=EXPIRED"), "reply=%q, expected ok under a known request id", reply)
}
