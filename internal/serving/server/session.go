package server

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
)

// maxClientNameSize bounds the memory that CLIENT SETNAME can pin.
const maxClientNameSize = 256

// session is the state of a connection that commands change, and those commands.
type session struct {
	server  *Server
	socket  net.Conn
	account *memorybudget.Account
	replies *resp.Writer
	id      int64

	command.Session
	// role is empty until the client has authenticated.
	role       config.AccountRole
	name       string
	isReadOnly bool
	isQuitting bool
	// acceptsRedirect is set by CLIENT CAPA redirect.
	acceptsRedirect bool
}

// reset restores the state of a new connection.
func (s *session) reset() {
	s.Session, s.name, s.isReadOnly, s.replies.Version = command.Session{}, "", false, resp.Version2
	s.role, s.acceptsRedirect = "", false
	if len(s.server.options.Users) == 0 {
		s.role = config.RoleReadWrite
	}
}

func (s *session) isAuthenticated() bool { return s.role != "" }

func (s *session) runQuit([][]byte) {
	s.isQuitting = true
	writeOK(s.replies)
}

func (s *session) runReset([][]byte) {
	s.reset()
	s.replies.WriteSimpleString("RESET")
}

func (s *session) runReadOnly([][]byte) {
	s.isReadOnly = true
	writeOK(s.replies)
}

func (s *session) runReadWrite([][]byte) {
	s.isReadOnly = false
	writeOK(s.replies)
}

func (s *session) runSelect(operands [][]byte) {
	if string(operands[0]) == "0" {
		writeOK(s.replies)
	} else {
		writeErrorf(s.replies, "SELECT is not allowed in cluster mode")
	}
}

func (s *session) runAuth(operands [][]byte) {
	switch {
	case len(operands) > 2:
		writeErrorf(s.replies, "syntax error")
	case len(operands) == 1 && s.authenticate("default", operands[0]),
		len(operands) == 2 && s.authenticate(string(operands[0]), operands[1]):
		writeOK(s.replies)
	}
}

// authenticate reports whether the credentials are valid, and otherwise replies.
func (s *session) authenticate(user string, password []byte) bool {
	users := s.server.options.Users
	if len(users) == 0 {
		writeErrorf(s.replies, "AUTH called without any password configured; the cluster file has no security.users")
		return false
	}
	account, ok := users.Authenticate(user, string(password))
	if !ok {
		s.server.executor.WriteRefusal(s.replies, "authentication", errorcode.WrongPassword.Sprintf("invalid username-password pair or user is disabled."))
		return false
	}
	s.role = account.Role
	return true
}

// runHello handles HELLO [version [AUTH user password] [SETNAME name]].
func (s *session) runHello(operands [][]byte) {
	version := s.replies.Version
	if len(operands) > 0 {
		requested, _ := resp.ParseInteger(operands[0])
		if requested != int64(resp.Version2) && requested != int64(resp.Version3) {
			s.replies.WriteError(errorcode.NoProtocol.Sprintf("unsupported protocol version"))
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
			writeErrorf(s.replies, "Syntax error in HELLO option '%.64s'", operands[0])
			return
		}
	}
	if credentials != nil && !s.authenticate(string(credentials[0]), credentials[1]) {
		return
	}
	if s.role == "" {
		s.replies.WriteError(errorcode.NoAuth.Sprintf("HELLO must be called with the client already authenticated, or with AUTH user password"))
		return
	}
	if name != nil && !s.setName(name[0]) {
		return
	}
	s.replies.Version = version
	s.replies.WriteMap(7)
	writeValues(s.replies, "server", "cascade", "version", compatibleVersion, "proto", int64(version), "id", s.id,
		"mode", "cluster", "role", formatRole(s.server.executor.Progress().LeaderEpoch != 0, "replica"), "modules")
	s.replies.WriteArray(0)
}

// setName reports whether name is valid, and otherwise replies.
func (s *session) setName(name []byte) bool {
	if len(name) > maxClientNameSize || strings.ContainsFunc(string(name), func(r rune) bool { return r < '!' || r > '~' }) {
		writeErrorf(s.replies, "Client names cannot contain spaces, newlines or special characters, or exceed %d bytes.", maxClientNameSize)
		return false
	}
	s.name = string(name)
	return true
}

func (s *session) runClient(operands [][]byte) {
	subcommand, operands := operands[0], operands[1:]
	matches := func(name string, operandCount int) bool {
		return isKeyword(subcommand, name) && len(operands) == operandCount
	}
	switch {
	case matches("id", 0):
		s.replies.WriteInteger(s.id)
	case matches("setname", 1):
		if s.setName(operands[0]) {
			writeOK(s.replies)
		}
	case isKeyword(subcommand, "capa") && len(operands) > 0:
		// As in Valkey, unknown capabilities are ignored.
		s.acceptsRedirect = s.acceptsRedirect || slices.ContainsFunc(operands, func(name []byte) bool { return isKeyword(name, "redirect") })
		writeOK(s.replies)
	case matches("getname", 0) && s.name == "":
		s.replies.WriteNull()
	case matches("getname", 0):
		s.replies.WriteBulkString(s.name)
	case matches("info", 0):
		s.replies.WriteBulkString(fmt.Sprintf("id=%d addr=%s laddr=%s name=%s db=0 watch=%d tot-mem=%d resp=%d\n",
			s.id, s.socket.RemoteAddr(), s.socket.LocalAddr(), s.name, s.WatchCount(), s.account.Used(), s.replies.Version))
	// SETINFO only labels the connection. In OPTIN mode, which valkey-go requests
	// by default, nothing is cached before a CLIENT CACHING, and that is refused.
	case matches("setinfo", 2),
		matches("tracking", 1) && isKeyword(operands[0], "off"),
		matches("tracking", 2) && isKeyword(operands[0], "on") && isKeyword(operands[1], "optin"):
		writeOK(s.replies)
	case isKeyword(subcommand, "tracking"), isKeyword(subcommand, "caching"):
		writeErrorf(s.replies, "client-side caching is not supported")
	default:
		writeSubcommandError(s.replies, "client", subcommand)
	}
}
