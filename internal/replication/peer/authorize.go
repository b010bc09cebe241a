package peer

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/replication/tree"
)

const (
	// A caller may learn of its own addition or promotion before this node does, so
	// a connection waits up to admissionTimeout for the permission that it needs.
	admissionTimeout      = time.Second
	admissionPollInterval = 5 * time.Millisecond
)

// caller is an admitted connection from another node.
type caller struct {
	id          string
	certificate network.Certificate
	// subscription is nil on a control connection.
	subscription *tree.Subscription
	// controlSocket is nil on any other.
	controlSocket *network.Socket
	disconnect    context.CancelFunc
}

// admit returns an error unless the other end of socket is c.id, and that node's
// role permits the connection. Until ctx ends, the loss of that role disconnects it.
func (t *Transport) admit(ctx context.Context, socket net.Conn, c *caller) error {
	if identity, hasTLS := network.GetPeerIdentity(socket); hasTLS && identity != c.id {
		return fmt.Errorf("the certificate of identity=%q cannot act as node=%.128q", identity, c.id)
	}
	c.certificate = network.GetPeerCertificate(socket)
	for deadline := time.Now().Add(admissionTimeout); ; {
		err := t.register(ctx, c)
		if err == nil || time.Now().After(deadline) || !wakeup.Sleep(ctx, admissionPollInterval) {
			return err
		}
	}
}

func (t *Transport) register(ctx context.Context, c *caller) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.checkRole(c); err != nil {
		return err
	}
	t.callers = append(t.callers, c)
	context.AfterFunc(ctx, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.callers = slices.DeleteFunc(t.callers, func(other *caller) bool { return other == c })
	})
	return nil
}

// checkRole lets any member stream committed frames, and only a voter
// acknowledge or copy others. The caller holds t.mutex.
func (t *Transport) checkRole(c *caller) error {
	peer, isMember := t.peers[c.id]
	switch s := c.subscription; {
	case !isMember, peer.IsRelative && s == nil:
		return fmt.Errorf("node=%.128q is not a member of shard=%d", c.id, t.options.Shard)
	case !peer.Admission.Accepts(c.certificate):
		return fmt.Errorf("node=%s has a certificate that its removal has revoked", c.id)
	case s == nil:
	case s.Child.ID != c.id:
		return fmt.Errorf("node=%s cannot subscribe as node=%.128q", c.id, s.Child.ID)
	case s.Mode == tree.ModeCommitted:
	case !peer.MayVote:
		return fmt.Errorf("node=%s is not a voter, and may stream only committed frames", c.id)
	case s.Child.Zone != peer.Zone || s.Child.Region != peer.Region:
		return fmt.Errorf("node=%s is not in region=%.128q zone=%.128q", c.id, s.Child.Region, s.Child.Zone)
	}
	return nil
}

// maySend reports whether the role of node id permits control messages.
func (t *Transport) maySend(id string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.peers[id].MayVote
}

// disconnectUnauthorized closes the connections that t.peers no longer permits.
// The caller holds t.mutex.
func (t *Transport) disconnectUnauthorized() {
	for _, c := range t.callers {
		if t.checkRole(c) != nil {
			c.disconnect()
		}
	}
}
