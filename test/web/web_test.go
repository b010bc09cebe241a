//go:build browser

// Package web_test drives the web page in Chromium, against a real cluster.
package web_test

import (
	"context"
	"flag"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/testing/bench"
	"example.com/cascade/internal/testing/devcluster"
	"example.com/cascade/internal/testing/devcluster/devtest"
	"example.com/cascade/internal/tools/provision"
)

const stepTimeout = time.Minute

// page is a browser tab that shows the first controller's web page.
type page struct {
	t   *testing.T
	ctx context.Context
}

// openPage signs in as account, unless it is empty. An uncaught exception fails the test.
func openPage(t *testing.T, cluster *devcluster.Cluster, account string) page {
	browserPath, err := exec.LookPath("chromium")
	if err != nil {
		t.Fatal(err)
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(browserPath), chromedp.WindowSize(1440, 1000),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true))
	ctx, closeBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(closeBrowser)
	ctx, closeTab := chromedp.NewContext(ctx, chromedp.WithListener(func(event any) {
		if thrown, ok := event.(*runtime.EventExceptionThrown); ok {
			t.Errorf("uncaught exception: %v", thrown.ExceptionDetails)
		}
	}))
	t.Cleanup(closeTab)
	address := url.URL{Scheme: "http", Host: cluster.Config.Controllers[0].Admin.Address}
	if account != "" {
		address.User = url.UserPassword(account, cluster.ReadPassword(account))
	}
	// The first call starts the browser, which lives as long as its context.
	if err := chromedp.Do(ctx, chromedp.Navigate(address.String())); err != nil {
		t.Fatal(err)
	}
	return page{t, ctx}
}

func (p page) run(description string, action chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, stepTimeout)
	defer cancel()
	if err := chromedp.Do(ctx, action); err != nil {
		text, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		p.t.Fatalf("%s: %v; the page shows:\n%s", description, err, text)
	}
}

func (p page) waitUntil(expression string) {
	p.t.Helper()
	script := fmt.Sprintf("new Promise((resolve) => { const check = () => (%s) ? resolve() : setTimeout(check, 20); check(); })", expression)
	p.run("wait until "+expression, chromedp.Evaluate[chromedp.Void](script, chromedp.EvalAwaitPromise))
}

func (p page) waitForCount(selector string, count int) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("document.querySelectorAll(%q).length === %d", selector, count))
}

func (p page) waitForText(selector, text string) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("document.querySelector(%q)?.textContent.includes(%q)", selector, text))
}

func (p page) click(selector string) {
	p.t.Helper()
	p.run("click "+selector, chromedp.Click(chromedp.CSS(selector)))
}

func (p page) choose(value string) {
	p.t.Helper()
	p.run("choose "+value, chromedp.SetValue(chromedp.CSS("#operation-choice"), value))
}

func (p page) applyOperation() {
	p.t.Helper()
	p.waitForText("#operation-report .badge", "preview")
	p.click("#operation-apply")
	p.waitForText("#operation-report .badge", "succeeded")
	p.click("#operation-close")
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOperatorChangesTheCluster(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{ShardCount: 2})
	page := openPage(t, cluster, "")
	page.waitForCount(".shards a.good", 2)
	page.click(`.shards a[href="#shard=1"]`)
	page.waitForText("#shard h2", "Shard 1")
	page.waitForCount(".node.good", 8)
	page.waitForCount(".node .ack", 5)
	page.waitForCount(".edge", 7)

	t.Log("a preview changes nothing, and a reason stays text")
	const markup = `<img src=x onerror="throw 1">`
	page.click(`[data-node="s1-reader2"] rect`)
	page.click(`#node [data-action="reparent"]`)
	page.choose("s1-reader1")
	page.waitForText("#operation-report", "s1-reader1")
	status, err := cluster.Admin.GetShardStatus(t.Context(), 1)
	if node, _ := status.FindNode("s1-reader2"); err != nil || node.PlannedParent != "s1-relay1" {
		t.Fatalf("after the preview planned_parent=%s, error %v; expected s1-relay1", node.PlannedParent, err)
	}
	page.run("type the reason", chromedp.SendKeys(chromedp.CSS("#operation-reason"), markup))
	page.applyOperation()
	page.waitForCount(`.edge[data-child="s1-reader2"][data-parent="s1-reader1"]`, 1)
	page.waitForText("#events", markup)
	page.waitForCount("main img", 0)

	t.Log("a cycle is refused and cannot be applied")
	page.click(`[data-node="s1-reader1"] rect`)
	page.waitForText("#node h3", "s1-reader1")
	page.click(`#node [data-action="reparent"]`)
	page.choose("s1-reader2")
	page.waitForText("#operation-report .notice", "s1-reader2")
	page.waitForCount("#operation-apply:disabled", 1)
	page.click("#operation-close")

	t.Log("switchover")
	successor := "s1-voter5"
	if status.Primary == successor {
		successor = "s1-voter1"
	}
	page.click(`#shard > .heading [data-action="switchover"]`)
	page.choose(successor)
	page.waitForText("#operation-report", successor)
	page.applyOperation()
	page.waitForCount(fmt.Sprintf(".node.primary[data-node=%q]", successor), 1)
	page.waitForCount("#timeline a.switchover", 1)

	t.Log("drain and undrain")
	page.click(`[data-action="drain"][data-target="home-c"]`)
	page.applyOperation()
	page.waitForCount(`.node.drained[data-node="s1-voter5"]`, 1)
	page.waitForCount(".node .ack", 4)
	page.click(`#zones [data-action="undrain"]`)
	page.applyOperation()
	page.waitForCount(".node .ack", 5)

	t.Log("failures appear without a reload")
	primary, err := cluster.WaitForPrimary(t.Context(), 1)
	requireNoError(t, err)
	requireNoError(t, cluster.Kill(primary.ID))
	page.waitForCount(fmt.Sprintf(".node.bad[data-node=%q]", primary.ID), 1)
	page.waitForText("#timeline .hint", "failover of shard 1")
	requireNoError(t, cluster.Kill("c1"))
	page.waitForText("main.stale > .notice", "Cannot refresh")
}

func TestViewerSeesNoActions(t *testing.T) {
	directory := t.TempDir()
	security, err := provision.GenerateSecurity(directory)
	requireNoError(t, err)
	cluster := devtest.Start(t, devcluster.Options{Directory: directory, Configure: func(cluster *config.Cluster) {
		cluster.Security.Operators = security.Operators
	}})
	page := openPage(t, cluster, config.DefaultViewer)
	page.waitForText("#session", "viewer (viewer)")
	page.waitForCount(".node.good", 8)
	page.waitUntil(`[...document.querySelectorAll("main button")].every((button) => !button.checkVisibility())`)
}

var screenshotPath = flag.String("screenshot", "", "file for the documentation's screenshot, which TestFullTopology takes")

// TestFullTopology draws all 29 nodes under load, after a few changes of primary.
func TestFullTopology(t *testing.T) {
	const shardCount = 4
	cluster := devtest.Start(t, devcluster.Options{ShardCount: shardCount, Topology: devcluster.TopologyFull})
	page := openPage(t, cluster, "")
	options := bench.NewDevOptions(cluster)
	options.AccountCount = 1000
	payments, err := bench.Open(t.Context(), options)
	requireNoError(t, err)
	defer payments.Close()
	run, err := payments.Start(t.Context(), bench.Schedule{Rate: 100})
	requireNoError(t, err)
	defer run.Stop()
	for shard := range shardCount {
		_, err := cluster.Admin.Execute(t.Context(), adminapi.Request{Kind: adminapi.KindSwitchover, Shard: &shard, Reason: "kernel upgrade"}, nil)
		requireNoError(t, err)
		page.waitForCount("#timeline a.switchover", shard+1)
		primary, err := cluster.WaitForPrimary(t.Context(), shard)
		requireNoError(t, err)
		requireNoError(t, cluster.PowerLoss(primary.ID))
		page.waitForText("#timeline .hint", fmt.Sprint("failover of shard ", shard, " to epoch"))
		requireNoError(t, cluster.StartProcesses(primary.ID))
	}
	requireNoError(t, cluster.WaitUntilHealthy(t.Context()))
	page.waitForCount(".shards a.good", shardCount)
	page.waitForCount(".node.good", 29)
	page.waitForCount(".edge", 28)
	page.click(`[data-node="s0-relay1"] rect`)
	page.waitForText("#node h3", "s0-relay1")
	if *screenshotPath != "" {
		page.run("resize the window", chromedp.EmulateViewport(1440, 1000))
		image, err := chromedp.Run(page.ctx, chromedp.CaptureScreenshot())
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(*screenshotPath, image, 0o644))
	}
}
