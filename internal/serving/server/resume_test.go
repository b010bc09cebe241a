package server

import (
	"testing"
	"time"
)

func TestRefusalExtendsUntilResume(t *testing.T) {
	for expected, fail := range map[string]func(*fixture, *client){
		"-CLUSTERDOWN": func(f *fixture, c *client) {
			f.Depose()
			c.send("INCR {a}first")
			time.Sleep(time.Minute)
		},
		"-UNCERTAIN": func(f *fixture, c *client) {
			defer f.pauseReplication()()
			c.send("INCR {a}first")
			f.Depose()
			time.Sleep(time.Minute)
		},
	} {
		runServer(t, Options{}, func(f *fixture) {
			c := f.connect()
			c.send("CASCADE.RESUME").expectReplies("OK")
			fail(f, c)
			f.Promote(3)
			c.send("INCR {a}").expectReplies(expected, "-TRYAGAIN")
			c.send("INCR {a}", "CASCADE.RESUME", "INCR {a}").expectReplies("-TRYAGAIN", "OK", "1")
		})
	}
}

func TestLoadingExtendsUntilResume(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		c, routes := f.connect(), f.routes.Swap(nil)
		c.send("CASCADE.RESUME", "INCR {a}").expectReplies("OK", "-LOADING")
		f.routes.Store(routes)
		c.send("INCR {a}", "CASCADE.RESUME", "INCR {a}").expectReplies("-TRYAGAIN", "OK", "1")
	})
}
