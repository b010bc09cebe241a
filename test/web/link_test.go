//go:build browser

package web_test

import (
	"testing"

	"example.com/cascade/internal/testing/devcluster"
	"example.com/cascade/internal/testing/devcluster/devtest"
)

func TestSharedLinkShowsItsSubject(t *testing.T) {
	page := openPage(t, devtest.Start(t, devcluster.Options{}).Config)
	page.evaluate(`location.hash = "shard=9"`)
	page.waitForText("main", "The cluster has no shard 9")
	page.evaluate(`history.scrollRestoration = "manual"; location.hash = "shard=0&node=s0-reader2"`)
	page.reload()
	page.waitUntil(`document.querySelector("#node")?.getBoundingClientRect().top < innerHeight`)
}
