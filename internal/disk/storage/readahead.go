package storage

import (
	"example.com/cascade/internal/model/writeset"
)

// ReadAhead starts the first disk read that a Get of key would wait for, and
// does not wait for it. It changes no result.
func (e *Engine) ReadAhead(key []byte) {
	if current, err := e.acquireView(); err == nil {
		defer current.release()
		current.readAhead(key)
	}
}

func (v *view) readAhead(key []byte) {
	var write writeset.Write
	hash := v.hasher.hashKey(key)
	if v.cache.contains(hash, key) || v.active.get(hash, key, &write) || v.frozen.get(hash, key, &write) {
		return
	}
	if candidates := v.disk.tree.appendCandidates(make([]*run, 0, 8), hash); len(candidates) > 0 {
		candidates[0].readAhead(hash)
	}
}

// readAhead asks the kernel for the bucket of hash, if its bounds are in memory.
func (r *run) readAhead(hash uint64) {
	if r.summary != nil {
		offsets, index := r.summary.offsets, r.getBucketIndex(hash)
		_ = r.file.handle.Prefetch(offsets.get(index), offsets.get(index+1)-offsets.get(index)) // Only advice.
	}
}
