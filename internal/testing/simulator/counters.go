package simulator

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/writeset"
)

const (
	counterCount      = 12
	maxIncrementCount = 1500
)

var tokenPattern = regexp.MustCompile(`\d+:\d+:\d+`)

// counters are the clients of a cluster that is split. They add to counters with ATOMIC and read them, often at a shard that is not the owner.
// Each increment has an amount of its own, so the difference between two values in a log names its request.
type counters struct {
	*cluster
	keys []string
	// increments is indexed by the amount minus firstAmount.
	increments []*increment
	reads      []counterRead
	isStopped  bool
}

type increment struct {
	key, text string
	// acknowledgedAt is the time of the first ok or duplicate, or 0. tokens holds those of all.
	acknowledgedAt time.Duration
	tokens         []gtid.Token
}

type counterRead struct {
	key    string
	sentAt time.Duration
	value  int64
}

// counterWrite is a committed transaction that has written a counter.
type counterWrite struct {
	position gtid.Position
	sequence gtid.Sequence
	value    int64
}

func (c *counters) start() {
	for number := range counterCount {
		c.keys = append(c.keys, fmt.Sprintf("{%d}counter", number))
	}
	c.sendRequests()
}

func (c *counters) sendRequests() {
	if c.isStopped || len(c.increments) == maxIncrementCount {
		return
	}
	if key := drawElement(c.random, c.keys...); c.drawChance(0.6) {
		added := &increment{key: key, text: fmt.Sprintf("ATOMIC %s %d request%d DO 3 INCRBY %[1]s %[4]d",
			key, startTime.Add(c.now).UnixMilli(), len(c.increments), firstAmount+len(c.increments))}
		c.increments = append(c.increments, added)
		c.sendIncrement(added, drawElement(c.random, 1, 3, retryCount))
	} else {
		c.sendRead(key)
	}
	// Most requests go to the milliseconds around a fork.
	interval := 200 * time.Millisecond
	if slices.ContainsFunc(c.splits, func(sp *splitter) bool { return sp.isNearFork() }) {
		interval = 2 * time.Millisecond
	}
	c.schedule(c.drawDuration(0, interval), c.sendRequests)
}

func (sp *splitter) isNearFork() bool {
	return sp.now-sp.calledAt < 100*time.Millisecond && sp.calledAt > 0
}

// send gives text to the owner of key, or to a shard that a router with an old or a premature map would choose.
func (c *counters) send(key, text string, handleReply func(string)) {
	slot := hashslot.Compute([]byte(key))
	receivers := []int{c.slots.GetOwner(slot)}
	if c.drawChance(0.4) {
		receivers = c.slots.ListOwners(slot)
		for _, sp := range c.splits {
			if sp.request.Slots.Contains(slot) || slices.Contains(receivers, sp.request.Source) {
				receivers = append(receivers, sp.request.Child)
			}
		}
	}
	receiver := drawElement(c.random, receivers...)
	c.links.transmitToShard(clientSide, receiver, func(s *server) {
		s.submitRequest(text, func(reply string) {
			s.tracef(s.id, "  request %q: %s", text, reply)
			if strings.HasSuffix(reply, "reason=moved") {
				if c.statistics["reply_moved"]++; c.slots.GetOwner(slot) == receiver {
					s.failf("H5", "node=%s redirects slot=%d, which no committed fork has moved", s.id, slot)
				}
			}
			handleReply(reply)
		})
	})
}

// sendIncrement repeats sent, also after its acknowledgement, which a client may have missed.
func (c *counters) sendIncrement(sent *increment, attemptCount int) {
	c.send(sent.key, sent.text, func(reply string) {
		if !strings.HasPrefix(reply, "[ok") && !strings.HasPrefix(reply, "[duplicate") {
			return
		}
		token, err := gtid.ParseToken(tokenPattern.FindString(reply))
		if err != nil {
			c.failf("reply", "request=%q has reply=%q without a token", sent.text, reply)
		}
		if sent.tokens = append(sent.tokens, token); sent.acknowledgedAt == 0 {
			sent.acknowledgedAt = c.now
		}
		if token.Shard != sent.tokens[0].Shard {
			c.statistics["duplicate_across_fork"]++
		}
	})
	c.schedule(c.drawSkewedDuration(attemptTimeout), func() {
		if attemptCount > 1 && (sent.acknowledgedAt == 0 || c.drawChance(0.5)) {
			c.sendIncrement(sent, attemptCount-1)
		}
	})
}

func (c *counters) sendRead(key string) {
	sentAt := c.now
	c.send(key, "GET "+key, func(reply string) {
		if !strings.HasPrefix(reply, "-") {
			value, _ := strconv.ParseInt(strings.Trim(reply, `"`), 10, 64) // An absent counter is 0.
			c.reads = append(c.reads, counterRead{key, sentAt, value})
		}
	})
}

// listWrites reads the present history of s.
func (c *counters) listWrites(s *simulation) map[string][]counterWrite {
	found := map[string][]counterWrite{}
	for _, position := range s.checker.history {
		f := s.clusterShard.frames[position].Frame
		if f == nil || f.Kind() != frame.KindTransactions {
			continue
		}
		for writes, sequence := writeset.NewIterator(f.Payload()), f.FirstSequence(); writes.Next(); {
			if writes.Kind == writeset.EndTransaction {
				sequence++
			} else if key := string(writes.Key); slices.Contains(c.keys, key) && writes.Kind == writeset.Delete {
				if c.slots.GetKeyOwner(key) == s.clusterShard.shardIndex {
					s.failf("one-owner", "frame=%s deletes key=%s in the history of its owner", position, key)
				}
			} else if slices.Contains(c.keys, key) {
				value, _ := strconv.ParseInt(string(writes.Value[1:]), 10, 64)
				found[key] = append(found[key], counterWrite{position, sequence, value})
			}
		}
	}
	return found
}

// checkCounters compares the requests and replies with the histories.
func (c *counters) checkCounters() {
	c.isStopped = true
	var writes []map[string][]counterWrite
	for _, s := range c.shards {
		writes = append(writes, c.listWrites(s))
	}
	for _, key := range c.keys {
		owner := c.slots.GetKeyOwner(key)
		hasLoss := false
		for _, earlier := range c.slots.ListOwners(hashslot.Compute([]byte(key))) {
			hasLoss = hasLoss || c.shards[earlier].hasLostWrites()
		}
		c.checkOwners(key, writes)
		c.checkIncrements(key, c.shards[owner], writes[owner][key], hasLoss)
	}
}

// checkOwners requires each write of key to be one of a shard that has owned it, and to precede the fork of the next owner.
func (c *counters) checkOwners(key string, writes []map[string][]counterWrite) {
	owners := c.slots.ListOwners(hashslot.Compute([]byte(key)))
	slices.Sort(owners)
	for shardIndex, s := range c.shards {
		sp, index := s.clusterShard.creation, slices.Index(owners, shardIndex)
		for _, write := range writes[shardIndex][key] {
			switch {
			case sp != nil && write.position.Epoch.Generation() < sp.request.ChildEpoch.Generation(): // It is inherited.
			case index < 0:
				s.failf("one-owner", "frame=%s writes key=%s, which the shard has never owned", write.position, key)
			case index+1 < len(owners) && !c.shards[owners[index+1]].checker.branches[0].contains(write.position) && !c.mayPrecedeImposedFork(owners[index+1], write):
				s.failf("one-owner", "frame=%s writes key=%s after the fork of shard=%d", write.position, key, owners[index+1])
			}
		}
	}
}

// mayPrecedeImposedFork reports whether write is from before a forced failover that has given the child its slots.
func (c *counters) mayPrecedeImposedFork(child int, write counterWrite) bool {
	sp := c.shards[child].clusterShard.creation
	return sp.oracle.isImposed && write.position.Epoch.Generation() < sp.request.ChildEpoch.Generation()
}

// checkIncrements takes the writes of key in the history of its last owner. With hasLoss, a forced failover may have removed acknowledged ones.
func (c *counters) checkIncrements(key string, owner *simulation, writes []counterWrite, hasLoss bool) {
	executed, previous := map[*increment]counterWrite{}, int64(0)
	for _, write := range writes {
		index := write.value - previous - firstAmount
		if index < 0 || index >= int64(len(c.increments)) || c.increments[index].key != key {
			owner.failf("conservation", "frame=%s changes key=%s by %d, which no request has asked for", write.position, key, write.value-previous)
		}
		if earlier, isRepeated := executed[c.increments[index]]; isRepeated {
			owner.failf("exactly-once", "request=%q is executed in frame=%s and in frame=%s", c.increments[index].text, earlier.position, write.position)
		}
		executed[c.increments[index]], previous = write, write.value
	}
	if hasLoss {
		return
	}
	ownership := owner.findPrimary().process.progress.CommittedOwnership
	for _, sent := range c.increments {
		write, isExecuted := executed[sent]
		if sent.key != key || sent.acknowledgedAt == 0 {
			continue
		}
		if c.statistics["checked_increment"]++; !isExecuted {
			owner.failf("P1", "request=%q has tokens=%v, and is not in the history", sent.text, sent.tokens)
		}
		for _, token := range sent.tokens {
			// The token of a retry may name a later configuration frame.
			if token.Sequence > write.sequence && c.shards[token.Shard].hasLostConfiguration(token.GTID) {
				continue
			}
			id, isValid := token.GTID, token.Shard == owner.clusterShard.shardIndex
			if !isValid {
				id, isValid = ownership.TranslateToken(token)
			}
			if !isValid || id.Sequence < write.sequence || owner.checker.findEpoch(id.Sequence) != id.Epoch {
				owner.failf("H7", "token=%s of request=%q becomes gtid=%s, which does not cover sequence=%d in the history", token, sent.text, id, write.sequence)
			}
		}
		for _, read := range c.reads {
			if read.key == key && read.sentAt > sent.acknowledgedAt && read.value < write.value {
				owner.failf("P3", "a read of key=%s at time=%s has value=%d, after value=%d was acknowledged", key, read.sentAt, read.value, write.value)
			}
		}
	}
}

// hasLostConfiguration reports whether id ends a committed configuration frame that a forced failover has removed.
func (s *simulation) hasLostConfiguration(id gtid.GTID) bool {
	hasFrame := func(b *branch) bool {
		return int(id.Sequence) < len(b.history) && b.history[id.Sequence].GTID == id && s.checker.configurations[b.history[id.Sequence]] != ""
	}
	return slices.ContainsFunc(s.checker.branches, hasFrame) && !hasFrame(s.checker.branch)
}
