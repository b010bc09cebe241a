package tree

// contactTimeout outlasts the interval at which an idle child sends its clock.
const contactTimeout = clockSampleInterval + ParentTimeout

// ListHeardChildren returns the children that have sent something within contactTimeout. The stream to a paused or powerless one stays open.
func (ds *Downstreams) ListHeardChildren() (ids []string) {
	now := ds.options.ReadClock()
	for _, d := range ds.children {
		if d.clock.Child != 0 && now.Subtract(d.clock.Parent) < contactTimeout {
			ids = append(ids, d.Child.ID)
		}
	}
	return ids
}
