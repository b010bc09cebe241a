//go:build browser

package web_test

import (
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

func TestOutdatedPreviewIsNotApplied(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{})
	page := openPage(t, cluster.Config)
	page.click(`#shard > .heading [data-action="switchover"]`)
	page.waitForText("#operation-report .badge", "preview")
	operation, err := cluster.Admin.Execute(t.Context(), adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0)}, nil)
	requireNoError(t, err)
	page.click("#operation-apply")
	page.waitForText("#operation-notice", "has changed since the preview")
	page.waitForText("#operation-report", "switch over from "+operation.Steps[0].Successor)
	page.waitForText("#operation-report .badge", "preview")
	page.saveScreenshot("outdated-preview.png")
}

func TestOperationOutlastsReloadAndControllerRestart(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{})
	page := openPage(t, cluster.Config)
	// An undrain waits for its stopped reader.
	requireNoError(t, cluster.Kill("s0-reader1"))
	startUndrain := func() {
		requireNoError(t, cluster.ExecuteUntilDone(t.Context(), adminapi.Request{Kind: adminapi.KindDrain, Target: "east-a"}))
		page.click(`#zones [data-action="undrain"]`)
		page.waitForText("#operation-report .badge", "preview")
		page.click("#operation-apply")
		page.waitForText("#operation-report", "s0-reader1 is unreachable")
	}

	t.Log("it is followed after a reload, found again after closing the dialog, and canceled")
	startUndrain()
	page.reload()
	page.waitForText("dialog[open] #operation-report .badge", "running")
	page.click("#operation-close")
	page.click("#attention [data-operation]")
	page.click("#operation-cancel")
	page.waitForText("#operation-report .badge", "canceled")
	page.waitForText("#operation-report", "planned, not confirmed: undrain")
	page.click("#operation-close")

	t.Log("its result arrives after a restart of the controller")
	startUndrain()
	requireNoError(t, cluster.Kill("c1"))
	page.waitForText("#operation-report", "Asking again")
	requireNoError(t, cluster.StartProcesses("s0-reader1", "c1"))
	page.waitForText("#operation-report .badge", "succeeded")
}
