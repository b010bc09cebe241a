package channels

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
)

func TestReportedWaitOutlastsFailoverOfPayer(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{ShardCount: 2})
	payer, payee := h.getTag(0, 0), h.getTag(1, 0)
	for _, tag := range []string{payer, payee} {
		h.expect("SETNX "+tag+"account 100", "0", "1")
	}
	transfer := fmt.Sprintf("TRANSFER %s%%s %saccount %saccount 1", payer, payer, payee)
	h.expect(fmt.Sprintf(transfer, "first"), "[ok", "[duplicate")
	h.check(h.Kill(h.listVoters(1)...))
	h.waitForReply(fmt.Sprintf(transfer, "second"), "[pending")

	pattern := regexp.MustCompile(`has decided none for (\d+) s`)
	waitForDelay := func(excludedPrimary string, minSeconds int) (primary string, seconds int) {
		status, err := h.WaitForShard(h.ctx, 0, func(status adminapi.ShardStatus) bool {
			return status.Primary != excludedPrimary && slices.ContainsFunc(status.Warnings, func(warning string) bool {
				if match := pattern.FindStringSubmatch(warning); match != nil {
					seconds, _ = strconv.Atoi(match[1])
					return seconds >= minSeconds
				}
				return false
			})
		})
		h.check(err)
		return status.Primary, seconds
	}
	primary, before := waitForDelay("", 8)
	h.check(h.Kill(primary))
	// The record's time and the dispatcher's clock may round to different seconds.
	if _, after := waitForDelay(primary, 0); after < before-1 {
		t.Errorf("the new primary reports a wait of %d s, and the old one reported %d s", after, before)
	}
}
