package routing

import (
	"bytes"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/model/resp"
)

const (
	// sessionIdleTimeout is how long a session may be unused before it is replaced,
	// because the shard frees unused ones.
	sessionIdleTimeout = time.Minute
	// sessionRetryInterval is how often a stream asks a shard that has refused it a session.
	sessionRetryInterval = time.Second
)

// session is the sender's side of a numbered session, which package command describes.
type session struct {
	// id is 0 if the shard has refused a session.
	id        int64
	expiresAt time.Time

	lastNumber, lastReplyIndex int64
	freeReplyIndexes           []int64
}

// sessionPool keeps the sessions of ended streams for later streams of the same account, which
// overwrite their stored replies. Short streams therefore leave nothing behind on the shard.
type sessionPool struct {
	mutex  sync.Mutex
	byUser map[string][]*session
}

// acquire returns a session that may have expired.
func (p *sessionPool) acquire(user string) *session {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	unused := p.byUser[user]
	if len(unused) == 0 {
		return new(session)
	}
	p.byUser[user] = unused[:len(unused)-1]
	return unused[len(unused)-1]
}

// release takes the session of q, which must send nothing more.
func (p *sessionPool) release(user string, q *queue) {
	q.mutex.Lock()
	released := &session{id: q.session.id, expiresAt: q.session.expiresAt, lastNumber: q.session.lastNumber}
	q.mutex.Unlock()
	if released.id == 0 || time.Now().After(released.expiresAt) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byUser == nil {
		p.byUser = map[string][]*session{}
	}
	p.byUser[user] = append(p.byUser[user], released)
}

// fence is the sender's side of CASCADE.FENCE. The streams of a Shard share one, because a client may move between them.
type fence struct {
	index int
	// token is above that of every write that was sent and given up on.
	token atomic.Int64
}

func (f *fence) raiseTo(token int64) {
	for current := f.token.Load(); current < token && !f.token.CompareAndSwap(current, token); {
		current = f.token.Load()
	}
}

// requestNumber identifies a request in a session. It is zero for an unnumbered request.
type requestNumber struct {
	session            *session
	replyIndex, number int64
}

// newSession takes the reply to CASCADE.SESSION.
func newSession(reply []byte) *session {
	id, err := DecodeReply(reply).AsInt64()
	if err != nil {
		return &session{expiresAt: time.Now().Add(sessionRetryInterval)}
	}
	return &session{id: id, expiresAt: time.Now().Add(sessionIdleTimeout)}
}

func (s *session) allocateNumber(now time.Time) requestNumber {
	if s.id == 0 {
		return requestNumber{}
	}
	s.lastNumber++
	s.expiresAt = now.Add(sessionIdleTimeout)
	allocated := requestNumber{session: s, number: s.lastNumber}
	if count := len(s.freeReplyIndexes); count > 0 {
		allocated.replyIndex, s.freeReplyIndexes = s.freeReplyIndexes[count-1], s.freeReplyIndexes[:count-1]
	} else {
		s.lastReplyIndex++
		allocated.replyIndex = s.lastReplyIndex
	}
	return allocated
}

// release lets a later request overwrite the stored reply.
func (n requestNumber) release() {
	if n.session != nil {
		n.session.freeReplyIndexes = append(n.session.freeReplyIndexes, n.replyIndex)
	}
}

// appendNumbered appends the encoded command inside CASCADE.NUMBERED.
func (n requestNumber) appendNumbered(buffer, command []byte) []byte {
	header, arguments, _ := bytes.Cut(command, []byte("\r\n"))
	argumentCount, _ := resp.ParseInteger(bytes.TrimPrefix(header, []byte("*")))
	writer := resp.Writer{Buffer: buffer}
	writer.WriteArray(4 + int(argumentCount))
	writer.WriteBulkString("CASCADE.NUMBERED")
	var digits [20]byte
	for _, parameter := range []int64{n.session.id, n.replyIndex, n.number} {
		writer.WriteBulk(strconv.AppendInt(digits[:0], parameter, 10))
	}
	return append(writer.Buffer, arguments...)
}
