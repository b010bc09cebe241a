package channel

// HeirRange names the entries after After, up to Last, of one end of a channel. A repair of that end has left
// their effects on the accounts of Child, which an imposed fork has created, to Child and its descendants (X15).
// The end's shard stores the range that they need, and each of them the range that it has applied.
type HeirRange struct {
	Child int `json:"child"`
	ID
	// IsCredit selects the destination's end.
	IsCredit bool   `json:"credit"`
	After    uint64 `json:"after"`
	Last     uint64 `json:"last"`
}

// GetShard returns the shard of the end, which is the source of the fork.
func (r HeirRange) GetShard() int {
	if r.IsCredit {
		return r.Destination
	}
	return r.Source
}

// HeirRanges has at most one range for each child and end.
type HeirRanges []HeirRange

// Find returns the range for the child and the end of other. It is empty if there is none.
func (s HeirRanges) Find(other HeirRange) HeirRange {
	for _, r := range s {
		if r.Child == other.Child && r.ID == other.ID && r.IsCredit == other.IsCredit {
			return r
		}
	}
	other.After, other.Last = 0, 0
	return other
}

// FindMissing returns the rest of required for an heir that has applied s. Entries are applied in order, so it ends at required.Last.
func (s HeirRanges) FindMissing(required HeirRange) (missing HeirRange, found bool) {
	if applied := s.Find(required); applied.After <= required.After {
		required.After = max(required.After, applied.Last)
	}
	return required, required.After < required.Last
}
