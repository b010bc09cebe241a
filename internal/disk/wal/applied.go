package wal

import (
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

// skipAppliedFrames makes the damaged segment s start at Options.Applied, if verifyFrames accepts the rest.
// That is a purge, which loses nothing (D2). Otherwise it changes nothing.
func (l *Log) skipAppliedFrames(s *segment, end gtid.Position, synced syncPoint) (isIntact bool, err error) {
	applied := l.options.Applied.Position()
	if applied.Sequence <= s.getBaseSequence() || applied.Sequence < l.last.Position().Sequence {
		return false, nil
	}
	start, err := l.findRecordAfter(s, applied)
	if err != nil || start.offset == 0 {
		return false, err
	}
	rest := *s
	rest.base, rest.seekPoints, rest.hasCorruptPrefix = l.options.Applied, []location{start}, true
	last, replaced := l.last, l.replaced
	l.replaced = nil
	if isIntact, err = l.verifyFrames(&rest, end, synced); isIntact {
		*s = rest
	} else {
		l.last, l.replaced = last, replaced
	}
	return isIntact, err
}

// findRecordAfter returns the record boundary of s at position, or zero. It needs the header of a
// frame on either side. A tag binds that to its offset, so a copy within a payload does not match.
func (l *Log) findRecordAfter(s *segment, position gtid.Position) (found location, err error) {
	for offset := int64(0); offset < s.fileSize; {
		data, _, err := l.readSegment(s.number, offset)
		if err != nil {
			return location{}, err
		}
		for index := range len(data) - tagSize - frame.HeaderSize + 1 {
			candidate, header := location{s.number, offset + int64(index), position}, frame.Frame(data[index+tagSize:])
			if header.Previous() != position && header.Position() != position {
				continue
			}
			size, err := frame.ParseSize(header)
			if err != nil || order.Uint64(data[index:]) != candidate.computeTag(header.Position().Hash) {
				continue
			}
			if found = candidate; header.Previous() == position {
				return found, nil
			}
			found.offset += int64(tagSize + size)
		}
		offset = (offset+int64(len(data)))/l.options.SectorSize*l.options.SectorSize + l.options.SectorSize
	}
	return found, nil
}
