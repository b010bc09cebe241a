package channel

import "slices"

// FindOutbound returns the source's end of the channel id, which is zero if it has none.
func (s State) FindOutbound(id ID) (end Outbound) {
	if index := slices.IndexFunc(s.Outbound, func(end Outbound) bool { return end.ID == id }); index >= 0 {
		return s.Outbound[index]
	}
	return end
}

// FindInbound returns the destination's end of the channel id, which is zero if it has none.
func (s State) FindInbound(id ID) (end Inbound) {
	if index := slices.IndexFunc(s.Inbound, func(end Inbound) bool { return end.ID == id }); index >= 0 {
		return s.Inbound[index]
	}
	return end
}
