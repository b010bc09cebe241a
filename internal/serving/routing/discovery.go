package routing

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/hedge"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
)

const (
	// The member list is refreshed every maxRefreshInterval, and up to once per
	// minRefreshInterval while requests fail.
	minRefreshInterval = 500 * time.Millisecond
	maxRefreshInterval = 30 * time.Second
	// hedgeDelay is how long a query waits before it asks one more node.
	hedgeDelay = 200 * time.Millisecond
	// surveyTimeout allows for the handshakes with a distant region.
	surveyTimeout = 2 * time.Second
	// outageSurveyInterval is the time between surveys while the primary is not connected.
	outageSurveyInterval = time.Second
	// watchDuration is the timeout of one CASCADE.WAITPRIMARY, and watchGrace
	// how much later the reply may come before the connection is replaced.
	watchDuration = 2 * time.Second
	watchGrace    = time.Second
	// redialInterval is the delay before a lost connection to a voter is opened again.
	redialInterval = 250 * time.Millisecond
)

// Member is a node of a shard.
type Member struct {
	Address, Role, Region string
}

// IsVoter reports whether the member can become the primary.
func (m Member) IsVoter() bool { return m.Role == "voter" }

// discovery keeps one Shard current. It blocks in CASCADE.WAITPRIMARY on every voter, so
// the winner of an election announces itself, and no timeout is needed to leave a silent primary.
type discovery struct {
	cluster *Cluster
	shard   *Shard
	members atomic.Pointer[[]Member]
	// described is closed once members is set.
	described chan struct{}
	// connectedVoters maps the address of each voter whose watchVoter is connected to its net.Conn.
	connectedVoters sync.Map

	mutex sync.Mutex
	// watchers stops the watchVoter of each address.
	watchers map[string]context.CancelFunc
	// describedEpoch is that of members.
	describedEpoch gtid.Epoch
}

func startDiscovery(cluster *Cluster, shard *Shard) *discovery {
	d := &discovery{cluster: cluster, shard: shard, described: make(chan struct{}), watchers: map[string]context.CancelFunc{}}
	go d.refreshMembers(cluster.ctx)
	go d.surveyDuringOutages(cluster.ctx)
	return d
}

func (d *discovery) getMembers() []Member {
	if members := d.members.Load(); members != nil {
		return *members
	}
	return nil
}

// listKnownAddresses returns the voters' addresses, followed by the configured ones. Until
// the shard is described, the nodes that Connect learned of stand in for its voters.
func (d *discovery) listKnownAddresses() []string {
	if d.getMembers() == nil {
		return slices.Concat(listAddresses(d.cluster.firstMembers), d.cluster.seedAddresses)
	}
	return slices.Concat(d.shard.listVoters(), d.cluster.seedAddresses)
}

func listAddresses(members []Member) (addresses []string) {
	for _, member := range members {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

func (d *discovery) refreshMembers(ctx context.Context) {
	for ctx.Err() == nil {
		description, err := d.cluster.describeShard(ctx, d.shard.index, d.listKnownAddresses())
		if err != nil && d.getMembers() != nil { // A forced failover may have made relays or readers the voters.
			description, err = d.cluster.describeShard(ctx, d.shard.index, listAddresses(d.getMembers()))
		}
		if err == nil {
			d.applyDescription(ctx, description)
			d.surveyRegions(ctx)
		}
		if wakeup.Sleep(ctx, minRefreshInterval) && err == nil {
			select {
			case <-d.shard.refreshRequests:
			case <-time.After(maxRefreshInterval):
			case <-ctx.Done():
			}
		}
	}
}

// surveyDuringOutages finds the primary of a forced failover while refreshMembers waits for silent voters.
func (d *discovery) surveyDuringOutages(ctx context.Context) {
	for wakeup.Sleep(ctx, outageSurveyInterval) {
		if d.getMembers() != nil && !d.isConnected(d.shard.GetPrimary()) {
			go d.surveyRegions(ctx) // A silent node must not delay the next survey.
		}
	}
}

// surveyRegions asks a seed, and a relay or reader of each region, for a newer epoch. Voters that
// a forced failover has replaced may still answer, and know nothing of it.
func (d *discovery) surveyRegions(ctx context.Context) {
	members, seeds := d.getMembers(), d.cluster.seedAddresses
	addressByRegion := map[string]string{}
	for _, index := range rand.Perm(len(members)) {
		if !members[index].IsVoter() {
			addressByRegion[members[index].Region] = members[index].Address
		}
	}
	addresses := append(slices.Collect(maps.Values(addressByRegion)), seeds[rand.N(len(seeds))])
	survey, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	descriptions := make(chan shardDescription, len(addresses))
	for _, address := range addresses {
		go func() {
			description, _ := d.cluster.queryDescription(survey, d.shard.index, address) // A failure has epoch 0.
			descriptions <- description
		}()
	}
	for range addresses {
		if description := <-descriptions; description.epoch > d.getDescribedEpoch() {
			d.applyDescription(ctx, description)
		}
	}
}

func (d *discovery) getDescribedEpoch() gtid.Epoch {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.describedEpoch
}

func (d *discovery) applyDescription(ctx context.Context, description shardDescription) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.getMembers() != nil && description.epoch < d.describedEpoch {
		return
	}
	d.describedEpoch = description.epoch
	voters := description.listVoters()
	d.shard.SetVoters(voters)
	d.shard.PublishPrimary(description.epoch, description.primary)
	if d.members.Swap(&description.members) == nil {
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
			d.watchers[address] = d.startWatcher(ctx, address)
		}
	}
}

func (d *discovery) startWatcher(ctx context.Context, address string) (stop context.CancelFunc) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for ctx.Err() == nil {
			d.watchVoter(ctx, address)
			wakeup.Sleep(ctx, redialInterval)
		}
	}()
	return stop
}

// watchVoter publishes the primaries and voters that the voter at address learns of, until its connection fails.
func (d *discovery) watchVoter(ctx context.Context, address string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	socket, err := d.cluster.dialer.connect(ctx, address, d.cluster.identity)
	if route := d.shard.route.Load(); err != nil && address == route.address && !errors.As(err, new(*RejectionError)) {
		d.reportUnreachable(ctx, route)
	}
	if err != nil {
		return
	}
	d.connectedVoters.Store(address, socket)
	defer d.connectedVoters.CompareAndDelete(address, socket)
	// The first call does not block. Later ones also end when the voters differ from the last list.
	var listed []string
	for timeout := time.Duration(0); ; timeout = watchDuration {
		routeReply, err := d.waitForPrimary(socket, timeout)
		if err != nil {
			return
		}
		description, err := parseDescription(routeReply)
		if err != nil { // A node without routes still knows its primary.
			continue
		}
		// Only a change counts, so that a voter with outdated routes does not keep undoing what the others report.
		voters := description.listVoters()
		if listed == nil && !slices.Equal(voters, d.shard.listVoters()) {
			d.shard.RequestRefresh()
		} else if listed != nil && !slices.Equal(voters, listed) {
			d.applyDescription(d.cluster.ctx, description)
		}
		listed = voters
	}
}

func (d *discovery) isConnected(address string) bool {
	_, isConnected := d.connectedVoters.Load(address)
	return isConnected
}

// reportUnreachable tells a connected voter that the primary of route accepts no connection from here.
// The primary then gives up its role, a busy one only for an account that may write. The next failure repeats the report.
func (d *discovery) reportUnreachable(ctx context.Context, route *route) {
	others := slices.DeleteFunc(slices.Clone(d.shard.listVoters()), func(address string) bool { return !d.isConnected(address) })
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
func (d *discovery) waitForPrimary(socket net.Conn, timeout time.Duration) (routeReply []byte, err error) {
	knownEpoch := d.shard.route.Load().epoch
	replies, err := exchangeCommands(socket, watchDuration+watchGrace,
		[]string{"CASCADE.WAITPRIMARY", fmt.Sprint(uint64(knownEpoch)), fmt.Sprint(timeout.Milliseconds())}, []string{"CASCADE.ROUTE", strconv.Itoa(d.shard.index)})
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

// shardDescription is a reply to CASCADE.ROUTE.
type shardDescription struct {
	shardCount int
	epoch      gtid.Epoch
	primary    string
	members    []Member
}

func (d shardDescription) listVoters() (addresses []string) {
	for _, member := range d.members {
		if member.IsVoter() {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}

// describeShard returns the first answer to CASCADE.ROUTE. It starts at a random
// address, and moves on after a failure or hedgeDelay.
func (c *Cluster) describeShard(ctx context.Context, shardIndex int, addresses []string) (shardDescription, error) {
	policy := hedge.Policy{TargetCount: len(addresses), MaxAttempts: len(addresses), Preferred: new(atomic.Int32), Delay: hedgeDelay}
	policy.Preferred.Store(rand.Int32N(1 << 16))
	return hedge.Do(ctx, policy, func(ctx context.Context, index int) (shardDescription, error) {
		description, err := c.queryDescription(ctx, shardIndex, addresses[index])
		if err != nil {
			err = fmt.Errorf("describe shard=%d at address=%s: %w", shardIndex, addresses[index], err)
		}
		return description, err
	})
}

func (c *Cluster) queryDescription(ctx context.Context, shardIndex int, address string) (shardDescription, error) {
	socket, err := c.dialer.connect(ctx, address, c.identity)
	if err != nil {
		return shardDescription{}, err
	}
	replies, err := exchangeCommands(socket, c.dialer.getResponseTimeout(), []string{"CASCADE.ROUTE", strconv.Itoa(shardIndex)})
	if err != nil {
		return shardDescription{}, err
	}
	return parseDescription(replies[0])
}

func parseDescription(reply []byte) (shardDescription, error) {
	fields, err := ParseArray(DecodeReply(reply), 4)
	if err != nil {
		return shardDescription{}, err
	}
	shardCount, countErr := fields[0].AsInt64()
	epoch, epochErr := fields[1].AsUint64()
	primary, primaryErr := fields[2].ToString()
	entries, entriesErr := fields[3].ToArray()
	if err := errors.Join(countErr, epochErr, primaryErr, entriesErr); err != nil {
		return shardDescription{}, err
	}
	if shardCount < 1 || shardCount > hashslot.Count || len(entries) == 0 {
		return shardDescription{}, fmt.Errorf("invalid reply: shard_count=%d member_count=%d", shardCount, len(entries))
	}
	description := shardDescription{shardCount: int(shardCount), epoch: gtid.Epoch(epoch), primary: primary}
	for _, entry := range entries {
		labels, err := entry.AsStrSlice()
		if err != nil || len(labels) < 3 {
			return shardDescription{}, fmt.Errorf("invalid member %s: expected address, role and region", entry.String())
		}
		description.members = append(description.members, Member{Address: labels[0], Role: labels[1], Region: labels[2]})
	}
	return description, nil
}
