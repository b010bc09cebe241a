package server

import (
	"net"
	"syscall"
	"testing"
	"testing/synctest"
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

func TestFenceRefusesEarlierConnections(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		earlier, later, other := f.connect(), f.connect(), f.connect()
		exchange := func(c *client, requests ...string) *client {
			defer time.Sleep(batchTimeout)
			return c.send(requests...)
		}
		exchange(earlier, "CASCADE.RESUME", "CASCADE.FENCE 1 0", "MULTI", "INCR {a}", "EXEC").expectReplies("OK", "0", "OK", "QUEUED", "[1]")
		exchange(later, "CASCADE.FENCE 1 5", "INCR {a}").expectReplies("5", "2")
		exchange(earlier, "INCR {a}", "GET {a}").expectReplies("-TRYAGAIN", "-TRYAGAIN")
		exchange(other, "CASCADE.FENCE 2 0", "INCR {a}").expectReplies("0", "3")
		f.Depose()
		f.Promote(3)
		exchange(earlier, "CASCADE.RESUME", "CASCADE.FENCE 1 1", "INCR {a}").expectReplies("OK", "5", "-TRYAGAIN")
		exchange(earlier, "CASCADE.RESUME", "CASCADE.FENCE 1 5", "INCR {a}").expectReplies("OK", "5", "4")
	})
}

// resettingPipe reports the end of its input as a reset.
type resettingPipe struct{ net.Conn }

func (p resettingPipe) Read(buffer []byte) (count int, err error) {
	if count, err = p.Conn.Read(buffer); err != nil {
		err = syscall.ECONNRESET
	}
	return count, err
}

func TestResetDropsHeldRequests(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		local, remote := net.Pipe()
		f.pipes.sockets <- resettingPipe{remote}
		f.Depose()
		f.startClient(local).send("INCR {a}").socket.Close()
		synctest.Wait()
		f.Promote(3)
		f.connect().send("INCR {a}").expectReplies("1")
	})
}
