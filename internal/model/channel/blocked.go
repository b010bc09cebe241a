package channel

import "example.com/cascade/internal/model/gtid"

// BlockedVersion identifies Receipt.Blocked and Receipt.InheritedBlocked of one channel. It is zero if both are empty, and in a receipt of release 0.5.0.
type BlockedVersion struct {
	// ListedAt is a transaction of the destination since which it has blocked no amount, and posted no blocked one.
	ListedAt gtid.GTID
	// HasInherited says that the destination has looked for InheritedBlocked.
	HasInherited bool
}

// KnownBlocked holds the lists of a channel's last receipt, so that the next ones can omit them.
type KnownBlocked struct {
	// Version is for Delivery.KnownBlocked.
	Version   BlockedVersion
	blocked   []BlockedEntry
	inherited []InheritedEntry
}

// CompleteReceipt gives receipt the lists that it omits, or keeps those that it has. It returns false if k no longer has them.
func (k *KnownBlocked) CompleteReceipt(receipt *Receipt) bool {
	switch {
	case receipt.Refusal != "":
	case !receipt.OmitsBlocked:
		*k = KnownBlocked{receipt.BlockedVersion, receipt.Blocked, receipt.InheritedBlocked}
	case receipt.BlockedVersion == k.Version:
		receipt.OmitsBlocked, receipt.Blocked, receipt.InheritedBlocked = false, k.blocked, k.inherited
	}
	return !receipt.OmitsBlocked
}
