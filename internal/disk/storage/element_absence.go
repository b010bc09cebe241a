package storage

// Most elements of payments between shards are deleted within milliseconds, and most new ones
// follow all others of their kind. The layers below an overlay do not change while it is active.
// So the engine looks up, for a sample of the puts, the range around the key in which those layers
// have nothing. Within it a read stops at the overlay, and a deletion leaves no tombstone.

const (
	// One in absenceSampleInterval puts outside the absent ranges causes a probe, up to maxAbsenceProbeCount in a memtable.
	absenceSampleInterval = 32
	maxAbsenceProbeCount  = 1024
	// absenceQueueLength probes may wait. A further one is dropped.
	absenceQueueLength = 64
)

// absenceProbe asks for the absent range around key, below the overlay of table.
type absenceProbe struct {
	table *memtable
	key   string
}

// isAbsentBelow reports whether the layers below are known to have no element in [start, last].
func (o *elementOverlay) isAbsentBelow(start, last string) (isAbsent bool) {
	o.absentRanges.Descend(elementRange{start: start}, func(absent elementRange) bool {
		isAbsent = last < absent.end
		return false
	})
	return isAbsent
}

// samplePut counts a put of key, and requests a probe if it is in the sample.
func (a *activeMemtable) samplePut(key []byte) {
	if a.putCount++; a.putCount%absenceSampleInterval != 0 || a.probeCount >= maxAbsenceProbeCount {
		return
	}
	if encoded := encodeElementKey(key); !a.elements.isAbsentBelow(encoded, encoded) {
		select {
		case a.probes <- absenceProbe{a.table, encoded}:
			a.probeCount++
		default:
		}
	}
}

// probeAbsence records nothing if a read fails, or if the key exists below.
func (e *Engine) probeAbsence(probe absenceProbe) {
	current, err := e.acquireView()
	if err != nil {
		return
	}
	defer current.release() // Until then no other memtable can reuse its table.
	if current.active.table != probe.table || current.active.elements != nil && current.active.elements.isAbsentBelow(probe.key, probe.key) {
		return
	}
	below := current.frozen.elements.placeOver(current.disk.elements)
	findFirst := func(bounds elementRange, isReverse bool) (first []byte, err error) {
		_, err = below.iterateElements(bounds, &elementScan{isReverse: isReverse}, func(key, _ []byte) bool {
			first = append(first, key...)
			return false
		})
		return first, err
	}
	upperKey, err := findFirst(elementRange{probe.key, allElements.end}, false)
	if err != nil || string(upperKey) == probe.key {
		return
	}
	lowerKey, err := findFirst(elementRange{allElements.start, probe.key + "\x00"}, true)
	if err != nil {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.ctx.Err() == nil && e.active.table == probe.table {
		e.active.ensureElements().absentRanges.Set(allElements.getRangeBetween(lowerKey, upperKey))
		e.publishElements()
	}
}

// publishElements shows readers a change of the active overlay that changes no result. The caller holds e.mutex.
func (e *Engine) publishElements() {
	next := *e.current.Load()
	next.active.elements = e.active.elements.clone()
	e.current.Store(&next)
}
