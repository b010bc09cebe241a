package server

import (
	"fmt"
	"net"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/handshake"
	"example.com/cascade/internal/serving/routing"
)

// session is the state of a connection that commands change, and those commands.
type session struct {
	server  *Server
	socket  net.Conn
	account *memorybudget.Account
	replies *resp.Writer

	command.Session
	handshake.Client
	// role is empty until the client has authenticated.
	role config.AccountRole
	// Forwarded requests authenticate with user and password.
	user, password         string
	isReadOnly, isQuitting bool
}

// reset restores the state of a new connection.
func (s *session) reset() {
	s.Session, s.Client = command.Session{}, handshake.Client{Server: s, Replies: s.replies, ID: s.ID, FailedLoginCount: s.FailedLoginCount}
	s.role, s.user, s.password, s.isReadOnly, s.replies.Version = "", "", "", false, resp.Version2
	if len(s.server.options.Users) == 0 {
		s.role = s.server.options.AnonymousRole
	}
}

// mayForward reports whether a former primary may forward the client's requests.
func (s *session) mayForward() bool { return !s.AcceptsRedirect && s.server.options.Dial != nil }

func (s *session) getIdentity() routing.Identity {
	return routing.Identity{User: s.user, Password: s.password, Version: s.replies.Version}
}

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

// Authenticate implements handshake.Server.
func (s *session) Authenticate(user, password string) bool {
	users := s.server.options.Users
	if len(users) == 0 {
		writeErrorf(s.replies, "AUTH called without any password configured; the cluster file has no security.users")
		return false
	}
	account, ok := users.Authenticate(user, password)
	if !ok {
		s.FailedLoginCount++
		s.server.writeError(s.replies, "authentication", errorcode.WrongPassword.Sprintf("invalid username-password pair or user is disabled."))
		return false
	}
	s.role, s.user, s.password = account.Role, user, password
	return true
}

// IsAuthenticated implements handshake.Server.
func (s *session) IsAuthenticated() bool { return s.role != "" }

// IsPrimary implements handshake.Server.
func (s *session) IsPrimary() bool { return s.server.executor.Progress().LeaderEpoch != 0 }

// DescribeClient implements handshake.Server.
func (s *session) DescribeClient() string {
	return fmt.Sprintf("id=%d addr=%s laddr=%s name=%s db=0 watch=%d tot-mem=%d resp=%d\n",
		s.ID, s.socket.RemoteAddr(), s.socket.LocalAddr(), s.Name, s.WatchCount(), s.account.Used(), s.replies.Version)
}
