package shard

import (
	"fmt"
	"strings"
)

// groupSeparator encloses the name of a standby controller group in a store identity. No region's name has it.
const groupSeparator = "@"

// AddControllerGroup returns nonce, the variable part of a store identity, with the name of the controller group that has the store.
func AddControllerGroup(nonce, group string) string {
	if group == "" {
		return nonce
	}
	return groupSeparator + group + groupSeparator + nonce
}

// GetControllerGroup returns the controller group whose store has storeID.
// So a node that adopts a store also learns where that store is.
func GetControllerGroup(storeID string) string {
	_, rest, _ := strings.Cut(storeID, groupSeparator)
	group, _, _ := strings.Cut(rest, groupSeparator)
	return group
}

// GetStoreStartTime returns the start of the operation that has allocated storeID, in Unix nanoseconds, or 0 if storeID has none.
// It follows the etcd cluster ID and the controller group in hexadecimal digits.
func GetStoreStartTime(storeID string) (startTime uint64) {
	_, nonce, _ := strings.Cut(storeID, "-")
	_, _ = fmt.Sscanf(nonce[strings.LastIndex(nonce, groupSeparator)+1:], "%x", &startTime)
	return startTime
}
