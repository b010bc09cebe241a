package command

import "example.com/cascade/internal/model/commandspec"

// Target is a key, or one member of its collection, that a command may write.
type Target struct {
	Key, Member []byte
	HasMember   bool
	// IsAdditive says that the command adds to the value, and so keeps the effect of every earlier write.
	IsAdditive bool
}

// MayOverwrite reports whether the call has a target that is not additive.
func (c *Call) MayOverwrite() (mayOverwrite bool) {
	c.VisitTargets(func(target Target) { mayOverwrite = mayOverwrite || !target.IsAdditive })
	return mayOverwrite
}

// VisitTargets visits what the call may write; for EXEC, what its queued calls may.
func (c *Call) VisitTargets(visit func(Target)) {
	isAdditive := c.isCumulative() && c.spec.Flags&commandspec.FlagRemoves == 0
	switch {
	case c.isTransaction():
		for _, queued := range c.queued {
			queued.VisitTargets(visit)
		}
	case c.spec.Flags&commandspec.FlagWrite == 0:
	case c.spec.locateMembers != nil:
		members, step := c.spec.locateMembers(c.operands)
		for index := 0; index < len(members); index += step {
			visit(Target{Key: c.operands[0], Member: members[index], HasMember: true, IsAdditive: isAdditive})
		}
	default:
		for index, key := range c.keys {
			visit(Target{Key: key, IsAdditive: isAdditive || c.channelResult != nil || c.HasPayment() && index != paymentKeyIndex})
		}
	}
}
