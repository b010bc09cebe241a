package command

import (
	"cmp"
	"slices"
	"strconv"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/writeset"
)

const (
	defaultScanCount = 10
	// maxScanCount caps COUNT, which is a hint.
	maxScanCount   = 1000
	maxPatternSize = 256
	// maxMatchStepCount bounds the bytes of patterns that one request compares, to about 0.2 s.
	maxMatchStepCount = 1 << 26
)

var errMatchTooCostly = newReplyError("ERR MATCH exceeds the limit of %d comparisons in one request; use a simpler pattern or a lower COUNT", maxMatchStepCount)

// scanOptions holds the arguments of SCAN, HSCAN or ZSCAN.
type scanOptions struct {
	cursor      uint64
	count       int
	pattern     []byte // nil matches everything.
	typeName    string // SCAN only; "" matches everything.
	omitsValues bool
}

func parseScanCursor(text []byte) (uint64, error) {
	cursor, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return 0, replyError("ERR invalid cursor")
	}
	return cursor, nil
}

// parseScanOptions parses "cursor options...". extraOption is the one keyword
// that the command accepts besides MATCH and COUNT.
func parseScanOptions(arguments [][]byte, extraOption string) (scanOptions, error) {
	cursor, err := parseScanCursor(arguments[0])
	options := scanOptions{cursor: cursor, count: defaultScanCount}
	for rest := arguments[1:]; err == nil && len(rest) > 0; {
		switch {
		case extraOption != "type" && commandspec.IsKeyword(rest[0], extraOption):
			options.omitsValues, rest = true, rest[1:]
		case len(rest) < 2:
			err = errSyntax
		default:
			err, rest = options.setOption(rest[0], rest[1], extraOption), rest[2:]
		}
	}
	return options, err
}

func (o *scanOptions) setOption(name, value []byte, extraOption string) error {
	switch {
	case commandspec.IsKeyword(name, "count"):
		count, err := parseInteger(value)
		if err == nil && count < 1 {
			err = errSyntax
		}
		o.count = int(min(count, maxScanCount))
		return err
	case commandspec.IsKeyword(name, "match"):
		if len(value) > maxPatternSize {
			return newReplyError("ERR pattern_size=%d exceeds the limit of %d bytes", len(value), maxPatternSize)
		}
		o.pattern = value
		return nil
	case commandspec.IsKeyword(name, "type") && extraOption == "type":
		typeNames := []string{"string", "hash", "zset", "list", "set", "stream"}
		index := slices.IndexFunc(typeNames, func(typeName string) bool { return commandspec.IsKeyword(value, typeName) })
		if index < 0 {
			return newReplyError("ERR unknown type name '%s'", truncateForError(value))
		}
		o.typeName = typeNames[index]
		return nil
	default:
		return errSyntax
	}
}

// scanPage collects the items of a reply whose length is not known in advance.
type scanPage struct {
	options   scanOptions
	items     resp.Writer
	itemCount int
	// remainingSteps is that of the request.
	remainingSteps *int
}

func (e *execution) newScanPage(options scanOptions) scanPage {
	return scanPage{options: options, remainingSteps: &e.remainingMatchSteps}
}

func (p *scanPage) matchesName(name []byte) bool {
	return p.options.pattern == nil || matchGlob(p.options.pattern, name, p.remainingSteps)
}

func (p *scanPage) addItem(item []byte) {
	p.items.WriteBulk(item)
	p.itemCount++
}

func (p *scanPage) addMember(member, value []byte) {
	if p.matchesName(member) {
		p.addItem(member)
		if !p.options.omitsValues {
			p.addItem(value)
		}
	}
}

func (e *execution) writeScanPage(nextCursor uint64, page *scanPage) error {
	if page.options.pattern != nil && e.remainingMatchSteps < 0 {
		return errMatchTooCostly
	}
	e.reply.WriteArray(2)
	e.reply.WriteBulk(strconv.AppendUint(e.shortStringBuffer[:0], nextCursor, 10))
	e.reply.WriteArray(page.itemCount)
	e.reply.Buffer = append(e.reply.Buffer, page.items.Buffer...)
	return nil
}

// checkVisitedCount precedes a command that bounds its own work, so that a transaction cannot repeat it without a limit.
func (e *execution) checkVisitedCount() error {
	if e.visitedCount > MaxVisitedElementCount {
		return errTooManyElements
	}
	return nil
}

// scanKeys is Reader.ScanKeys, whose keys count as visited elements. The deleted ones that it skips count too.
func (e *execution) scanKeys(cursor uint64, count int, visit func(key, value []byte)) (next uint64, err error) {
	if err := e.checkVisitedCount(); err != nil {
		return 0, err
	}
	e.visitedCount += count
	return e.reader.ScanKeys(cursor, count, func(key, value []byte) {
		e.visitedCount += len(value) / visitedElementSize
		visit(key, value)
	})
}

func runScan(e *execution, call *Call) error {
	options, err := parseScanOptions(call.operands, "type")
	if err != nil {
		return err
	}
	scope := call.readScanScope()
	tag := scope.computeTag()
	if options.cursor, err = scope.parseCursor(options.cursor, tag); err != nil {
		return err
	}
	page := e.newScanPage(options)
	var decodeErr error
	nextCursor, err := e.scanKeys(options.cursor, options.count, func(key, encoded []byte) {
		if string(encoded) == writeset.ExpiredValue || IsReservedKey(key) || tag != 0 && !scope.contains(key) {
			return
		}
		value, err := decodeValue(encoded)
		decodeErr = cmp.Or(decodeErr, err)
		if page.matchesName(key) && (options.typeName == "" || options.typeName == value.kind.String()) {
			page.addItem(key)
		}
	})
	if call.readScanScope().computeTag() != tag { // The moved keys may be gone from the page.
		return errScanInterrupted
	}
	if nextCursor != 0 {
		nextCursor |= tag
	}
	return cmp.Or(err, decodeErr, e.writeScanPage(nextCursor, &page))
}

// scanCollection replies with one page of members. The cursor is the hash of the next member.
func (e *execution) scanCollection(c *collection, options scanOptions, formatValue func(value []byte) []byte) error {
	const maxPageSize = 1 << 20
	page := e.newScanPage(options)
	var nextCursor, previousHash uint64
	visitedCount := 0
	err := e.iterateMembers(c, options.cursor, func(hash uint64, member, value []byte) bool {
		// Members with equal hashes cannot be split between pages.
		if hash != previousHash && (visitedCount >= options.count || len(page.items.Buffer) > maxPageSize) {
			nextCursor = hash
			return false
		}
		previousHash = hash
		visitedCount++
		page.addMember(member, formatValue(value))
		return true
	})
	return cmp.Or(err, e.writeScanPage(nextCursor, &page))
}
