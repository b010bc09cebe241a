package gateway

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"strings"

	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
)

// nodeID is the gateway's identifier in topology replies.
const nodeID = "0000000000000000000000000000000000000001"

// connectionCommands handles the commands that concern no data.
var connectionCommands = map[string]func(*connection){
	"auth": (*connection).changeHandshake, "hello": (*connection).changeHandshake,
	"cluster": (*connection).describeCluster, "quit": (*connection).quit,
	"client": (*connection).forwardRequest, "command": (*connection).forwardRequest, "config": (*connection).forwardRequest,
	"info": (*connection).forwardRequest, "select": (*connection).forwardRequest,
	// Every read goes to a primary, which satisfies READONLY too.
	"readonly": (*connection).answerOK, "readwrite": (*connection).answerOK,
}

func (c *connection) newKeylessOperation() *operation {
	keyless := &operation{shard: c.homeShard, isIdempotent: true}
	keyless.appendRequest(c.call.Arguments)
	return keyless
}

func (c *connection) forwardRequest() { c.addOperation(c.newKeylessOperation()) }

func (c *connection) answerOK() {
	c.addReply(func(reply *resp.Writer) { reply.WriteSimpleString("OK") })
}

func (c *connection) quit() {
	c.isQuitting = true
	c.answerOK()
}

// changeHandshake runs AUTH or HELLO alone. If the node accepts it, connections
// to the other shards are reopened with the new user and version.
func (c *connection) changeHandshake() {
	c.finishBatch()
	change := c.newKeylessOperation()
	c.addOperation(change)
	c.executeOperations(c.batch)
	if change.reply[0] == '-' {
		return
	}
	arguments := c.call.Arguments
	isHello := bytes.EqualFold(arguments[0], []byte("hello"))
	if isHello && len(arguments) > 1 {
		version, _ := resp.ParseInteger(arguments[1]) // The node has validated it.
		c.version = resp.Version(version)
	}
	if slices.ContainsFunc(arguments, func(argument []byte) bool { return bytes.EqualFold(argument, []byte("auth")) }) {
		c.authentication = change.requests
	}
	for shard := range c.upstreams {
		if shard != c.homeShard {
			c.closeUpstream(shard)
		}
	}
}

// newHandshake returns the requests that give a new upstream the client's user and version.
func (c *connection) newHandshake() *operation {
	handshake := &operation{}
	if c.authentication != nil {
		handshake.appendOperation(&operation{requests: c.authentication, requestCount: 1})
	}
	if c.version != 0 {
		handshake.appendRequest([][]byte{[]byte("HELLO"), fmt.Append(nil, c.version)})
	}
	return handshake
}

// describeCluster reports one primary, the gateway itself, that owns every slot.
func (c *connection) describeCluster() {
	const lastSlot = hashslot.Count - 1
	address, _ := c.socket.LocalAddr().(*net.TCPAddr)
	switch subcommand := strings.ToLower(string(bytes.Join(c.call.Arguments[1:], []byte(" ")))); subcommand {
	case "slots":
		c.addReply(func(reply *resp.Writer) {
			reply.WriteArray(1)
			reply.WriteArray(3)
			reply.WriteInteger(0)
			reply.WriteInteger(lastSlot)
			reply.WriteArray(3)
			reply.WriteBulkString(address.IP.String())
			reply.WriteInteger(int64(address.Port))
			reply.WriteBulkString(nodeID)
		})
	case "nodes":
		c.addReply(func(reply *resp.Writer) {
			reply.WriteBulkString(fmt.Sprintf("%s %s:%d@0 myself,master - 0 0 1 connected 0-%d\n", nodeID, address.IP, address.Port, lastSlot))
		})
	case "shards", "myid":
		c.addError("ERR unknown subcommand '" + subcommand + "' on the gateway; use CLUSTER SLOTS")
	default:
		c.forwardRequest()
	}
}
