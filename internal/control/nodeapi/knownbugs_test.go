package nodeapi

import (
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// The tests in this file show the README's known issues, and are expected to fail.
// A voter cannot tell the true report of a relay or reader from a false one, so the two tests are one trade-off.

var (
	firstOrigin = shard.Origin{Epoch: 1, StoreID: "aa-10"}
	// recoveryReport is that of a relay or reader which claims a forced failover.
	recoveryReport = RouteReport{Route: Route{RecoveryEpoch: gtid.Epoch(1).NextGeneration()}, IsDistant: true}
	// currentReport is that of a member which follows the primary of firstOrigin.
	currentReport = RouteReport{Route: Route{Epoch: 2, OriginEpoch: firstOrigin.Epoch, OriginStoreID: firstOrigin.StoreID, IsCurrent: true}}
)

func TestOldVoterIsFencedByOneContradictedSurvivor(t *testing.T) {
	distant := currentReport
	distant.IsDistant = true
	if ChooseFencedStoreID(firstOrigin, []RouteReport{recoveryReport, recoveryReport, distant}, false) == "" {
		t.Fatal("two survivors do not fence the voter")
	}
	storeID := ChooseFencedStoreID(firstOrigin, []RouteReport{recoveryReport, distant}, false)
	knownissuetest.ExpectFailure(t, storeID == "", "the voter has store_id=%q, expected a fence", storeID)
}

// The shard has one region, and every other member contradicts the reader.
func TestFalseReportOfReaderFencesNoVoter(t *testing.T) {
	reader, voter := recoveryReport, currentReport
	reader.IsDistant, voter.IsVoter = false, true
	storeID := ChooseFencedStoreID(firstOrigin, []RouteReport{reader, voter, voter, voter, voter, currentReport}, false)
	knownissuetest.ExpectFailure(t, storeID == shard.FormatSupersededStoreID(reader.RecoveryEpoch), "the voter has store_id=%q, expected no fence", storeID)
}
