package command

import (
	"cmp"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
)

// Blocked credits can stay for days. Neither end of a channel reads them again until one of them changes.

// blockedVersions is a primary's state for that. Every change of a blocked amount or credit resets it, and so does the rollback of a transaction that has set it.
type blockedVersions struct {
	// listedAt is that of the receipts' BlockedVersion, or zero if none has listed any since the last change.
	listedAt gtid.GTID
	// applied holds, by destination, the version of the lists that this shard has stored in full.
	applied map[int]channel.BlockedVersion
}

// addBlockedLists sets the fields of receipt that describe the blocked credits of head. known is Delivery.KnownBlocked.
func (e *execution) addBlockedLists(receipt *channel.Receipt, head *channel.Inbound, known channel.BlockedVersion) (err error) {
	version := channel.BlockedVersion{ListedAt: e.primary.blockedVersions.listedAt, HasInherited: e.primary.getSplits().isChild(max(head.Source, head.Destination))}
	if version.ListedAt != (gtid.GTID{}) && version == known {
		receipt.BlockedVersion, receipt.OmitsBlocked = version, true
		return nil
	}
	if head.LastBlocked != 0 {
		receipt.Blocked, err = e.listBlockedCredits(head)
	}
	if err == nil && version.HasInherited {
		receipt.InheritedBlocked, err = e.listInheritedBlocked(head.ID)
	}
	if len(receipt.Blocked)+len(receipt.InheritedBlocked) > 0 {
		version.ListedAt = cmp.Or(version.ListedAt, e.getLatestGTID())
		receipt.BlockedVersion, e.primary.blockedVersions.listedAt, e.hasUsedCaches = version, version.ListedAt, true
	}
	return err
}

// applyBlockedLists stores what receipt says about the blocked credits of head.
func (e *execution) applyBlockedLists(head *channel.Outbound, receipt *channel.Receipt, isOvertaken bool) error {
	versions := &e.primary.blockedVersions
	if applied, found := versions.applied[head.Destination]; found && applied == receipt.BlockedVersion {
		return nil
	}
	delete(versions.applied, head.Destination)
	err := cmp.Or(e.updateBlockedCredits(head, receipt, isOvertaken), e.updateInheritedBlocked(head, receipt, isOvertaken))
	// The same lists can have a further effect once more entries are decided, or those of an ancestor are settled.
	if err != nil || isOvertaken || receipt.BlockedVersion == (channel.BlockedVersion{}) || head.LastBlocked > receipt.Applied.Number {
		return err
	}
	if slices.ContainsFunc(receipt.InheritedBlocked, func(entry channel.InheritedEntry) bool {
		carrier, err := readOutbound(e.reader, entry.ID)
		hasHead := carrier != channel.Outbound{ID: entry.ID, Stop: channel.StopUnconfirmed}
		return err != nil || hasHead && entry.Number > carrier.Settled.Number
	}) {
		return nil
	}
	if versions.applied == nil {
		versions.applied = map[int]channel.BlockedVersion{}
	}
	versions.applied[head.Destination], e.hasUsedCaches = receipt.BlockedVersion, true
	return nil
}
