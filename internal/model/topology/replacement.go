package topology

// ReplacementPhase is how far an automatic replacement has come.
type ReplacementPhase string

// A replacement starts in ReplacementCopying, and ends in one of the other two phases, which each remove a node.
const (
	ReplacementCopying ReplacementPhase = "copying"
	// ReplacementRetiring has drained the old node. Its return no longer cancels the replacement.
	ReplacementRetiring ReplacementPhase = "retiring"
	// ReplacementWithdrawing has drained the spare node.
	ReplacementWithdrawing ReplacementPhase = "withdrawing"
)

// Replacement is the state of a spare node that is taking over from an unreachable one.
type Replacement struct {
	OldID string           `json:"old_id"`
	Phase ReplacementPhase `json:"phase"`
	// MemberCount is how many members had the old node's role at the start, apart from unfinished replacements.
	MemberCount int `json:"member_count"`
}
