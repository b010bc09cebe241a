package simulator

import (
	"io"
	"slices"
	"sort"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

type acknowledgement struct {
	position gtid.Position
	time     time.Duration
}

// RunRegionLag is Run for a shard with max_region_lag, whose other regions fall behind or are cut off.
func RunRegionLag(seed uint64, trace io.Writer) (Statistics, error) {
	random := newRandom(seed)
	config := drawConfig(random)
	config.formatVersion, config.maxRegionLag = shard.MaxFormatVersion, drawMilliseconds(random, 20, 100, 300, 1000)
	config.readerCount = max(config.readerCount, 1-config.relayCount)
	s := newSimulation(config, random, trace)
	err := s.run(func() {
		s.runFor(s.drawDuration(0, time.Second))
		// A forged frame has no place in the history, and a recovery starts another history.
		choices := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool {
			return slices.Contains([]string{"errant_frames", "unsealed_frames", "store_restore"}, f.name)
		})
		for range 1 + s.random.IntN(2) {
			distant := drawElement(s.random, s.listRegion("distant")...)
			s.schedule(s.drawDuration(0, 4*time.Second), func() {
				if s.observeEvent != nil {
					drawElement(s.random, regionFaults...).inject(distant, s.drawSkewedDuration(maxFaultDuration))
				}
			})
		}
		s.runFaults(slices.Concat(s.drawFaults(choices), s.drawFaults(regionFaults)), 8*time.Second)
		s.stopFaults()
		s.checkRecovery()
	})
	return s.statistics, err
}

// checkRegionLag checks, at a reply of p, that a disk in another region has synced all that any
// reply showed longer ago than max_region_lag (R1). A later loss of that disk is a second fault.
func (c *checker) checkRegionLag(p *process, r request) {
	if c.config.maxRegionLag == 0 {
		return
	}
	b := c.findBranch(r.epoch)
	oldCount := sort.Search(len(b.acknowledgements), func(index int) bool { return c.now-b.acknowledgements[index].time <= c.config.maxRegionLag })
	if oldCount > 0 {
		old := b.acknowledgements[oldCount-1]
		// p has been replaced without knowing it, so its successor's replies require all that p has committed, even this write (R2).
		if old.position.Epoch > r.epoch {
			old.position = r.position
		}
		if !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.region != p.region && n.hasSynced(old.position) }) {
			c.failf("R1", "node=%s replies, and no other region holds frame=%s, which was acknowledged at time=%s with max_region_lag=%s",
				p.id, old.position, old.time, c.config.maxRegionLag)
		}
	}
	// An epoch's first frame holds no write.
	if count := len(b.acknowledgements); c.configurations[r.position] == "" && (count == 0 || r.position.Sequence > b.acknowledgements[count-1].position.Sequence) {
		b.acknowledgements = append(b.acknowledgements, acknowledgement{r.position, c.now})
	}
}

// hasSynced reports whether the node's disk has ever held committed frame position, in its log or in a snapshot.
func (n *node) hasSynced(position gtid.Position) bool {
	return n.syncedFrames[position] || n.lastBooted != nil && n.lastBooted.log.Base() >= position.Sequence
}
