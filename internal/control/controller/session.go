package controller

import (
	"crypto/rand"
	"crypto/sha256"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/adminapi"
)

const (
	sessionLifetime = 12 * time.Hour
	// maxSessionsPerAccount bounds memory. One more sign-in ends the account's oldest session.
	maxSessionsPerAccount = 100
)

// sessionStore holds the web page's sessions, so that a browser keeps no password. They
// are in this controller's memory, and so work without the store. It is safe for concurrent use.
type sessionStore struct {
	mutex    sync.Mutex
	sessions map[adminapi.Identity][]session
}

type session struct {
	tokenHash [sha256.Size]byte
	expiresAt time.Time
}

func newSessionStore() *sessionStore {
	return &sessionStore{sessions: make(map[adminapi.Identity][]session)}
}

func matchToken(token string) func(session) bool {
	hash := sha256.Sum256([]byte(token))
	return func(candidate session) bool { return candidate.tokenHash == hash }
}

func (s *sessionStore) createToken(identity adminapi.Identity) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	token, existing := rand.Text(), s.sessions[identity]
	s.sessions[identity] = append(existing[max(0, len(existing)+1-maxSessionsPerAccount):], session{sha256.Sum256([]byte(token)), time.Now().Add(sessionLifetime)})
	return token
}

func (s *sessionStore) findIdentity(token string) (adminapi.Identity, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for identity, sessions := range s.sessions {
		if index := slices.IndexFunc(sessions, matchToken(token)); index >= 0 && time.Now().Before(sessions[index].expiresAt) {
			return identity, nil
		}
	}
	return adminapi.Identity{}, jsonhttp.Errorf(http.StatusUnauthorized, "the session has ended; sign in again")
}

func (s *sessionStore) revokeToken(token string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for identity, sessions := range s.sessions {
		s.sessions[identity] = slices.DeleteFunc(sessions, matchToken(token))
	}
}

func getToken(request *http.Request) (token string, found bool) {
	return strings.CutPrefix(request.Header.Get("Authorization"), "Bearer ")
}

func (c *controller) handleSignIn(request *http.Request) (adminapi.Session, error) {
	if _, hasToken := getToken(request); hasToken {
		return adminapi.Session{}, jsonhttp.Errorf(http.StatusForbidden, "a new session needs the account's password, not a token")
	}
	return adminapi.Session{Token: c.sessions.createToken(getIdentity(request))}, nil
}

func (c *controller) handleSignOut(request *http.Request) (struct{}, error) {
	token, _ := getToken(request)
	c.sessions.revokeToken(token)
	return struct{}{}, nil
}
