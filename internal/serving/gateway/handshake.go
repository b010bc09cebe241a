package gateway

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"strconv"
	"strings"

	"example.com/cascade/internal/model/errorcode"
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
	keyless := &operation{shard: c.homeShard, lane: laneDedicated, isIdempotent: true}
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

// changeHandshake runs AUTH or HELLO alone. If the node accepts it, later requests
// go over links with the new user and version.
func (c *connection) changeHandshake() {
	c.finishBatch()
	change := c.newKeylessOperation()
	c.addOperation(change)
	c.forwarder.execute(c.batch)
	if parseErrorCode(change.reply) == "" {
		c.forwarder.changeIdentity(c.forwarder.identity.applyRequest(c.call.Arguments), c.homeShard)
	}
}

// getAdvertisedAddress returns where this client reaches the gateway.
func (c *connection) getAdvertisedAddress() (host string, port int64) {
	host, portText, _ := net.SplitHostPort(cmp.Or(c.options.AdvertisedAddress, c.socket.LocalAddr().String()))
	port, _ = strconv.ParseInt(portText, 10, 64)
	if session, isTLS := c.socket.(*tls.Conn); isTLS && c.options.AdvertisedAddress == "" {
		host = cmp.Or(session.ConnectionState().ServerName, host)
	}
	return host, port
}

// describeCluster reports one primary, the gateway itself, that owns every slot.
func (c *connection) describeCluster() {
	const lastSlot = hashslot.Count - 1
	host, port := c.getAdvertisedAddress()
	switch subcommand := strings.ToLower(string(bytes.Join(c.call.Arguments[1:], []byte(" ")))); subcommand {
	case "slots":
		c.addReply(func(reply *resp.Writer) {
			reply.WriteArray(1)
			reply.WriteArray(3)
			reply.WriteInteger(0)
			reply.WriteInteger(lastSlot)
			reply.WriteArray(3)
			reply.WriteBulkString(host)
			reply.WriteInteger(port)
			reply.WriteBulkString(nodeID)
		})
	case "nodes":
		c.addReply(func(reply *resp.Writer) {
			reply.WriteBulkString(fmt.Sprintf("%s %s:%d@0 myself,master - 0 0 1 connected 0-%d\n", nodeID, host, port, lastSlot))
		})
	case "shards", "myid":
		c.addError(errorcode.Generic.Sprintf("unknown subcommand '%s' on the gateway; use CLUSTER SLOTS", subcommand))
	default:
		c.forwardRequest()
	}
}
