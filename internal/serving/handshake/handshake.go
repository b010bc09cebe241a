// Package handshake implements the commands with which a client sets up its
// connection. Nodes and the gateway answer them alike.
package handshake

import (
	"bytes"
	"strings"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
)

const (
	// CompatibleVersion is the Redis version that clients are told, and choose features by.
	CompatibleVersion = "7.2.4"
	// maxNameSize bounds the memory that CLIENT SETNAME can pin.
	maxNameSize = 256
	// maxFailedLoginCount applies to one connection, so that no client can lock out another.
	maxFailedLoginCount = 5
)

// Server is the part of a connection that differs between a node and the gateway.
type Server interface {
	// Authenticate adopts valid credentials. Otherwise it replies, and returns false.
	Authenticate(user, password string) bool
	IsAuthenticated() bool
	IsPrimary() bool
	// DescribeClient returns the reply to CLIENT INFO.
	DescribeClient() string
}

// Client is the state that the commands change. Each Run method takes the arguments after the command's name.
type Client struct {
	Server Server
	// Replies also holds the connection's protocol version.
	Replies *resp.Writer
	ID      int64
	Name    string
	// FailedLoginCount counts the credentials that Server has found wrong. RESET must keep it.
	FailedLoginCount int
	// AcceptsRedirect is set by CLIENT CAPA redirect.
	AcceptsRedirect bool
	// AcceptsDeferred is set by CLIENT CAPA deferred.
	AcceptsDeferred bool
	// FollowsSplits is set by CLIENT CAPA splits.
	FollowsSplits bool
	// NumbersAfterRefusal is set by CLIENT CAPA numbering.
	NumbersAfterRefusal bool
	// expectsInvalidation is set from CLIENT CACHING until the command whose reply the client would cache.
	expectsInvalidation bool
}

// RefuseCachedCommand reports whether the named data command follows CLIENT CACHING, and then replies. A client
// that pipelines the two would cache any reply but an error, and never get an invalidation.
func (c *Client) RefuseCachedCommand(name []byte) bool {
	if !c.expectsInvalidation || isKeyword(name, "multi") {
		return false
	}
	c.expectsInvalidation = false
	c.writeErrorf("client-side caching is not supported")
	return true
}

func isKeyword(argument []byte, keyword string) bool {
	return bytes.EqualFold(argument, []byte(keyword))
}

func (c *Client) writeOK() { c.Replies.WriteSimpleString("OK") }

func (c *Client) writeErrorf(format string, values ...any) {
	c.Replies.WriteError(errorcode.Generic.Sprintf(format, values...))
}

// RunSelect handles SELECT index.
func (c *Client) RunSelect(operands [][]byte) {
	if string(operands[0]) == "0" {
		c.writeOK()
	} else {
		c.writeErrorf("SELECT is not allowed in cluster mode")
	}
}

// checkLogin is Server.Authenticate, but checks no credentials after maxFailedLoginCount wrong ones.
func (c *Client) checkLogin(user, password string) bool {
	if c.FailedLoginCount >= maxFailedLoginCount {
		c.Replies.WriteError(errorcode.WrongPassword.Sprintf("this connection has failed_login_count=%d, and accepts no further login; reconnect", c.FailedLoginCount))
		return false
	}
	return c.Server.Authenticate(user, password)
}

// RunAuth handles AUTH [user] password.
func (c *Client) RunAuth(operands [][]byte) {
	switch {
	case len(operands) > 2:
		c.writeErrorf("syntax error")
	case len(operands) == 1 && c.checkLogin("default", string(operands[0])),
		len(operands) == 2 && c.checkLogin(string(operands[0]), string(operands[1])):
		c.writeOK()
	}
}

// RunHello handles HELLO [version [AUTH user password] [SETNAME name]].
func (c *Client) RunHello(operands [][]byte) {
	version := c.Replies.Version
	if len(operands) > 0 {
		requested, _ := resp.ParseInteger(operands[0])
		if requested != int64(resp.Version2) && requested != int64(resp.Version3) {
			c.Replies.WriteError(errorcode.NoProtocol.Sprintf("unsupported protocol version"))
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
			c.writeErrorf("Syntax error in HELLO option '%.64s'", operands[0])
			return
		}
	}
	if credentials != nil && !c.checkLogin(string(credentials[0]), string(credentials[1])) {
		return
	}
	if !c.Server.IsAuthenticated() {
		c.Replies.WriteError(errorcode.NoAuth.Sprintf("HELLO must be called with the client already authenticated, or with AUTH user password"))
		return
	}
	if name == nil || c.setName(name[0]) {
		c.Replies.Version = version
		c.writeGreeting()
	}
}

func (c *Client) writeGreeting() {
	role := "replica"
	if c.Server.IsPrimary() {
		role = "master"
	}
	writeStrings := func(values ...string) {
		for _, value := range values {
			c.Replies.WriteBulkString(value)
		}
	}
	c.Replies.WriteMap(7)
	writeStrings("server", "cascade", "version", CompatibleVersion, "proto")
	c.Replies.WriteInteger(int64(c.Replies.Version))
	writeStrings("id")
	c.Replies.WriteInteger(c.ID)
	writeStrings("mode", "cluster", "role", role, "modules")
	c.Replies.WriteArray(0)
}

// setName reports whether name is valid, and otherwise replies.
func (c *Client) setName(name []byte) bool {
	if len(name) > maxNameSize || strings.ContainsFunc(string(name), func(r rune) bool { return r < '!' || r > '~' }) {
		c.writeErrorf("Client names cannot contain spaces, newlines or special characters, or exceed %d bytes.", maxNameSize)
		return false
	}
	c.Name = string(name)
	return true
}

// RunClient handles CLIENT subcommand operands.
func (c *Client) RunClient(operands [][]byte) {
	subcommand, operands := operands[0], operands[1:]
	matches := func(name string, operandCount int) bool {
		return isKeyword(subcommand, name) && len(operands) == operandCount
	}
	switch {
	case matches("id", 0):
		c.Replies.WriteInteger(c.ID)
	case matches("setname", 1):
		if c.setName(operands[0]) {
			c.writeOK()
		}
	case matches("getname", 0) && c.Name == "":
		c.Replies.WriteNull()
	case matches("getname", 0):
		c.Replies.WriteBulkString(c.Name)
	case matches("info", 0):
		c.Replies.WriteBulkString(c.Server.DescribeClient())
	case isKeyword(subcommand, "capa") && len(operands) > 0:
		// As in Valkey, unknown capabilities are ignored.
		for _, name := range operands {
			c.AcceptsRedirect = c.AcceptsRedirect || isKeyword(name, "redirect")
			c.AcceptsDeferred = c.AcceptsDeferred || isKeyword(name, "deferred")
			c.FollowsSplits = c.FollowsSplits || isKeyword(name, "splits")
			c.NumbersAfterRefusal = c.NumbersAfterRefusal || isKeyword(name, "numbering")
		}
		c.writeOK()
	// SETINFO only labels the connection. In OPTIN mode nothing is cached before
	// a CLIENT CACHING, and that is refused with the command after it.
	case matches("setinfo", 2),
		matches("tracking", 1) && isKeyword(operands[0], "off"),
		matches("tracking", 2) && isKeyword(operands[0], "on") && isKeyword(operands[1], "optin"):
		c.writeOK()
	case isKeyword(subcommand, "tracking"), isKeyword(subcommand, "caching"):
		c.expectsInvalidation = isKeyword(subcommand, "caching")
		c.writeErrorf("client-side caching is not supported")
	default:
		c.writeErrorf("unknown subcommand or wrong number of arguments for 'client|%.64s'", subcommand)
	}
}
