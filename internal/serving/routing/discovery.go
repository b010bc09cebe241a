package routing

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/gtid"
)

const (
	// minRefreshInterval separates the queries for the members of one shard.
	minRefreshInterval = 500 * time.Millisecond
	// The timeout of one CASCADE.WAITPRIMARY is minWatchDuration, and watchDurationPerShard more for each shard in use beyond
	// shortWatchShardCount. A client thus costs a fleet of any size about two requests a second.
	minWatchDuration      = 2 * time.Second
	watchDurationPerShard = 3 * time.Second
	shortWatchShardCount  = 4
	// watchGrace is how much later the reply may come before the connection is replaced.
	watchGrace = time.Second
)

// discovery keeps one Shard current. It blocks in CASCADE.WAITPRIMARY on every voter, so
// the winner of an election announces itself, and no timeout is needed to leave a silent primary.
type discovery struct {
	cluster *Cluster
	shard   *Shard
	members atomic.Pointer[[]Member]
	// described is closed once members is set.
	described chan struct{}
	// connectedVoters maps the address of each voter whose watchVoter is connected to its *voterWatch.
	connectedVoters sync.Map
	// watchers stops the watchVoter of each address. Cluster.mutex guards it.
	watchers map[string]context.CancelFunc
}

// voterWatch is a connection that blocks in CASCADE.WAITPRIMARY.
type voterWatch struct {
	close context.CancelFunc
	// epoch is the argument of the last command.
	epoch atomic.Uint64
	// overdueCount counts the checks since the last reply that have expected one.
	overdueCount atomic.Int32
}

func (d *discovery) getMembers() []Member {
	if members := d.members.Load(); members != nil {
		return *members
	}
	return nil
}

// listKnownAddresses returns the voters' addresses, followed by the configured ones.
// Until the shard is described, the voters of other shards stand in for its own.
func (d *discovery) listKnownAddresses() []string {
	if d.getMembers() == nil {
		return slices.Concat(d.cluster.listMemberAddresses(Member.IsVoter), d.cluster.seedAddresses)
	}
	return slices.Concat(d.shard.listVoters(), d.cluster.seedAddresses)
}

// refreshMembers describes the shard unless a subscription has done so, and again while its requests fail.
func (d *discovery) refreshMembers(ctx context.Context) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, AddJitter(minRefreshInterval)) {
		if d.getMembers() != nil {
			select {
			case <-d.shard.refreshRequests:
			case <-ctx.Done():
			}
			if d.cluster.refreshLimiter.Wait(ctx) != nil {
				return
			}
		}
		if description, err := d.cluster.describeShard(ctx, d.shard.index, d.listKnownAddresses()); err == nil {
			d.cluster.applyDescription(d.shard.index, description)
		}
	}
}

// applyDescription needs Cluster.mutex. The child of a canceled split has no members.
func (d *discovery) applyDescription(description shardDescription) {
	voters := description.listVoters()
	d.shard.SetVoters(voters)
	d.shard.PublishPrimary(description.epoch, description.primary)
	if len(description.members) > 0 && d.members.Swap(&description.members) == nil {
		close(d.described)
	}
	for address, stop := range d.watchers {
		if !slices.Contains(voters, address) {
			stop()
			delete(d.watchers, address)
		}
	}
	for _, address := range voters {
		if d.watchers[address] == nil {
			d.watchers[address] = d.startWatcher(address)
		}
	}
}

func (d *discovery) startWatcher(address string) (stop context.CancelFunc) {
	ctx, stop := context.WithCancel(d.cluster.ctx)
	go func() {
		for backoff := (redialBackoff{}); ctx.Err() == nil; {
			replaced := d.shard.route.Load().replaced
			if d.watchVoter(ctx, address) {
				backoff = redialBackoff{}
			}
			// A failure to reach the primary is reported, and the voters act only on reports without a gap.
			if address == d.shard.GetPrimary() && len(d.listConnectedVoters()) > 0 {
				backoff = redialBackoff{}
			}
			select {
			case <-replaced:
				wakeup.Sleep(ctx, AddJitter(minRedialDelay))
			case <-time.After(backoff.recordFailure()):
			case <-ctx.Done():
			}
		}
	}()
	return stop
}

// watchVoter publishes the primaries, voters and splits that the voter at address learns of, until its connection fails.
func (d *discovery) watchVoter(ctx context.Context, address string) (hasAnswered bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	socket, err := d.cluster.dialer.connect(ctx, address, d.cluster.identity)
	if route := d.shard.route.Load(); err != nil && address == route.address && !errors.As(err, new(*RejectionError)) {
		d.reportUnreachable(ctx, route)
	}
	if err != nil {
		return false
	}
	watch := &voterWatch{close: cancel}
	d.connectedVoters.Store(address, watch)
	defer d.connectedVoters.CompareAndDelete(address, watch)
	d.shard.notifyStreams()
	// The first call does not block. Later ones also end when the voters or the slots differ from the last description.
	var last shardDescription
	for timeout := time.Duration(0); ; timeout, hasAnswered = d.cluster.computeWatchDuration(), true {
		routeReply, err := d.waitForPrimary(socket, watch, timeout)
		if err != nil {
			return hasAnswered
		}
		description, err := parseRouteReply(routeReply)
		if err != nil { // A node without routes still knows its primary.
			continue
		}
		// Only a change counts, so that a voter with outdated routes does not keep undoing what the others report.
		voters := description.listVoters()
		switch hasChanged := !slices.Equal(description.members, last.members) || description.primary != last.primary; {
		case hasChanged && (last.members != nil && !slices.Equal(voters, last.listVoters()) || slices.Equal(voters, d.shard.listVoters())):
			d.cluster.applyDescription(d.shard.index, description)
		case last.members == nil:
			d.shard.RequestRefresh()
		}
		d.cluster.mergeSlots(description.slotsText)
		last = description
	}
}

func (c *Cluster) computeWatchDuration() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.discoveries) <= shortWatchShardCount {
		return minWatchDuration
	}
	duration := minWatchDuration + time.Duration(len(c.discoveries)-shortWatchShardCount)*watchDurationPerShard
	return duration/2 + rand.N(duration)
}

// checkWatches replaces a watch that has been silent for minWatchDuration although it should have had a reply: it has missed
// an election, or its node is the primary and leaves requests unanswered. A long CASCADE.WAITPRIMARY thus delays no report.
func (c *Cluster) checkWatches() {
	const checkInterval = time.Second
	for wakeup.Sleep(c.ctx, checkInterval) {
		for _, d := range c.listDiscoveries() {
			route, isPrimarySilent := d.shard.route.Load(), d.shard.isReplyDue.Load()
			for address, value := range d.connectedVoters.Range {
				watch := value.(*voterWatch)
				if watch.epoch.Load() >= uint64(route.epoch) && (!isPrimarySilent || address != route.address) || d.shard.hasReplied.Load() && address == route.address {
					watch.overdueCount.Store(0)
				} else if time.Duration(watch.overdueCount.Add(1))*checkInterval > minWatchDuration+watchGrace {
					watch.close()
				}
			}
			d.shard.hasReplied.Store(false)
		}
	}
}

func (d *discovery) listConnectedVoters() []string {
	return slices.DeleteFunc(slices.Clone(d.shard.listVoters()), func(address string) bool { return !d.isConnected(address) })
}

func (d *discovery) isConnected(address string) bool {
	_, isConnected := d.connectedVoters.Load(address)
	return isConnected
}

// reportUnreachable tells a connected voter that the primary of route accepts no connection from here.
// The primary then gives up its role, a busy one only for an account that may write. The next failure repeats the report.
func (d *discovery) reportUnreachable(ctx context.Context, route *route) {
	others := d.listConnectedVoters()
	if len(others) == 0 {
		return
	}
	var identities []Identity
	for user, writer := range d.shard.blockedWriters.Range {
		if user != d.cluster.identity.User {
			identities = append(identities, writer.(Identity))
		}
	}
	identities = append(identities, d.cluster.identity)
	// A voter drops a report that closely follows another, so consecutive ones go to different voters.
	firstIndex := rand.IntN(len(others))
	for index, identity := range identities {
		if socket, err := d.cluster.dialer.connect(ctx, others[(firstIndex+index)%len(others)], identity); err == nil {
			_, _ = exchangeCommands(socket, watchGrace, []string{"CASCADE.UNREACHABLE", fmt.Sprint(uint64(route.epoch))})
		}
	}
}

// waitForPrimary publishes the reply to one CASCADE.WAITPRIMARY, and returns that to a CASCADE.ROUTE behind it.
func (d *discovery) waitForPrimary(socket net.Conn, watch *voterWatch, timeout time.Duration) (routeReply []byte, err error) {
	knownEpoch := d.shard.route.Load().epoch
	watch.epoch.Store(uint64(knownEpoch))
	watch.overdueCount.Store(0)
	replies, err := exchangeCommands(socket, max(timeout, minWatchDuration)+watchGrace,
		[]string{"CASCADE.WAITPRIMARY", fmt.Sprint(uint64(knownEpoch)), fmt.Sprint(timeout.Milliseconds())}, formatRouteCommand(d.shard.index))
	if err != nil {
		return nil, err
	}
	return replies[1], d.publishReply(replies[0], knownEpoch)
}

func (d *discovery) publishReply(reply []byte, knownEpoch gtid.Epoch) error {
	fields, err := ParseArray(DecodeReply(reply), 3)
	if err != nil {
		return err
	}
	shardIndex, shardErr := fields[0].AsInt64()
	epoch, epochErr := fields[1].AsUint64()
	address, addressErr := fields[2].ToString()
	switch err := errors.Join(shardErr, epochErr, addressErr); {
	case err != nil:
		return err
	case int(shardIndex) != d.shard.index:
		return fmt.Errorf("the node serves shard=%d, expected %d", shardIndex, d.shard.index)
	case gtid.Epoch(epoch) > knownEpoch && address == "":
		return fmt.Errorf("the node does not know the primary of epoch=%d", epoch)
	}
	d.shard.PublishPrimary(gtid.Epoch(epoch), address)
	if len(fields) > 3 {
		candidate, _ := fields[3].ToString()
		d.shard.PublishCandidate(gtid.Epoch(epoch), candidate)
	}
	return nil
}
