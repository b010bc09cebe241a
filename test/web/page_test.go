//go:build browser

package web_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/config"
)

var screenshotDirectory = flag.String("screenshots", "", "directory for screenshots, of which web.png is the documentation's")

const stepTimeout = time.Minute

// page is a browser tab that shows the first controller's web page.
type page struct {
	t   *testing.T
	ctx context.Context
}

// openPage opens the page of cluster's first controller. An uncaught exception fails the test.
func openPage(t *testing.T, cluster *config.Cluster) page {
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
	// The first call starts the browser, which lives as long as its context.
	if err := chromedp.Do(ctx, chromedp.Navigate("http://"+cluster.Controllers[0].Admin.Address)); err != nil {
		t.Fatal(err)
	}
	return page{t, ctx}
}

func (p page) run(description string, action chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, stepTimeout)
	defer cancel()
	if err := chromedp.Do(ctx, action); err != nil {
		p.fail(description, err)
	}
}

func (p page) waitUntil(expression string) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, stepTimeout)
	defer cancel()
	for {
		// An evaluation fails while the page reloads.
		isTrue, err := chromedp.Run(ctx, chromedp.Evaluate[bool]("Boolean("+expression+")"))
		if isTrue {
			return
		}
		if !wakeup.Sleep(ctx, 20*time.Millisecond) {
			p.fail("wait until "+expression, errors.Join(ctx.Err(), err))
		}
	}
}

func (p page) evaluate(script string) {
	p.t.Helper()
	p.run("evaluate "+script, chromedp.Evaluate[chromedp.Void](script))
}

// expectTrue is waitUntil without waiting.
func (p page) expectTrue(expression string) {
	p.t.Helper()
	if isTrue, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool]("Boolean("+expression+")")); !isTrue {
		p.fail("expected "+expression, err)
	}
}

func (p page) fail(description string, err error) {
	p.t.Helper()
	text, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.body.innerText"))
	p.t.Fatalf("%s: %v; the page shows:\n%s", description, err, text)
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

// clickAtomically clicks an element that a refresh may move. click locates it and presses the mouse in
// separate steps, and misses it then. The element must still be the topmost one at its center.
func (p page) clickAtomically(selector string) {
	p.t.Helper()
	p.expectTrue(fmt.Sprintf(`((element) => {
		element.scrollIntoView({ block: "center" });
		const { left, top, width, height } = element.getBoundingClientRect();
		const target = document.elementFromPoint(left + width / 2, top + height / 2);
		target.click();
		return target === element;
	})(document.querySelector(%q))`, selector))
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

func (p page) reload() {
	p.t.Helper()
	p.run("reload", chromedp.Reload())
}

func (p page) saveScreenshot(name string) {
	p.t.Helper()
	if *screenshotDirectory == "" {
		return
	}
	p.run("resize the window", chromedp.EmulateViewport(1440, 1000))
	image, err := chromedp.Run(p.ctx, chromedp.CaptureScreenshot())
	requireNoError(p.t, err)
	requireNoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, name), image, 0o644))
}
