// Package e2e_test shows the main failures on real processes, under a light load
// whose record is checked against every promise. test/faults has the long suite.
package e2e_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/devtools/checker"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/test/faulttest"
)

var lightLoad = faulttest.Options{Rate: 200}

func TestPrimaryIsKilled(t *testing.T) {
	r := faulttest.Start(t, lightLoad)
	primary := r.WaitForPrimary()
	r.Require(r.Kill(primary.ID))
	r.WaitForSuccessor(primary)
	record, _ := r.Finish()
	r.ExpectSnapshots()

	path := filepath.Join(t.TempDir(), "record.json.gz")
	r.RunCommand("check", "--dir", r.Directory, "--duration", "1s", "--rate", "200", "--record", path)
	r.Require(checker.SaveRecords(path, []*checker.Record{record}))
	if output := r.RunCommand("check", "--from", path); !strings.Contains(output, "all promises held") {
		t.Errorf("cascade check --from printed %q", output)
	}
	r.RunCommand("check", "--from", path, "--read-back", "--dir", r.Directory)

	record.Keys.Prefix += "absent-"
	var options checker.Options
	for _, node := range r.ListNodes() {
		options.Nodes = append(options.Nodes, checker.Node{ID: node.ID, Address: node.Client.Address})
	}
	r.Require(checker.ReadBack(r.NewContext(faulttest.RecoveryTimeout), options, record))
	if report := checker.Check(record, checker.Limits{}); report.ViolationCounts[checker.PromiseDurability] == 0 {
		t.Errorf("expected a read-back of absent keys to violate P1:\n%s", report)
	}
}

func TestPrimaryIsPausedFor15Seconds(t *testing.T) {
	r := faulttest.Start(t, lightLoad)
	r.PausePrimary(15 * time.Second)
	r.Finish()
	r.ExpectSnapshots()
}

func TestPrimaryAndVoterAreKilledTogether(t *testing.T) {
	r := faulttest.Start(t, lightLoad)
	primary := r.WaitForPrimary()
	r.Require(r.Kill(primary.ID, primary.Followers[0]))
	r.WaitForSuccessor(primary)
	r.Finish()
}

func TestPrimaryZoneLosesPower(t *testing.T) {
	r := faulttest.Start(t, lightLoad)
	primary := r.WaitForPrimary()
	r.Require(r.PowerLoss(primary.Zone))
	r.WaitForSuccessor(primary)
	r.Finish()
}

func TestWritesAreRefusedUntilRuleCanBeMet(t *testing.T) {
	r := faulttest.Start(t, lightLoad)
	primary := r.WaitForPrimary()
	r.Require(r.Kill(primary.Followers...))
	r.ExpectNoAcknowledgement(func() { r.WaitForOutcome(primary.ID, checker.KindTransfer, checker.OutcomeRefused) })
	r.Require(r.StartProcesses(primary.Followers[:2]...))
	r.WaitForPrimary()
	r.Finish()
}

func TestReaderMovesUnderLaggingRelay(t *testing.T) {
	r := faulttest.Start(t, lightLoad)
	// Other packages share the machine. test/faults runs this scenario with the limit of P5.
	r.Limits.MaxReparentGap = 2 * time.Second
	r.MoveReaderUnderLaggingRelay()
	r.Finish()
	r.ExpectSnapshots()
}

func TestDistantTokenReadReturnsWriteOrIsRefused(t *testing.T) {
	r := faulttest.Start(t, lightLoad)
	r.WaitForOutcome(faulttest.Reader, checker.KindTokenRead, checker.OutcomeOK)
	r.Require(r.Partition([]string{faulttest.Reader}, []string{devcluster.TargetNodes}))
	if read := r.WaitForOutcome(faulttest.Reader, checker.KindTokenRead, checker.OutcomeRefused); read.Error != "STALE" {
		t.Errorf("%s has error=%s, expected STALE", &read, read.Error)
	}
	r.Require(r.Heal())
	r.WaitForOutcome(faulttest.Reader, checker.KindTokenRead, checker.OutcomeOK)
	r.Finish()
}
