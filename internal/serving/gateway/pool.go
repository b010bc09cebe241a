package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/base/wakeup"
)

const (
	// redialInterval is how often a linkSet replaces its closed links.
	redialInterval = 500 * time.Millisecond
	// linkIdleTimeout is how long a linkSet outlasts its last use.
	linkIdleTimeout = 10 * time.Minute
)

// lane says which link an operation may take. A node answers each connection in
// order, so slow requests are kept apart from payments. Operations that are sent
// together take the highest of their lanes.
type lane int

const (
	laneWrite lane = iota
	laneRead
	// laneDedicated is a link of the client's own.
	laneDedicated
)

// linkKey names the clients that can share a link.
type linkKey struct {
	identity identity
	shard    int
	lane     lane
}

// linkSet holds one key's links to all voters of its shard, so that an election
// finds the link to its winner open.
type linkSet struct {
	links  map[string]*link // By address.
	isUsed bool
}

// linkPool holds the links that clients share.
type linkPool struct {
	ctx     context.Context
	cluster Cluster

	mutex sync.Mutex
	sets  map[linkKey]*linkSet
}

// getLink returns the link of key to address, which it opens if necessary.
func (p *linkPool) getLink(key linkKey, address string) *link {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	set := p.sets[key]
	if set == nil {
		set = &linkSet{links: map[string]*link{}}
		p.sets[key] = set
		go p.maintainSet(key, set)
	}
	set.isUsed = true
	return p.openLinkLocked(key, set, address)
}

func (p *linkPool) openLinkLocked(key linkKey, set *linkSet, address string) *link {
	opened := set.links[address]
	if opened == nil || opened.isClosed() {
		opened = openLink(p.ctx, p.cluster, address, key.identity)
		set.links[address] = opened
	}
	return opened
}

// maintainSet keeps set connected to the voters until it has been idle for linkIdleTimeout.
func (p *linkPool) maintainSet(key linkKey, set *linkSet) {
	for usedAt, isExpired := time.Now(), false; !isExpired && p.ctx.Err() == nil; wakeup.Sleep(p.ctx, redialInterval) {
		route, err := p.cluster.GetRoute(p.ctx, key.shard)
		if err != nil {
			continue
		}
		p.mutex.Lock()
		if set.isUsed {
			usedAt, set.isUsed = time.Now(), false
		}
		if isExpired = time.Since(usedAt) >= linkIdleTimeout; isExpired {
			delete(p.sets, key)
			route.Primary, route.Voters = "", nil
		}
		for address, existing := range set.links {
			if address != route.Primary && !slices.Contains(route.Voters, address) {
				existing.close()
				delete(set.links, address)
			}
		}
		for _, address := range route.Voters {
			p.openLinkLocked(key, set, address)
		}
		p.mutex.Unlock()
	}
}
