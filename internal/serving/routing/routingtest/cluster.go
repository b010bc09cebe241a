// Package routingtest provides an in-memory cluster, for tests under testing/synctest.
package routingtest

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/routing"
)

// Replies of a Handler that are not sent.
const (
	StaySilent      = "stay silent"
	CloseConnection = "close connection"
)

// Handler returns the encoded reply of the node at address to a command.
type Handler func(address string, command []string) string

// Members lists the nodes, each of which belongs to every shard. The first is the initial primary.
var Members = []routing.Member{
	{Address: "voter1:1", Role: "voter", Region: "home"}, {Address: "voter2:1", Role: "voter", Region: "home"},
	{Address: "voter3:1", Role: "voter", Region: "home"}, {Address: "voter4:1", Role: "voter", Region: "home"},
	{Address: "voter5:1", Role: "voter", Region: "home"}, {Address: "relay1:1", Role: "relay", Region: "east"},
	{Address: "reader1:1", Role: "reader", Region: "east"}, {Address: "reader2:1", Role: "reader", Region: "west"},
}

// State is what a test may read and change, inside Cluster.Update.
type State struct {
	// IsPaused holds the addresses that keep their connections open and answer nothing.
	IsPaused map[string]bool
	// A command that is sent before PartitionEnd arrives then, unless its connection has been closed.
	PartitionEnd time.Time
	// LinkDelay is the time that a command takes to arrive.
	LinkDelay time.Duration
	// HasLargeRequests is what INFO reports.
	HasLargeRequests bool
	// LacksSubscriptions makes the nodes refuse CASCADE.ROUTES, as release 0.4.0 does.
	LacksSubscriptions bool
	// ClosesVoterConnections makes each voter close a connection in place of a reply.
	ClosesVoterConnections bool
	// DialDelay is the time that connecting takes.
	DialDelay time.Duration
	// ForeignAddress belongs to another cluster.
	ForeignAddress string
	// PromotedAddress, unless empty, is the only voter after a forced failover that the old voters know nothing of.
	PromotedAddress string
	// Password is the only one that the nodes accept. It starts as "secret".
	Password string
	// DialCount counts the connections so far.
	DialCount int
	// OpenCounts counts the open connections of each address.
	OpenCounts map[string]int
}

// Cluster answers handshakes and discovery itself, and passes other commands to a Handler.
type Cluster struct {
	ctx        context.Context
	shardCount int
	newHandler func() Handler

	mutex     sync.Mutex
	state     State
	epoch     int
	primary   string
	published chan struct{}
	members   []routing.Member
	// promoted is closed when members changes.
	promoted chan struct{}
	// routesChanged is closed when any reply to CASCADE.ROUTE changes.
	routesChanged chan struct{}
	slots         *hashslot.Map
	// sources maps each child to its source.
	sources map[int]int
}

// NewCluster returns a cluster that lasts until ctx ends, and calls newHandler for each connection.
func NewCluster(ctx context.Context, shardCount int, newHandler func() Handler) *Cluster {
	return &Cluster{
		ctx: ctx, shardCount: shardCount, newHandler: newHandler, state: State{IsPaused: map[string]bool{}, OpenCounts: map[string]int{}, Password: "secret"},
		epoch: 1, primary: Members[0].Address, published: make(chan struct{}), members: Members, promoted: make(chan struct{}),
		routesChanged: make(chan struct{}), slots: hashslot.NewEvenMap(shardCount), sources: map[int]int{},
	}
}

// Update calls change under the cluster's mutex.
func (c *Cluster) Update(change func(*State)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	promotedAddress := c.state.PromotedAddress
	if change(&c.state); c.state.PromotedAddress != promotedAddress {
		c.notifySubscribersLocked()
	}
}

func (c *Cluster) notifySubscribersLocked() {
	close(c.routesChanged)
	c.routesChanged = make(chan struct{})
}

// AnnounceSplit adds the shard child, without slots.
func (c *Cluster) AnnounceSplit(source, child int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sources[child] = source
	c.notifySubscribersLocked()
}

// Fork gives ranges to an announced child, which ends each CASCADE.WAITPRIMARY in progress.
func (c *Cluster) Fork(child int, ranges hashslot.Ranges) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.promoted)
	c.slots, c.promoted = c.slots.Assign(child, ranges), make(chan struct{})
	c.notifySubscribersLocked()
}

// Pause adds addresses to State.IsPaused.
func (c *Cluster) Pause(addresses ...string) {
	for _, address := range addresses {
		c.Update(func(state *State) { state.IsPaused[address] = true })
	}
}

// Publish starts an epoch of primary in every shard.
func (c *Cluster) Publish(primary string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.published)
	c.epoch, c.primary, c.published = c.epoch+1, primary, make(chan struct{})
	c.notifySubscribersLocked()
}

// AddVoter adds a voter to every shard, which ends each CASCADE.WAITPRIMARY in progress.
func (c *Cluster) AddVoter(address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.promoted)
	c.members, c.promoted = append(slices.Clone(c.members), routing.Member{Address: address, Role: "voter", Region: "east"}), make(chan struct{})
	c.notifySubscribersLocked()
}

// Dial is the routing.Dialer.Dial of the cluster.
func (c *Cluster) Dial(ctx context.Context, address string) (net.Conn, error) {
	var delay time.Duration
	c.Update(func(state *State) { delay = state.DialDelay })
	if delay > 0 && !wakeup.Sleep(ctx, delay) {
		return nil, ctx.Err()
	}
	c.Update(func(state *State) { state.DialCount++; state.OpenCounts[address]++ })
	clientEnd, nodeEnd := net.Pipe()
	commands := make(chan sentCommand, 1024) // Stands in for the socket buffer.
	go func() {
		readCommands(c.ctx, nodeEnd, commands)
		c.Update(func(state *State) { state.OpenCounts[address]-- })
	}()
	go c.serveCommands(address, nodeEnd, commands)
	return clientEnd, nil
}

type sentCommand struct {
	arguments []string
	sentAt    time.Time
}

func readCommands(ctx context.Context, socket net.Conn, commands chan<- sentCommand) {
	defer close(commands)
	var request resp.Request
	for reader := resp.NewReader(socket); reader.ReadRequest(&request) == nil; {
		var command []string
		for _, argument := range request.Arguments {
			command = append(command, string(argument))
		}
		select {
		case commands <- sentCommand{command, time.Now()}:
		case <-ctx.Done():
		}
	}
}

func (c *Cluster) serveCommands(address string, socket net.Conn, commands <-chan sentCommand) {
	defer socket.Close()
	handle, sentRoutes := c.newHandler(), ""
	for command := range commands {
		if !c.crossPartition(socket, command.sentAt) {
			return
		}
		var reply string
		var isPaused bool
		if command.arguments[0] == "CASCADE.ROUTES" {
			reply = c.waitForRoutes(address, command.arguments[1], &sentRoutes)
		} else {
			reply = c.answer(address, command.arguments, handle)
		}
		if c.Update(func(state *State) {
			isPaused = state.IsPaused[address]
			if state.ClosesVoterConnections && strings.HasPrefix(address, "voter") {
				reply = CloseConnection
			}
		}); reply == StaySilent || isPaused {
			<-c.ctx.Done()
			return
		}
		if reply == CloseConnection {
			return
		}
		if _, err := socket.Write([]byte(reply)); err != nil {
			return
		}
	}
}

// waitForRoutes answers CASCADE.ROUTES with every shard, once any differs from sent.
func (c *Cluster) waitForRoutes(address, timeoutText string, sent *string) string {
	timeoutMs, _ := strconv.Atoi(timeoutText)
	for expired := time.After(time.Duration(timeoutMs) * time.Millisecond); ; {
		c.mutex.Lock()
		changed, slots, children, lacksSubscriptions := c.routesChanged, c.slots, slices.Sorted(maps.Keys(c.sources)), c.state.LacksSubscriptions
		c.mutex.Unlock()
		if lacksSubscriptions {
			return "-ERR unknown command 'CASCADE.ROUTES'\r\n"
		}
		slotsText, _ := json.Marshal(slots)
		reply := fmt.Sprintf("*%d\r\n+%s\r\n", 1+2*(c.shardCount+len(children)), slotsText)
		for shard := range c.shardCount + len(children) {
			if shard >= c.shardCount {
				shard = children[shard-c.shardCount]
			}
			reply += fmt.Sprintf(":%d\r\n%s", shard, c.answer(address, []string{"CASCADE.ROUTE", strconv.Itoa(shard)}, nil))
		}
		if reply != *sent {
			*sent = reply
			return reply
		}
		select {
		case <-changed:
		case <-expired:
			return "*1\r\n+\r\n"
		case <-c.ctx.Done():
			return CloseConnection
		}
	}
}

// crossPartition reports whether a command on socket reaches the node.
func (c *Cluster) crossPartition(socket net.Conn, sentAt time.Time) bool {
	var delay time.Duration
	c.Update(func(state *State) { delay = max(time.Until(state.PartitionEnd), state.LinkDelay-time.Since(sentAt)) })
	// Setting a deadline fails once either end of a pipe is closed.
	return delay <= 0 || wakeup.Sleep(c.ctx, delay) && socket.SetDeadline(time.Time{}) == nil
}

// GetShard returns the shard of the node at address.
func GetShard(address string) int {
	_, portText, _ := strings.Cut(address, ":")
	port, _ := strconv.Atoi(portText)
	return port - 1
}

// moveToShard returns the address of a member in a shard. The port is the shard's index plus 1.
func moveToShard(address string, shard int) string {
	host, _, _ := strings.Cut(address, ":")
	return host + ":" + strconv.Itoa(shard+1)
}

func (c *Cluster) answer(address string, command []string, handle Handler) string {
	c.mutex.Lock()
	clusterID, epoch, primary, published, password := "own", c.epoch, c.primary, c.published, c.state.Password
	if address == c.state.ForeignAddress {
		clusterID, epoch, primary = "foreign", 1000, address
	}
	members, votersChanged, hasLargeRequests := c.members, c.promoted, c.state.HasLargeRequests
	if promoted := c.state.PromotedAddress; promoted != "" && !strings.HasPrefix(address, "voter") {
		epoch, primary, members = 1000, promoted, []routing.Member{{Address: promoted, Role: "voter", Region: "east"}}
	}
	c.mutex.Unlock()
	switch command[0] {
	case "INFO":
		if hasLargeRequests && command[len(command)-1] == "clients" {
			return "+has_large_requests:1\r\n"
		}
		return "+cluster_id:" + clusterID + "\r\n"
	case "HELLO":
		if len(command) > 4 && command[4] != password {
			return "-WRONGPASS\r\n"
		}
		return handle(address, command[:2])
	case "PING":
		return "+PONG\r\n"
	case "READONLY", "CLIENT", "CASCADE.UNREACHABLE":
		return "+OK\r\n"
	case "CASCADE.ROUTE":
		shard, _ := strconv.Atoi(command[1])
		reply := fmt.Appendf(nil, "*6\r\n:%d\r\n:%d\r\n+%s\r\n*%d\r\n", c.shardCount, epoch, moveToShard(primary, shard), len(members))
		for _, member := range members {
			reply = fmt.Appendf(reply, "*3\r\n+%s\r\n+%s\r\n+%s\r\n", moveToShard(member.Address, shard), member.Role, member.Region)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		slotsText, _ := json.Marshal(c.slots)
		source, hasSource := c.sources[shard]
		if !hasSource {
			source = -1
		}
		return string(fmt.Appendf(reply, "+%s\r\n:%d\r\n", slotsText, source))
	case "CASCADE.WAITPRIMARY":
		timeoutMs, _ := strconv.Atoi(command[2])
		if command[1] == strconv.Itoa(epoch) {
			select {
			case <-published:
				return c.answer(address, command, handle)
			case <-votersChanged:
			case <-time.After(time.Duration(timeoutMs) * time.Millisecond):
			case <-c.ctx.Done():
			}
		}
		shard := GetShard(address)
		return fmt.Sprintf("*3\r\n:%d\r\n:%d\r\n+%s\r\n", shard, epoch, moveToShard(primary, shard))
	default:
		return handle(address, command)
	}
}
