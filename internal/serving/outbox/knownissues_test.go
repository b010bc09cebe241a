package outbox_test

import (
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
)

// `cascade reconcile` reports this (TestAuditReportsCreditsThatOnlyAnHeirHas), but no repair restores the debits.
func TestDebitsAreRestoredIfOnlyAnHeirHasTheirCredits(t *testing.T) {
	c := newCluster(t)
	c.loseBothEndsAfterRepair()
	payer, payee := c.send("GET {0}a"), c.send("GET {1}a")
	knownissuetest.ExpectFailure(t, payer == "100" && payee == "126", "payer=%s payee=%s, expected 70 and 126", payer, payee)
}
