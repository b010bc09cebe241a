//go:build browser

package web_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/tools/provision"
)

func (p page) signIn(name, password string) {
	p.t.Helper()
	p.waitForCount("#sign-in:not([hidden])", 1)
	p.run("enter the name", chromedp.SetValue(chromedp.CSS("#sign-in-name"), name))
	p.run("enter the password", chromedp.SetValue(chromedp.CSS("#sign-in-password"), password))
	p.click("#sign-in button")
}

func TestSigningInAndOut(t *testing.T) {
	directory := t.TempDir()
	security, err := provision.GenerateSecurity(directory)
	requireNoError(t, err)
	cluster := devtest.Start(t, devcluster.Options{Directory: directory, Configure: func(cluster *config.Cluster) {
		cluster.Security.Operators = security.Operators
	}})
	page := openPage(t, cluster.Config)
	page.signIn(config.DefaultOperator, "wrong pässword")
	page.waitForText("#sign-in-error", "missing or wrong")
	page.saveScreenshot("sign-in.png")
	page.signIn(config.DefaultOperator, cluster.ReadPassword(config.DefaultOperator))
	page.waitForText("#session", "admin (operator)")
	page.reload()
	page.click(`#zones [data-action="drain"][data-target="east-a"]`)
	page.applyOperation()
	page.waitForText("#events", "admin")

	t.Log("signing out revokes the token, and outlasts a reload")
	token, err := chromedp.Run(page.ctx, chromedp.Evaluate[string](`sessionStorage.getItem("cascade-session")`))
	requireNoError(t, err)
	page.click("#sign-out")
	page.waitForCount("#sign-in:not([hidden])", 1)
	page.run("restore the token", chromedp.Evaluate[chromedp.Void](fmt.Sprintf(`sessionStorage.setItem("cascade-session", %q)`, token)))
	page.reload()
	page.waitForText("#sign-in-error", "the session has ended")
	page.waitForCount(".node", 0)

	t.Log("a viewer sees no actions")
	page.signIn(config.DefaultViewer, cluster.ReadPassword(config.DefaultViewer))
	page.waitForText("#session", "viewer (viewer)")
	page.waitForCount(".node.good", 8)
	page.waitUntil(`[...document.querySelectorAll("main button:not(#older-events)")].every((button) => !button.checkVisibility())`)

	t.Log("signing out does not wait for a controller that hangs")
	requireNoError(t, cluster.Pause("c1"))
	page.click("#sign-out")
	page.expectTrue(`!document.querySelector("#sign-in").hidden && !document.querySelector("main")`)
	requireNoError(t, cluster.Resume("c1"))

	t.Log("a session that ends while the page is open")
	page.signIn(config.DefaultViewer, cluster.ReadPassword(config.DefaultViewer))
	page.waitForCount(".node", 8)
	requireNoError(t, cluster.Kill("c1"))
	requireNoError(t, cluster.StartProcesses("c1"))
	page.waitForText("#sign-in-error", "the session has ended")
	page.waitForCount(".node", 0)

	t.Log("a page from the back-forward cache shows no data of an ended session")
	page.signIn(config.DefaultViewer, cluster.ReadPassword(config.DefaultViewer))
	page.waitForCount(".node", 8)
	page.evaluate(`addEventListener("pageshow", () => { window.restoredNodeCount = document.querySelectorAll(".node").length });
		location.href = "healthz"`)
	page.waitUntil(`location.pathname === "/healthz" && document.readyState === "complete"`)
	page.evaluate(`fetch("v1/session", { method: "DELETE", headers: { Authorization: "Bearer " + sessionStorage.getItem("cascade-session") } })
		.then(() => history.back())`)
	page.waitUntil(`window.restoredNodeCount === 0`)
	page.waitForText("#sign-in-error", "the session has ended")
}

func TestStatusThatArrivesAfterPageHideIsNotCached(t *testing.T) {
	page := openPage(t, devtest.Start(t, devcluster.Options{}).Config)
	page.waitForCount(".node", 8)
	page.evaluate(`const originalFetch = fetch;
		window.fetch = async (url, options) => {
			const response = await originalFetch(url, options);
			if (!url.pathname.endsWith("/status") || !response.ok) return response;
			const status = await response.json();
			[window.fetch, window.isStatusHeld] = [originalFetch, true];
			await new Promise((resolve) => addEventListener("pagehide", resolve));
			return { ok: true, json: async () => status };
		};
		addEventListener("pageshow", () => { window.restoredNodeCount = document.querySelectorAll(".node").length })`)
	page.waitUntil(`window.isStatusHeld`)
	page.evaluate(`location.href = "healthz"`)
	page.waitUntil(`location.pathname === "/healthz" && document.readyState === "complete"`)
	page.evaluate(`history.back()`)
	page.waitUntil(`window.restoredNodeCount !== undefined`)
	page.expectTrue(`window.restoredNodeCount === 0`)
	page.waitForCount(".node", 8)
}
