package server

import (
	"fmt"
	"strings"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
)

// maxClientNameSize bounds the memory that CLIENT SETNAME can pin.
const maxClientNameSize = 256

// localCommand is a command that the connection answers without reading data.
type localCommand struct {
	name string
	// arity counts the arguments, the name included; -n means at least n.
	arity int
	// run is given the arguments after the name.
	run                           func(c *connection, operands [][]byte)
	isAllowedBeforeAuthentication bool
	// endsTransaction marks the commands that are allowed after MULTI.
	endsTransaction bool
}

var localCommands = []localCommand{
	{name: "auth", arity: -2, run: (*connection).runAuth, isAllowedBeforeAuthentication: true},
	{name: "cascade.route", arity: 2, run: (*connection).runRoute},
	{name: "cascade.waitprimary", arity: 3, run: (*connection).runWaitPrimary},
	{name: "client", arity: -2, run: (*connection).runClient},
	{name: "cluster", arity: -2, run: (*connection).runCluster},
	{name: "command", arity: -1, run: (*connection).runCommand},
	{name: "config", arity: -2, run: (*connection).runConfig},
	{name: "hello", arity: -1, run: (*connection).runHello, isAllowedBeforeAuthentication: true},
	{name: "info", arity: -1, run: (*connection).runInfo},
	{name: "quit", arity: -1, run: (*connection).runQuit, isAllowedBeforeAuthentication: true, endsTransaction: true},
	{name: "readonly", arity: 1, run: (*connection).runReadOnly},
	{name: "readwrite", arity: 1, run: (*connection).runReadWrite},
	{name: "reset", arity: 1, run: (*connection).runReset, isAllowedBeforeAuthentication: true, endsTransaction: true},
	{name: "select", arity: 2, run: (*connection).runSelect},
}

// findLocalCommand runs for every request. The lengths reject nearly all names at once.
func findLocalCommand(name []byte) *localCommand {
	for index := range localCommands {
		if local := &localCommands[index]; isKeyword(name, local.name) {
			return local
		}
	}
	return nil
}

func isKeyword(argument []byte, keyword string) bool {
	return len(argument) == len(keyword) && strings.EqualFold(string(argument), keyword)
}

func listLocalSpecs() []command.Spec {
	specs := make([]command.Spec, len(localCommands))
	for index, local := range localCommands {
		specs[index] = command.Spec{Name: local.name, Arity: local.arity}
	}
	return specs
}

func (c *connection) runLocalCommand(local *localCommand, arguments [][]byte) {
	if spec := (command.Spec{Arity: local.arity}); !spec.AcceptsArgumentCount(len(arguments)) {
		c.session.Abort()
		c.writeErrorf("ERR wrong number of arguments for '%s' command", local.name)
		return
	}
	local.run(c, arguments[1:])
}

func (c *connection) writeOK() { c.replies.WriteSimpleString("OK") }

func (c *connection) writeErrorf(format string, values ...any) {
	c.replies.WriteError(fmt.Sprintf(format, values...))
}

func (c *connection) writeSubcommandError(name string, subcommand []byte) {
	c.writeErrorf("ERR unknown subcommand or wrong number of arguments for '%s|%.64s'", name, subcommand)
}

// writeValues writes each int64 as an integer, and anything else as a string.
func (c *connection) writeValues(values ...any) {
	for _, item := range values {
		if number, ok := item.(int64); ok {
			c.replies.WriteInteger(number)
		} else {
			c.replies.WriteBulkString(fmt.Sprint(item))
		}
	}
}

func (c *connection) runQuit([][]byte) {
	c.isQuitting = true
	c.writeOK()
}

func (c *connection) runReset([][]byte) {
	c.resetState()
	c.replies.WriteSimpleString("RESET")
}

func (c *connection) runReadOnly([][]byte) {
	c.isReadOnly = true
	c.writeOK()
}

func (c *connection) runReadWrite([][]byte) {
	c.isReadOnly = false
	c.writeOK()
}

func (c *connection) runSelect(operands [][]byte) {
	if string(operands[0]) == "0" {
		c.writeOK()
	} else {
		c.replies.WriteError("ERR SELECT is not allowed in cluster mode")
	}
}

func (c *connection) runCommand([][]byte) {
	command.WriteCommandReply(c.call.Arguments, c.server.localSpecs, &c.replies)
}

func (c *connection) runAuth(operands [][]byte) {
	switch {
	case len(operands) > 2:
		c.replies.WriteError("ERR syntax error")
	case len(operands) == 1 && c.authenticate("default", operands[0]),
		len(operands) == 2 && c.authenticate(string(operands[0]), operands[1]):
		c.writeOK()
	}
}

// authenticate reports whether the credentials are valid, and otherwise replies.
func (c *connection) authenticate(user string, password []byte) bool {
	users := c.server.options.Users
	if len(users) == 0 {
		c.replies.WriteError("ERR AUTH called without any password configured; the cluster file has no security.users")
		return false
	}
	account, ok := users.Authenticate(user, string(password))
	if !ok {
		c.refuse("authentication", "WRONGPASS invalid username-password pair or user is disabled.")
		return false
	}
	c.role = account.Role
	return true
}

// runHello handles HELLO [version [AUTH user password] [SETNAME name]].
func (c *connection) runHello(operands [][]byte) {
	version := c.replies.Version
	if len(operands) > 0 {
		requested, _ := resp.ParseInteger(operands[0])
		if requested != int64(resp.Version2) && requested != int64(resp.Version3) {
			c.replies.WriteError("NOPROTO unsupported protocol version")
			return
		}
		version, operands = resp.Version(requested), operands[1:]
	}
	var credentials, name [][]byte
	for len(operands) > 0 {
		switch {
		case isKeyword(operands[0], "auth") && len(operands) >= 3:
			credentials, operands = operands[1:3], operands[3:]
		case isKeyword(operands[0], "setname") && len(operands) >= 2:
			name, operands = operands[1:2], operands[2:]
		default:
			c.writeErrorf("ERR Syntax error in HELLO option '%.64s'", operands[0])
			return
		}
	}
	if credentials != nil && !c.authenticate(string(credentials[0]), credentials[1]) {
		return
	}
	if c.role == "" {
		c.replies.WriteError("NOAUTH HELLO must be called with the client already authenticated, or with AUTH user password")
		return
	}
	if name != nil && !c.setName(name[0]) {
		return
	}
	c.replies.Version = version
	c.replies.WriteMap(7)
	c.writeValues("server", "cascade", "version", compatibleVersion, "proto", int64(version), "id", c.id,
		"mode", "cluster", "role", formatRole(c.server.executor.Progress().LeaderEpoch != 0, "replica"), "modules")
	c.replies.WriteArray(0)
}

// setName reports whether name is valid, and otherwise replies.
func (c *connection) setName(name []byte) bool {
	if len(name) > maxClientNameSize || strings.ContainsFunc(string(name), func(r rune) bool { return r < '!' || r > '~' }) {
		c.writeErrorf("ERR Client names cannot contain spaces, newlines or special characters, or exceed %d bytes.", maxClientNameSize)
		return false
	}
	c.name = string(name)
	return true
}

func (c *connection) runClient(operands [][]byte) {
	subcommand, operands := operands[0], operands[1:]
	matches := func(name string, operandCount int) bool {
		return isKeyword(subcommand, name) && len(operands) == operandCount
	}
	switch {
	case matches("id", 0):
		c.replies.WriteInteger(c.id)
	case matches("setname", 1):
		if c.setName(operands[0]) {
			c.writeOK()
		}
	case matches("getname", 0) && c.name == "":
		c.replies.WriteNull()
	case matches("getname", 0):
		c.replies.WriteBulkString(c.name)
	case matches("info", 0):
		c.replies.WriteBulkString(fmt.Sprintf("id=%d addr=%s laddr=%s name=%s db=0 tot-mem=%d resp=%d\n",
			c.id, c.socket.RemoteAddr(), c.socket.LocalAddr(), c.name, c.account.Used(), c.replies.Version))
	// SETINFO only labels the connection. In OPTIN mode, which valkey-go requests
	// by default, nothing is cached before a CLIENT CACHING, and that is refused.
	case matches("setinfo", 2),
		matches("tracking", 1) && isKeyword(operands[0], "off"),
		matches("tracking", 2) && isKeyword(operands[0], "on") && isKeyword(operands[1], "optin"):
		c.writeOK()
	case isKeyword(subcommand, "tracking"), isKeyword(subcommand, "caching"):
		c.replies.WriteError("ERR client-side caching is not supported")
	default:
		c.writeSubcommandError("client", subcommand)
	}
}
