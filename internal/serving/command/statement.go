package command

import (
	"cmp"
	"strconv"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/resp"
)

const (
	defaultStatementCount = 50
	// MaxStatementCount is the largest COUNT of STATEMENT.
	MaxStatementCount = 1000
	// maxSkippedLineCount bounds the lines of deleted and expired payments that one page passes.
	maxSkippedLineCount = 1000
)

// statementQuery is the options of STATEMENT. A cursor is the position of the last line that was visited, or 0.
type statementQuery struct {
	cursor uint64
	count  int
}

func parseStatementQuery(options [][]byte) (query statementQuery, err error) {
	for query.count = defaultStatementCount; len(options) > 0; options = options[2:] {
		switch {
		case len(options) < 2:
			return query, errSyntax
		case commandspec.IsKeyword(options[0], "before"):
			if query.cursor, err = parseScanCursor(options[1]); err != nil {
				return query, err
			}
		case commandspec.IsKeyword(options[0], "count"):
			count, ok := resp.ParseInteger(options[1])
			if query.count = int(count); !ok || count < 1 || count > MaxStatementCount {
				return query, newReplyError("ERR COUNT '%s' is not an integer from 1 to %d", truncateForError(options[1]), MaxStatementCount)
			}
		default:
			return query, errSyntax
		}
	}
	return query, nil
}

func (e *execution) openStatement(key []byte) (*statementReader, error) {
	source, err := e.readAccount(key)
	if err != nil {
		return nil, err
	}
	return newStatementReader(e.reader, key, source)
}

func runStatement(e *execution, call *Call) error {
	const maxPageSize = 4 << 20
	query, err := parseStatementQuery(call.operands[1:])
	if err = cmp.Or(err, e.checkVisitedCount()); err != nil {
		return err
	}
	statement, err := e.openStatement(call.operands[0])
	if err == nil && query.cursor != 0 {
		err = statement.seekPosition(query.cursor)
	}
	if err != nil {
		return err
	}
	rows, rowCount, skippedCount := resp.Writer{Version: e.reply.Version}, 0, 0
	isCut := false
	for statement.hasMore() && rowCount < query.count && skippedCount < maxSkippedLineCount && !isCut {
		lines, err := statement.readLines(query.count - rowCount)
		if err != nil {
			return err
		}
		for index := range lines {
			if isCut = len(rows.Buffer) > maxPageSize; isCut {
				break
			}
			details, found, err := statement.readDetails(&lines[index])
			if query.cursor = lines[index].position; err != nil {
				return err
			} else if found {
				writeStatementRow(&rows, &lines[index], details)
				rowCount++
			} else {
				skippedCount++
			}
		}
	}
	if e.visitedCount += rowCount + skippedCount + len(rows.Buffer)/visitedElementSize; !isCut && !statement.hasMore() {
		query.cursor = 0
	}
	e.reply.WriteArray(2)
	e.reply.WriteBulk(strconv.AppendUint(e.shortStringBuffer[:0], query.cursor, 10))
	e.reply.WriteArray(rowCount)
	e.reply.Buffer = append(e.reply.Buffer, rows.Buffer...)
	return nil
}

func writeStatementRow(rows *resp.Writer, line *statementLine, details lineDetails) {
	rows.WriteArray(6)
	rows.WriteBulk(details.paymentKey)
	rows.WriteBulk(details.counterparty)
	rows.WriteInteger(line.amount)
	rows.WriteInteger(line.balanceAfter)
	rows.WriteInteger(line.timeMs)
	rows.WriteBulk(details.memo)
}

func parseBalanceAt(call *Call) error {
	if !commandspec.IsKeyword(call.operands[1], "at") {
		return errSyntax
	}
	if timeMs, ok := resp.ParseInteger(call.operands[2]); !ok || timeMs < 0 {
		return newReplyError("ERR AT '%s' is not a Unix time in milliseconds", truncateForError(call.operands[2]))
	}
	return nil
}

// IsShortLedgerRead reports whether the call is a BALANCE AT, or a STATEMENT of at most the default number of lines.
func (c *Call) IsShortLedgerRead() bool {
	if c.spec.Name != "statement" {
		return c.spec == balanceAtSpec
	}
	query, err := parseStatementQuery(c.operands[1:])
	return err == nil && query.count <= defaultStatementCount
}

// GetBalanceTime returns the time of a BALANCE AT, whose reply is STALE until ReadClosedTime has reached it. For a transaction it returns the latest.
func (c *Call) GetBalanceTime() (timeMs int64, isBalanceAt bool) {
	if c.spec == balanceAtSpec {
		return resp.ParseInteger(c.operands[2])
	}
	for _, queued := range c.queued {
		if queuedMs, isFound := queued.GetBalanceTime(); isFound {
			timeMs, isBalanceAt = max(timeMs, queuedMs), true
		}
	}
	return timeMs, isBalanceAt
}

func runBalanceAt(e *execution, call *Call) error {
	timeMs, _ := call.GetBalanceTime()
	statement, err := e.openStatement(call.operands[0])
	if err != nil {
		return err
	}
	if closedMs, err := ReadClosedTime(e.reader); err != nil {
		return err
	} else if timeMs > closedMs {
		return newReplyError("STALE time_ms=%d is after applied_time_ms=%d, so the balance at that time can still change", timeMs, closedMs)
	}
	if e.payer.flags&flagBlocksCredits != 0 {
		return replyError("STALE the import of the account's payments has not ended, so the balance at that time can still change")
	}
	line, isExpired, err := statement.findFirstLineAfter(timeMs)
	result := e.payer.balance
	if err == nil && line != nil {
		var found bool
		_, found, err = statement.readDetails(line)
		result, isExpired = line.balanceAfter-line.amount, !found
	}
	if err == nil && isExpired {
		return newReplyError("EXPIRED time_ms=%d is before the retained payments of the account", timeMs)
	}
	e.reply.WriteInteger(result)
	return err
}
