package command

import (
	"bytes"
	"slices"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/resp"
)

// unlimited is a rangeQuery.limit. Any negative LIMIT means the same.
const unlimited = -1

// rangeQuery selects members of a sorted set by score or by rank.
type rangeQuery struct {
	order     sortOrder
	isByScore bool
	// acceptsModeOptions permits REV and BYSCORE, which only ZRANGE has.
	acceptsModeOptions bool
	includesScores     bool

	scores              scoreRange // If isByScore.
	offset, limit       int64      // If isByScore.
	startRank, stopRank int64      // Otherwise. Both are inclusive; a negative rank counts from the end.
}

// parse parses "start stop options...".
func (q *rangeQuery) parse(arguments [][]byte) error {
	err := q.parseOptions(arguments[2:])
	if err != nil {
		return err
	}
	start, stop := arguments[0], arguments[1]
	if q.isByScore {
		if q.order == descending {
			start, stop = stop, start
		}
		q.scores, err = parseScoreRange(start, stop)
		return err
	}
	if q.limit != unlimited {
		return replyError("ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX")
	}
	q.startRank, q.stopRank, err = parseIntegerPair(start, stop)
	return err
}

func (q *rangeQuery) parseOptions(options [][]byte) (err error) {
	q.limit = unlimited
	for ; err == nil && len(options) > 0; options = options[1:] {
		switch option := options[0]; {
		case commandspec.IsKeyword(option, "withscores"):
			q.includesScores = true
		case commandspec.IsKeyword(option, "limit") && len(options) > 2:
			q.offset, q.limit, err = parseIntegerPair(options[1], options[2])
			options = options[2:]
		case q.acceptsModeOptions && commandspec.IsKeyword(option, "rev") && q.order == ascending:
			q.order = descending
		case q.acceptsModeOptions && commandspec.IsKeyword(option, "byscore") && !q.isByScore:
			q.isByScore = true
		case q.acceptsModeOptions && commandspec.IsKeyword(option, "bylex"):
			err = newUnsupportedOptionError(option, "select by score or by rank")
		default:
			err = errSyntax
		}
	}
	return err
}

func parseIntegerPair(firstText, secondText []byte) (first, second int64, err error) {
	if first, err = parseInteger(firstText); err == nil {
		second, err = parseInteger(secondText)
	}
	return first, second, err
}

// iterateScores visits the members in scores. A visited member is valid only during the visit.
func (e *execution) iterateScores(set *collection, scores scoreRange, order sortOrder, visit func(scoredMember) bool) error {
	lower, upper := set.getScoreKeyRange(scores)
	if set.count == 0 || bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	return e.iterateElements(lower, upper, order, func(key, _ []byte) bool { return visit(decodeScoreKey(key)) })
}

// selectMembers returns copies of the members that query selects.
func (e *execution) selectMembers(set *collection, query rangeQuery) ([]scoredMember, error) {
	if query.isByScore {
		return e.collectMembers(set, query)
	}
	start, stop := query.startRank, query.stopRank
	if start < 0 {
		start = max(start+set.count, 0)
	}
	if stop < 0 {
		stop += set.count
	}
	stop = min(stop, set.count-1)
	if start > stop {
		return nil, nil
	}
	query.scores, query.offset, query.limit = allScores, start, stop-start+1
	// There is no index by rank, so start from the nearer end.
	offsetFromEnd := set.count - 1 - stop
	if start <= offsetFromEnd {
		return e.collectMembers(set, query)
	}
	query.order, query.offset = !query.order, offsetFromEnd
	entries, err := e.collectMembers(set, query)
	slices.Reverse(entries)
	return entries, err
}

// collectMembers applies the scores, order, offset and limit of query.
func (e *execution) collectMembers(set *collection, query rangeQuery) ([]scoredMember, error) {
	if query.offset < 0 || query.limit == 0 {
		return nil, nil
	}
	var entries []scoredMember
	totalSize := 0
	err := e.iterateScores(set, query.scores, query.order, func(entry scoredMember) bool {
		if query.offset > 0 {
			query.offset--
			return true
		}
		entries = append(entries, scoredMember{member: slices.Clone(entry.member), score: entry.score})
		totalSize += len(entry.member)
		return int64(len(entries)) != query.limit && totalSize <= MaxReplySize
	})
	if err == nil && totalSize > MaxReplySize {
		err = errReplyTooLarge
	}
	return entries, err
}

// queryMembers runs a call with the operands "key start stop options...".
func (e *execution) queryMembers(call *Call, query *rangeQuery) (*collection, []scoredMember, error) {
	if err := query.parse(call.operands[1:]); err != nil {
		return nil, nil, err
	}
	set, err := e.openSortedSet(call.operands[0])
	if err != nil {
		return nil, nil, err
	}
	entries, err := e.selectMembers(set, *query)
	return set, entries, err
}

func newRangeHandler(defaults rangeQuery) handler {
	return func(e *execution, call *Call) error {
		query := defaults
		_, entries, err := e.queryMembers(call, &query)
		if err != nil {
			return err
		}
		if query.includesScores {
			e.writeScoredMembers(entries, e.reply.Version == resp.Version3)
			return nil
		}
		e.reply.WriteArray(len(entries))
		for _, entry := range entries {
			e.reply.WriteBulk(entry.member)
		}
		return nil
	}
}

func (e *execution) writeScoredMembers(entries []scoredMember, isNested bool) {
	if isNested {
		e.reply.WriteArray(len(entries))
	} else {
		e.reply.WriteArray(2 * len(entries))
	}
	for _, entry := range entries {
		if isNested {
			e.reply.WriteArray(2)
		}
		e.reply.WriteBulk(entry.member)
		e.reply.WriteDouble(entry.score)
	}
}

func newRemoveRangeHandler(defaults rangeQuery) handler {
	return func(e *execution, call *Call) error {
		query := defaults
		set, entries, err := e.queryMembers(call, &query)
		if err != nil {
			return err
		}
		e.writeCount(len(entries))
		return e.deleteScoredMembers(set, entries)
	}
}

// deleteScoredMembers deletes all of entries, or none if the write set would be too large.
func (e *execution) deleteScoredMembers(set *collection, entries []scoredMember) error {
	const indexCount, overheadPerElement = 2, 32
	size := computeRepeatedKeySize(set.key, len(entries))
	for _, entry := range entries {
		size += indexCount * (len(entry.member) + overheadPerElement)
	}
	if err := e.reserveWriteSize(size); err != nil {
		return err
	}
	for _, entry := range entries {
		e.deleteScoredMember(set, entry)
	}
	return e.saveCollection(set)
}

func newPopHandler(order sortOrder) handler {
	return func(e *execution, call *Call) error {
		query := rangeQuery{order: order, scores: allScores, limit: 1}
		hasCount := len(call.operands) > 1
		if len(call.operands) > 2 {
			return errSyntax
		}
		if hasCount {
			var ok bool
			if query.limit, ok = resp.ParseInteger(call.operands[1]); !ok || query.limit < 0 {
				return replyError("ERR value is out of range, must be positive")
			}
		}
		set, err := e.openSortedSet(call.operands[0])
		if err != nil {
			return err
		}
		entries, err := e.collectMembers(set, query)
		if err != nil {
			return err
		}
		e.writeScoredMembers(entries, hasCount && e.reply.Version == resp.Version3)
		return e.deleteScoredMembers(set, entries)
	}
}

func runSortedSetCount(e *execution, call *Call) error {
	scores, err := parseScoreRange(call.operands[1], call.operands[2])
	if err != nil {
		return err
	}
	set, err := e.openSortedSet(call.operands[0])
	if err != nil {
		return err
	}
	count := 0
	err = e.iterateScores(set, scores, ascending, func(scoredMember) bool {
		count++
		return true
	})
	e.writeCount(count)
	return err
}

func newRankHandler(order sortOrder) handler {
	return func(e *execution, call *Call) error {
		member, includesScore := call.operands[1], len(call.operands) > 2
		if len(call.operands) > 3 {
			return newArityError(call.spec.Name)
		}
		if includesScore && !commandspec.IsKeyword(call.operands[2], "withscore") {
			return errSyntax
		}
		set, err := e.openSortedSet(call.operands[0])
		if err != nil {
			return err
		}
		score, found, err := e.getScore(set, member)
		switch {
		case err != nil:
		case !found && includesScore:
			e.reply.WriteNullArray()
		case !found:
			e.reply.WriteNull()
		case includesScore:
			e.reply.WriteArray(2)
			err = e.writeRank(set, member, order)
			e.reply.WriteDouble(score)
		default:
			err = e.writeRank(set, member, order)
		}
		return err
	}
}

// writeRank counts the members that precede member, which must exist.
func (e *execution) writeRank(set *collection, member []byte, order sortOrder) error {
	rank := -1
	err := e.iterateScores(set, allScores, order, func(entry scoredMember) bool {
		rank++
		return !slices.Equal(entry.member, member)
	})
	e.writeCount(rank)
	return err
}
