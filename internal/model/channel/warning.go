package channel

// RepairWarnings lists what the repairs since a shard's last recovery have left for the operator.
type RepairWarnings struct {
	Overdrafts []Overdraft `json:"overdrafts"`
	// Unrecorded holds the keys of restored debits that have no record, because the key was in use or had expired.
	Unrecorded []string `json:"unrecorded"`
	// Skipped holds the keys of restored legs that were not paid, because a retry has decided them and its record is gone.
	Skipped []string `json:"skipped"`
}

// Append adds the warnings of other.
func (w *RepairWarnings) Append(other RepairWarnings) {
	w.Overdrafts, w.Unrecorded, w.Skipped = append(w.Overdrafts, other.Overdrafts...), append(w.Unrecorded, other.Unrecorded...), append(w.Skipped, other.Skipped...)
}

// Overdraft is the present state of an account that a repair has lowered, and whose Available amount is below both 0 and its floor.
type Overdraft struct {
	Account   string `json:"account"`
	Balance   int64  `json:"balance"`
	Available int64  `json:"available"`
}

// RepairWarningPage is a part of a shard's RepairWarnings, which may be empty.
type RepairWarningPage struct {
	RepairWarnings
	// Next is the Cursor of the following page, or empty after the last.
	Next []byte `json:"next,omitempty"`
}

// RepairWarningRequest asks for a RepairWarningPage. Cursor is empty for the first.
type RepairWarningRequest struct {
	Shard  int    `json:"shard"`
	Cursor []byte `json:"cursor,omitempty"`
}
