package gateway

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"unique"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/routing"
)

// nodeID is the gateway's identifier in topology replies.
const nodeID = "0000000000000000000000000000000000000001"

// localCommand is a command that concerns no data. Those of a handshake need no
// primary, so a pool that grows during a failover does not wait for it twice.
type localCommand struct {
	name  string
	arity int
	// run is given the arguments after the name.
	run                           func(s *session, operands [][]byte)
	isAllowedBeforeAuthentication bool
}

var localCommands = []localCommand{
	{name: "auth", arity: -2, run: (*session).RunAuth, isAllowedBeforeAuthentication: true},
	{name: "cascade.deadline", arity: 2, run: (*session).refuseDeadline},
	{name: "client", arity: -2, run: (*session).RunClient},
	{name: "cluster", arity: -2, run: (*session).runCluster},
	{name: "command", arity: -1, run: (*session).forwardKeyless},
	{name: "config", arity: -2, run: (*session).forwardKeyless},
	{name: "hello", arity: -1, run: (*session).runHello, isAllowedBeforeAuthentication: true},
	{name: "info", arity: -1, run: (*session).forwardKeyless},
	{name: "quit", arity: -1, run: (*session).runQuit, isAllowedBeforeAuthentication: true},
	// Every read goes to a primary, which satisfies READONLY too.
	{name: "readonly", arity: 1, run: (*session).answerOK},
	{name: "readwrite", arity: 1, run: (*session).answerOK},
	{name: "reset", arity: 1, run: (*session).runReset, isAllowedBeforeAuthentication: true},
	{name: "select", arity: 2, run: (*session).RunSelect},
}

func findLocalCommand(name []byte) *localCommand {
	for index := range localCommands {
		if local := &localCommands[index]; len(name) == len(local.name) && strings.EqualFold(string(name), local.name) {
			return local
		}
	}
	return nil
}

func (s *session) runLocalCommand(local *localCommand) {
	if spec := (commandspec.Spec{Arity: local.arity}); spec.AcceptsArgumentCount(len(s.call.Arguments)) {
		local.run(s, s.call.Arguments[1:])
	} else {
		s.Replies.WriteError(errorcode.Generic.Sprintf("wrong number of arguments for '%s' command", local.name))
	}
}

func (s *session) forwardKeyless([][]byte) {
	keyless := newOperation()
	keyless.shard, keyless.class, keyless.isKeyless = int(s.gateway.upstreams.keylessShard.Load()), classSharedRead, true
	keyless.MayBeResent = true // A library raises the error of its handshake as the result of the request for which it has reconnected.
	keyless.AppendCommand(s.call.Arguments)
	s.addOperation(keyless)
}

func (s *session) refuseDeadline([][]byte) {
	s.Replies.WriteError(errorcode.Generic.Sprintf("the gateway sets deadlines itself; send 'CASCADE.DEADLINE' to a primary"))
}

func (s *session) answerOK([][]byte) { s.Replies.WriteSimpleString("OK") }

func (s *session) runQuit([][]byte) {
	s.isQuitting = true
	s.answerOK(nil)
}

func (s *session) runReset([][]byte) {
	s.Session, s.transaction, s.Name, s.replies.Version = command.Session{}, nil, "", resp.Version2
	s.watch = nil
	s.setIdentity("", "")
	s.isAuthenticated = !s.gateway.RequiresAuthentication
	s.Replies.WriteSimpleString("RESET")
}

func (s *session) runHello(operands [][]byte) {
	s.RunHello(operands)
	s.setIdentity(s.identity.Value().User, s.identity.Value().Password)
}

func (s *session) setIdentity(user, password string) {
	s.identity = unique.Make(routing.Identity{User: user, Password: password, Version: s.Replies.Version})
}

// Authenticate implements handshake.Server.
func (s *session) Authenticate(user, password string) bool {
	err := s.gateway.authenticator.verifyCredentials(cmp.Or(user, "default"), password, func() {
		s.pipeline.dispatch()
		s.socket.Detach()
	})
	switch rejection, isRejected := errors.AsType[*routing.RejectionError](err); {
	case isRejected:
		s.FailedLoginCount++
		s.Replies.WriteError(rejection.Error())
	case err != nil:
		s.gateway.Logger.Warn("cannot check a client's credentials", "error", err)
		// A library reports this error as the result of the request for which it has reconnected.
		s.Replies.WriteError(errorcode.Uncertain.Sprintf("no node has checked the credentials, and a request of an earlier connection may have been executed; see the gateway's log"))
	default:
		s.setIdentity(user, password)
		s.isAuthenticated = true
		s.selectShare(cmp.Or(user, "default"))
	}
	return err == nil
}

// IsAuthenticated implements handshake.Server.
func (s *session) IsAuthenticated() bool { return s.isAuthenticated }

// IsPrimary implements handshake.Server.
func (*session) IsPrimary() bool { return true }

// DescribeClient implements handshake.Server.
func (s *session) DescribeClient() string {
	return fmt.Sprintf("id=%d addr=%s laddr=%s name=%s db=0 watch=%d tot-mem=%d resp=%d\n",
		s.ID, s.socket.RemoteAddr(), s.socket.LocalAddr(), s.Name, s.WatchCount(), s.pipeline.quota.Account.Used(), s.Replies.Version)
}

// getAdvertisedAddress returns where this client reaches the gateway.
func (s *session) getAdvertisedAddress() (host string, port int64) {
	host, portText, _ := net.SplitHostPort(cmp.Or(s.gateway.AdvertisedAddress, s.socket.LocalAddr().String()))
	port, _ = strconv.ParseInt(portText, 10, 64)
	if secured, isTLS := s.transport.(*tls.Conn); isTLS && s.gateway.AdvertisedAddress == "" {
		host = cmp.Or(secured.ConnectionState().ServerName, host)
	}
	return host, port
}

// runCluster reports one primary, the gateway itself, that owns every slot.
func (s *session) runCluster(operands [][]byte) {
	const lastSlot = hashslot.Count - 1
	host, port := s.getAdvertisedAddress()
	switch subcommand, reply := strings.ToLower(string(bytes.Join(operands, []byte(" ")))), s.Replies; subcommand {
	case "slots":
		reply.WriteArray(1)
		reply.WriteArray(3)
		reply.WriteInteger(0)
		reply.WriteInteger(lastSlot)
		reply.WriteArray(3)
		reply.WriteBulkString(host)
		reply.WriteInteger(port)
		reply.WriteBulkString(nodeID)
	case "nodes":
		reply.WriteBulkString(fmt.Sprintf("%s %s:%d@0 myself,master - 0 0 1 connected 0-%d\n", nodeID, host, port, lastSlot))
	case "shards", "myid":
		reply.WriteError(errorcode.Generic.Sprintf("unknown subcommand '%s' on the gateway; use CLUSTER SLOTS", subcommand))
	default:
		s.forwardKeyless(nil)
	}
}
