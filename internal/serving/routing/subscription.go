package routing

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/hashslot"
)

// A subscription is a connection that blocks in CASCADE.ROUTES, and so learns of every shard. A Cluster has one to a
// seed. It also has one to a relay or reader of each region, since voters that a forced failover has replaced
// may still answer, and know nothing of it (journal/route-subscription.md).

const (
	// subscriptionDuration is the timeout of one CASCADE.ROUTES.
	subscriptionDuration = 10 * time.Second
	// subscriptionInterval makes the changes of many shards arrive together.
	subscriptionInterval = 400 * time.Millisecond
	// pollInterval paces the queries to a node of release 0.4.0, which has no subscriptions.
	pollInterval = time.Second
)

// listSeedsAndMembers returns the seeds, and as many other nodes in case that those have left the cluster.
func (c *Cluster) listSeedsAndMembers() []string {
	members := shuffle(c.listMemberAddresses(func(Member) bool { return true }))
	return slices.Concat(shuffle(slices.Clone(c.seedAddresses)), members[:min(len(members), len(c.seedAddresses))])
}

// listReplicas returns a random relay or reader of region. After a forced failover, the region may have only voters.
func (c *Cluster) listReplicas(region string) []string {
	replicas := c.listMemberAddresses(func(member Member) bool { return member.Region == region && !member.IsVoter() })
	return shuffle(replicas)[:min(len(replicas), 1)]
}

func shuffle(addresses []string) []string {
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses
}

// subscribe keeps a subscription to one of the nodes that listAddresses returns, until the Cluster is closed.
func (c *Cluster) subscribe(listAddresses func() []string) {
	var backoff redialBackoff
	var addresses []string
	for ; c.ctx.Err() == nil; wakeup.Sleep(c.ctx, backoff.recordFailure()) {
		if len(addresses) == 0 {
			addresses = listAddresses()
		}
		if len(addresses) > 0 {
			if c.followNode(addresses[0]) {
				backoff = redialBackoff{}
			}
			addresses = addresses[1:]
		}
	}
}

// followNode applies the routes of the node at address until its connection fails. It reports whether it has received any.
func (c *Cluster) followNode(address string) (hasReceived bool) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	socket, err := c.dialer.connect(ctx, address, c.identity)
	// received is nil unless the node has no subscriptions.
	var received map[int]shardDescription
	for ; err == nil && ctx.Err() == nil; hasReceived = hasReceived || err == nil {
		var changes map[int]shardDescription
		if received != nil {
			changes, err = c.pollRoutes(socket, received)
		} else if changes, err = c.waitForRoutes(socket); err != nil && strings.Contains(err.Error(), "unknown command") {
			received = map[int]shardDescription{}
			changes, err = c.pollRoutes(socket, received)
		}
		for shardIndex, description := range changes {
			// The first reply may come from a node that lacks the store. The shard's own voters know better.
			if hasReceived || !c.hasVoterDescribed(shardIndex, description) {
				c.applyDescription(shardIndex, description)
			}
		}
		if received != nil {
			wakeup.Sleep(ctx, pollInterval)
		} else if err == nil && len(changes) > 0 {
			wakeup.Sleep(ctx, AddJitter(subscriptionInterval))
		}
	}
	return hasReceived
}

// hasVoterDescribed reports whether a connected primary, of an epoch that is not below that of description, lists the shard's members.
func (c *Cluster) hasVoterDescribed(shardIndex int, description shardDescription) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	d := c.discoveries[shardIndex]
	return d != nil && description.epoch <= c.descriptions[shardIndex].epoch && d.isConnected(d.shard.GetPrimary())
}

// waitForRoutes returns the shards that have changed since the last call on socket, and at first all.
func (c *Cluster) waitForRoutes(socket net.Conn) (map[int]shardDescription, error) {
	replies, err := exchangeCommands(socket, subscriptionDuration+c.dialer.getResponseTimeout(),
		[]string{"CASCADE.ROUTES", fmt.Sprint(subscriptionDuration.Milliseconds())})
	if err != nil {
		return nil, err
	}
	fields, err := ParseArray(DecodeReply(replies[0]), 1)
	if err != nil {
		return nil, err
	}
	slotsText, _ := fields[0].ToString() // Another type counts as absent.
	c.mergeSlots(slotsText)
	changes := map[int]shardDescription{}
	for fields = fields[1:]; len(fields) >= 2; fields = fields[2:] {
		shardIndex, indexErr := fields[0].AsInt64()
		description, err := parseDescription(valkey.NewResult(fields[1], nil))
		if err := errors.Join(indexErr, err); err != nil || shardIndex < 0 || shardIndex >= hashslot.Count {
			return nil, fmt.Errorf("invalid route of shard=%d: %w", shardIndex, err)
		}
		changes[int(shardIndex)] = description
	}
	return changes, nil
}

// pollRoutes returns the shards in use whose descriptions differ from those in received, and updates that.
func (c *Cluster) pollRoutes(socket net.Conn, received map[int]shardDescription) (map[int]shardDescription, error) {
	discoveries := c.listDiscoveries()
	commands := [][]string{{"PING"}}
	for _, d := range discoveries {
		commands = append(commands, formatRouteCommand(d.shard.index))
	}
	replies, err := exchangeCommands(socket, c.dialer.getResponseTimeout(), commands...)
	if err != nil {
		return nil, err
	}
	changes := map[int]shardDescription{}
	for index, d := range discoveries {
		description, err := parseRouteReply(replies[index+1])
		if err != nil {
			return nil, err
		}
		if previous := received[d.shard.index]; description.epoch != previous.epoch || !slices.Equal(description.members, previous.members) {
			changes[d.shard.index], received[d.shard.index] = description, description
		}
	}
	return changes, nil
}
