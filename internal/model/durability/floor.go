package durability

// GetReparentFloor returns the number of members below which moving voters
// under other parents does not take the ack set of a shard with voterCount
// voters (A1). Four is the smallest size at which Majority keeps three copies.
func GetReparentFloor(voterCount int) int { return min(4, voterCount-1) }
