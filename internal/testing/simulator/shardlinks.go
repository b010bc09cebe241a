package simulator

import "time"

// clientSide stands for the clients where a shard's index is expected.
const clientSide = -1

// shardLinks carries the messages between shards, and between clients and shards. It is independent
// of each shard's own network, so a primary that has lost its voters still reaches the others.
type shardLinks struct {
	*cluster
	// cutUntil is the time until which a link drops everything, by sender and receiver.
	cutUntil                                                map[[2]int]time.Duration
	lossProbability, duplicateProbability, delayProbability float64
	// addedLatency bounds a random part of each message's delay.
	addedLatency time.Duration
	isHealed     bool
}

// startFaults loses, repeats and delays messages, and cuts links in one direction, until heal.
func (l *shardLinks) startFaults() {
	l.lossProbability = drawElement(l.random, 0, 0.02, 0.2)
	l.duplicateProbability = drawElement(l.random, 0, 0.05, 0.3)
	l.delayProbability = drawElement(l.random, 0, 0.02, 0.2)
	interval := drawElement(l.random, 2*time.Second, 10*time.Second, time.Hour)
	var cutLink func()
	cutLink = func() {
		if !l.isHealed {
			link, duration := [2]int{l.random.IntN(len(l.shards)), l.random.IntN(len(l.shards))}, l.drawSkewedDuration(maxFaultDuration)
			l.tracef("FAULT", "cut the link from shard=%d to shard=%d duration=%s", link[0], link[1], duration)
			l.statistics["fault_shard_link"]++
			l.cutUntil[link] = l.now + duration
			l.schedule(l.drawDuration(0, interval), cutLink)
		}
	}
	l.schedule(l.drawDuration(0, interval), cutLink)
}

func (l *shardLinks) heal() { *l = shardLinks{cluster: l.cluster, isHealed: true} }

// transmit calls deliver zero, one or two times, each after its own delay.
func (l *shardLinks) transmit(fromShard, toShard int, deliver func()) {
	if l.now < l.cutUntil[[2]int{fromShard, toShard}] || l.drawChance(l.lossProbability) {
		return
	}
	delay := l.drawDuration(100*time.Microsecond, 2*time.Millisecond+l.addedLatency)
	if l.drawChance(l.delayProbability) {
		delay = l.drawSkewedDuration(maxMessageDelay)
	}
	l.schedule(delay, deliver)
	if l.drawChance(l.duplicateProbability) {
		l.schedule(l.drawSkewedDuration(maxMessageDelay), deliver)
	}
}

// transmitToShard calls handle on the process, if any, that runs on the receiver when the message arrives.
func (l *shardLinks) transmitToShard(fromShard, toShard int, handle func(*server)) {
	receiver := l.drawReceiver(toShard)
	l.transmit(fromShard, toShard, func() {
		if p := receiver.getRunningProcess(); p != nil {
			p.step(func() { handle(p.server) })
		}
	})
}
