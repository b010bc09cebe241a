package shard

import "strings"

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
