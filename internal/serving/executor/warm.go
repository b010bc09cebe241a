package executor

import "runtime"

// warmCache loads what executing group will read into this processor's cache.
//
// Another processor wrote the group, so nearly every first access is a cache
// miss. Execution would wait for them one after another, whereas these short
// loops have no dependent work between the loads, and the misses overlap.
func (o *overlay) warmCache(group *Group) {
	sum := 0
	for index := range group.requests {
		sum += group.requests[index].call.TouchMemory()
	}
	for index := range group.prefetched {
		value := &group.prefetched[index]
		sum += o.active.keys.touchSlot(value.hash) + o.retiring.keys.touchSlot(value.hash)
		if len(value.key) > 0 {
			sum += int(value.key[0]) + int(value.key[len(value.key)-1])
		}
		sum += int(value.balance[len(value.balance)-1])
		if len(value.value) > 0 {
			sum += int(value.value[0]) + int(value.value[len(value.value)-1])
		}
	}
	runtime.KeepAlive(sum)
}
