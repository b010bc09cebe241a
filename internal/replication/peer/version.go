package peer

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/tree"
)

// packetVersionShift is the offset, in a packet's size field, of the byte that
// holds the sender's format version. That byte is 0 in a hello.
const packetVersionShift = 24

// Format is a node's durable record of its shard's format version.
type Format interface {
	FormatVersion() shard.FormatVersion
	// RaiseFormatVersion returns once the node may store data of version, or
	// with an error if its build lacks that version.
	RaiseFormatVersion(version shard.FormatVersion) error
}

// peerFormat is the Format of a connection with node id. An activation cannot be
// undone, so only a voter's word counts for one.
type peerFormat struct {
	ctx       context.Context
	transport *Transport
	id        string
	// isParent is true if the node sends frames, which may need its version.
	isParent bool
}

func (f peerFormat) FormatVersion() shard.FormatVersion {
	return f.transport.options.Format.FormatVersion()
}

// RaiseFormatVersion gives the store up to admissionTimeout to confirm the version of a parent that is no voter.
func (f peerFormat) RaiseFormatVersion(version shard.FormatVersion) error {
	if f.transport.maySend(f.id) {
		return f.transport.options.Format.RaiseFormatVersion(version)
	}
	for deadline := time.Now().Add(admissionTimeout); f.isParent && f.FormatVersion() < version; {
		if time.Now().After(deadline) || !wakeup.Sleep(f.ctx, admissionPollInterval) {
			return fmt.Errorf("parent=%s has format_version=%d, which neither the store nor a voter has confirmed", f.id, version)
		}
	}
	return nil
}

// checkVersions returns an error unless each end supports the format version of
// the other, and elections among the voters. A refused child is sent that error,
// and shows it in its status.
func (t *Transport) checkVersions(c *connection, greeting hello) error {
	err := cmp.Or(
		greeting.Build.CheckFormat(fmt.Sprintf("node=%.128s", greeting.From), max(t.options.Format.FormatVersion(), shard.FormatVersion2)),
		shard.CurrentBuild.CheckFormat("node="+t.options.NodeID, greeting.Version),
	)
	if err != nil && greeting.Subscription != nil {
		refusal := tree.Refusal{Reason: tree.RefusalReason(err.Error())}
		_ = c.sendPacket(delivery{Refusal: &refusal}) // The connection ends either way.
	}
	return err
}

// encodeSize returns the size field of a packet.
func (c *connection) encodeSize(size int) uint32 {
	if c.format != nil {
		size |= int(c.format.FormatVersion()) << packetVersionShift
	}
	return uint32(size)
}

// decodeSize returns a packet's size once this node has adopted the sender's
// format version. A node thus never stores data of a version that its data
// directory does not declare, even if the store has not told it of the activation.
func (c *connection) decodeSize(field uint32) (uint32, error) {
	if c.format == nil {
		return field, nil
	}
	if version := shard.FormatVersion(field >> packetVersionShift); version > c.receivedVersion {
		if err := c.format.RaiseFormatVersion(version); err != nil {
			return 0, err
		}
		c.receivedVersion = version
	}
	return field & (1<<packetVersionShift - 1), nil
}
