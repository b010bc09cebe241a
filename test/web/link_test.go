//go:build browser

package web_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

func TestSharedLinkShowsItsSubject(t *testing.T) {
	page := openPage(t, devtest.Start(t, devcluster.Options{}).Config)
	page.evaluate(`location.hash = "shard=9"`)
	page.waitForText("main", "The cluster has no shard 9")
	page.evaluate(`history.scrollRestoration = "manual"; location.hash = "shard=0&node=s0-reader2"`)
	page.reload()
	page.waitUntil(`document.querySelector("#node")?.getBoundingClientRect().top < innerHeight`)
}

func TestHostsTableShowsItsButtons(t *testing.T) {
	cluster, _, client := startFleet(t, 2)
	_, err := client.Execute(t.Context(), adminapi.Request{Kind: adminapi.KindDrain, Target: "west-reader7"}, nil)
	requireNoError(t, err)
	page := openPage(t, cluster)
	page.run("narrow the window", chromedp.EmulateViewport(1280, 800))
	page.waitForText(`#hosts [data-name="west-reader7"] .badge`, "drained")
	// One expression lengthens a host's name and measures, since the next refresh undoes that.
	page.expectTrue(`(document.querySelector('#hosts [data-name="west-reader7"] th').prepend("payments-database-"),
		(({ scrollWidth, clientWidth }) => scrollWidth <= clientWidth)(document.querySelector("#hosts .scrolling")))`)
}
