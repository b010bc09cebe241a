package shard

import "maps"

// Merge returns w with each entry of newer that does not lower a sequence (D2).
// A voter that has left the ack set keeps its entry, because it may return with
// an old disk. Watermarks are committed, so their sequences order them.
func (w Watermarks) Merge(newer Watermarks) Watermarks {
	merged := Watermarks{}
	maps.Copy(merged, w)
	for id, watermark := range newer {
		if watermark.Sequence >= merged[id].Sequence {
			merged[id] = watermark
		}
	}
	return merged
}
