package command

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/bits"
	"slices"

	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/writeset"
)

// statementLine is a decoded line.
type statementLine struct {
	kind                         lineKind
	position                     uint64
	timeMs, amount, balanceAfter int64
	// recordKey is the key of its payment's record or of its details.
	recordKey []byte
}

// Announcer is a Reader that can overlap its reads.
type Announcer interface {
	// AnnounceKeys lists the keys of the next Get and of those that will probably follow it.
	AnnounceKeys(keys [][]byte)
}

// pageReference locates a page, and stands for the tree below it.
type pageReference struct {
	number uint64
	timeMs int64
}

// getOldestNumber returns the number of the tree's first page.
func (r pageReference) getOldestNumber() uint64 { return r.number&(r.number-1) + 1 }

// statementReader visits an account's lines from the newest to the oldest.
type statementReader struct {
	reader Reader
	key    []byte
	head   *statementHead
	// lines holds the unvisited lines of the current page, and trees all earlier pages. Both are oldest first.
	lines []statementLine
	trees []pageReference
}

func newStatementReader(reader Reader, key []byte, source *account) (*statementReader, error) {
	head := &source.statement
	r := &statementReader{reader: reader, key: key, head: head}
	times := appendRootTimes(nil, head.roots)
	if len(times) != bits.OnesCount64(head.pageCount) {
		return nil, errMalformedRecord
	}
	r.addTrees(head.pageCount, times)
	tail, gap := pageReference{head.pageCount + 1, head.lastTimeMs}, source.imported.gap
	err := r.decodeLines(head.tail, tail, source.balance-gap)
	if gap != 0 {
		r.lines = append(r.lines, statementLine{
			kind: lineOpening, position: tail.number<<positionOffsetBits | uint64(len(head.tail)), timeMs: max(source.imported.timeMs, tail.timeMs), amount: gap, balanceAfter: source.balance,
		})
	}
	return r, err
}

// addTrees adds the trees that end with the page lastNumber. times is oldest first.
func (r *statementReader) addTrees(lastNumber uint64, times []int64) {
	start := len(r.trees)
	for _, timeMs := range slices.Backward(times) {
		r.trees, lastNumber = append(r.trees, pageReference{lastNumber, timeMs}), lastNumber&(lastNumber-1)
	}
	slices.Reverse(r.trees[start:])
}

// limitTime returns the time that a line or page counts as.
func (r *statementReader) limitTime(pageNumber uint64, timeMs int64) int64 {
	if pageNumber <= r.head.stepPage {
		return min(timeMs, r.head.stepTimeMs)
	}
	return timeMs
}

// decodeLines replaces r.lines. The time of page and balanceAfter are those of the last line.
func (r *statementReader) decodeLines(encoded []byte, page pageReference, balanceAfter int64) error {
	input := decoder{remaining: encoded}
	for r.lines = r.lines[:0]; len(input.remaining) > 0; {
		line := statementLine{position: page.number<<positionOffsetBits | uint64(len(encoded)-len(input.remaining))}
		header := input.readUvarint()
		line.kind, line.timeMs, line.amount = lineKind(header&(1<<lineKindBits-1)), int64(header>>lineKindBits), input.readVarint()
		if line.kind.isReference() {
			line.recordKey = input.readAccount(r.key)
		}
		if line.kind&^lineCopyFlag == lineHexReference {
			line.recordKey = hex.AppendEncode(line.recordKey, input.readFixed(uuidSize))
		}
		if line.kind&^lineCopyFlag == lineUUIDReference {
			if uuid := input.readFixed(uuidSize); input.err == nil {
				line.recordKey = appendUUID(line.recordKey, uuid)
			}
		}
		if line.kind.isReference() && line.kind&lineCopyFlag != 0 {
			line.recordKey = newCopyKey(hashslot.Compute(r.key), line.recordKey)
		}
		r.lines = append(r.lines, line)
	}
	timeMs := page.timeMs
	for index := range slices.Backward(r.lines) {
		line := &r.lines[index]
		if line.kind == lineDetached {
			line.recordKey = appendStatementKey(nil, reservedLine, r.key, line.position, timeMs)
		}
		line.timeMs, timeMs = r.limitTime(page.number, timeMs), timeMs-line.timeMs
		line.balanceAfter, balanceAfter = balanceAfter, balanceAfter-line.amount
	}
	return input.err
}

func (r *statementReader) getPageKey(page pageReference) []byte {
	return appendStatementKey(nil, reservedPage, r.key, page.number<<positionOffsetBits, page.timeMs)
}

// readNewestPage replaces r.lines by those of the newest unvisited page. If that has expired, so have all before it.
func (r *statementReader) readNewestPage() (found bool, err error) {
	page := r.trees[len(r.trees)-1]
	r.trees, r.lines = r.trees[:len(r.trees)-1], r.lines[:0]
	encoded, found, err := r.reader.Get(r.getPageKey(page), nil)
	if err != nil || !found || string(encoded) == writeset.ExpiredValue {
		r.trees = nil
		return false, err
	}
	input := newStatementDecoder(encoded)
	balanceAfter, childTimes := input.readVarint(), make([]int64, bits.TrailingZeros64(page.number))
	for index := range childTimes {
		childTimes[index] = page.timeMs - input.readVarint()
	}
	if input.err != nil {
		return false, fmt.Errorf("read statement page=%d: %w", page.number, input.err)
	}
	r.addTrees(page.number-1, childTimes)
	return true, r.decodeLines(input.remaining, page, balanceAfter)
}

// newStatementDecoder skips what startStatementRecord has written.
func newStatementDecoder(encoded []byte) decoder {
	input := decoder{remaining: encoded}
	input.readFixed(2)
	input.readGTID()
	return input
}

// seekPosition skips the lines from position on.
func (r *statementReader) seekPosition(position uint64) error {
	for lastPage := (position - 1) >> positionOffsetBits; len(r.trees) > 0 && r.trees[len(r.trees)-1].number >= lastPage; {
		if r.trees[len(r.trees)-1].getOldestNumber() > lastPage {
			r.trees, r.lines = r.trees[:len(r.trees)-1], nil
		} else if _, err := r.readNewestPage(); err != nil {
			return err
		}
	}
	r.lines = slices.DeleteFunc(r.lines, func(line statementLine) bool { return line.position >= position })
	return nil
}

// readLines returns the next count lines, or all that remain.
func (r *statementReader) readLines(count int) (lines []statementLine, err error) {
	for len(lines) < count && err == nil && r.hasMore() {
		if last := len(r.lines) - 1; last >= 0 {
			lines, r.lines = append(lines, r.lines[last]), r.lines[:last]
		} else {
			r.announcePages(count - len(lines))
			_, err = r.readNewestPage()
		}
	}
	if announcer, isAnnouncer := r.reader.(Announcer); isAnnouncer {
		var keys [][]byte
		for _, line := range lines {
			if line.kind != lineOpening {
				keys = append(keys, line.recordKey)
			}
		}
		announcer.AnnounceKeys(keys)
	}
	return lines, err
}

// announcePages announces those of the known pages that the next lineCount lines probably have.
func (r *statementReader) announcePages(lineCount int) {
	const usualLinesPerPage = 2
	if announcer, isAnnouncer := r.reader.(Announcer); isAnnouncer {
		var keys [][]byte
		for _, tree := range slices.Backward(r.trees) {
			if r.trees[len(r.trees)-1].number-tree.number <= uint64(lineCount/usualLinesPerPage) {
				keys = append(keys, r.getPageKey(tree))
			}
		}
		announcer.AnnounceKeys(keys)
	}
}

func (r *statementReader) hasMore() bool { return len(r.lines) > 0 || len(r.trees) > 0 }

// findFirstLineAfter returns the oldest line that is later than timeMs, or nil if there is none. isExpired says that its page is gone.
func (r *statementReader) findFirstLineAfter(timeMs int64) (line *statementLine, isExpired bool, err error) {
	isLater := func(tree pageReference) bool { return r.limitTime(tree.number, tree.timeMs) > timeMs }
	for len(r.trees) > 0 && isLater(r.trees[len(r.trees)-1]) {
		for len(r.trees) > 1 && isLater(r.trees[len(r.trees)-2]) {
			r.trees = r.trees[:len(r.trees)-1]
		}
		if found, err := r.readNewestPage(); !found || err != nil {
			return nil, true, err
		}
	}
	if index := slices.IndexFunc(r.lines, func(line statementLine) bool { return line.timeMs > timeMs }); index >= 0 {
		return &r.lines[index], false, nil
	}
	return nil, false, nil
}

// readDetails returns a copy of what line shows of its payment, unless that is deleted or expired.
func (r *statementReader) readDetails(line *statementLine) (details lineDetails, found bool, err error) {
	if line.kind == lineOpening {
		return details, false, nil
	}
	encoded, found, err := r.reader.Get(line.recordKey, nil)
	if err != nil || !found || string(encoded) == writeset.ExpiredValue {
		return details, false, err
	}
	if encoded = bytes.Clone(encoded); line.kind == lineDetached {
		input := newStatementDecoder(encoded)
		details.paymentKey = input.readBytes()
		details.counterparty = input.readAccount(details.paymentKey)
		details.memo = input.remaining
		return details, true, input.err
	}
	value, err := decodeValue(encoded)
	if err != nil || value.kind != kindPayment { // The key of an expired payment may hold something else.
		return details, false, err
	}
	_, terms, err := decodePayment(line.recordKey, value)
	if details = (lineDetails{line.recordKey, terms.from, terms.memo}); line.amount < 0 {
		details.counterparty = terms.to
	}
	if line.kind&lineCopyFlag != 0 {
		details.paymentKey = line.recordKey[reservedKeySize:]
	}
	return details, true, err
}
