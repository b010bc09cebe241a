package command

import (
	"math"
	"slices"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/resp"
)

type scoredMember struct {
	member []byte
	score  float64
}

func (c *collection) appendScoreKey(buffer []byte, entry scoredMember) []byte {
	return append(appendScore(c.appendIndexPrefix(buffer, indexByScore), entry.score), entry.member...)
}

// decodeScoreKey returns a member that points into key.
func decodeScoreKey(key []byte) scoredMember {
	return scoredMember{member: key[indexPrefixSize+scoreSize:], score: decodeScore(key[indexPrefixSize:])}
}

func (e *execution) openSortedSet(key []byte) (*collection, error) {
	value, err := e.getValue(key)
	if err != nil {
		return nil, err
	}
	return openCollection(key, value, kindSortedSet)
}

func (e *execution) getScore(set *collection, member []byte) (score float64, found bool, err error) {
	value, found, err := e.getMember(set, member)
	if err != nil || !found {
		return 0, false, err
	}
	return decodeScore(value), true, nil
}

// putScoredMember adds a member that is absent.
func (e *execution) putScoredMember(set *collection, entry scoredMember) {
	set.includeMember(entry)
	e.putMember(set, entry.member, appendScore(e.writeBuffer[:0], entry.score), false)
	e.transaction.PutElement(set.appendScoreKey(e.elementKeyBuffer[:0], entry), nil)
}

func (e *execution) changeScore(set *collection, entry scoredMember, previousScore float64) {
	e.deleteScoreKey(set, scoredMember{entry.member, previousScore})
	set.count--
	e.putScoredMember(set, entry)
}

func (e *execution) deleteScoredMember(set *collection, entry scoredMember) {
	e.deleteMember(set, entry.member)
	e.deleteScoreKey(set, entry)
}

func (e *execution) deleteScoreKey(set *collection, entry scoredMember) {
	set.excludeMember(entry)
	e.transaction.DeleteElement(set.appendScoreKey(e.elementKeyBuffer[:0], entry))
}

func runSortedSetCardinality(e *execution, call *Call) error {
	set, err := e.openSortedSet(call.operands[0])
	if err != nil {
		return err
	}
	e.reply.WriteInteger(set.count)
	return nil
}

func runSortedSetMultiScore(e *execution, call *Call) error {
	e.reply.WriteArray(len(call.operands) - 1)
	return runSortedSetScore(e, call)
}

// runSortedSetScore writes the score of each member in the operands.
func runSortedSetScore(e *execution, call *Call) error {
	set, err := e.openSortedSet(call.operands[0])
	if err != nil {
		return err
	}
	for _, member := range call.operands[1:] {
		score, found, err := e.getScore(set, member)
		if err != nil {
			return err
		}
		e.writeOptionalScore(score, found)
	}
	return nil
}

func (e *execution) writeOptionalScore(score float64, found bool) {
	if found {
		e.reply.WriteDouble(score)
	} else {
		e.reply.WriteNull()
	}
}

func runSortedSetScan(e *execution, call *Call) error {
	options, err := parseScanOptions(call.operands[1:], "noscores")
	if err != nil {
		return err
	}
	set, err := e.openSortedSet(call.operands[0])
	if err != nil {
		return err
	}
	return e.scanCollection(set, options, func(value []byte) []byte {
		return resp.AppendDouble(e.shortStringBuffer[:0], decodeScore(value))
	})
}

func runSortedSetRemove(e *execution, call *Call) error {
	set, err := e.openSortedSet(call.operands[0])
	if err != nil {
		return err
	}
	return e.removeMembers(set, call.operands[1:])
}

// addOptions holds the options of ZADD: NX, XX, GT, LT, CH and INCR.
type addOptions struct {
	onlyAbsent, onlyPresent, onlyGreater, onlyLess, countsChanged, increments bool
}

// parseOptions consumes the leading options and returns the remaining arguments.
func (o *addOptions) parseOptions(arguments [][]byte) [][]byte {
	for index, argument := range arguments {
		switch {
		case commandspec.IsKeyword(argument, "nx"):
			o.onlyAbsent = true
		case commandspec.IsKeyword(argument, "xx"):
			o.onlyPresent = true
		case commandspec.IsKeyword(argument, "gt"):
			o.onlyGreater = true
		case commandspec.IsKeyword(argument, "lt"):
			o.onlyLess = true
		case commandspec.IsKeyword(argument, "ch"):
			o.countsChanged = true
		case commandspec.IsKeyword(argument, "incr"):
			o.increments = true
		default:
			return arguments[index:]
		}
	}
	return nil
}

// parseEntries checks the options and parses "score member" pairs.
func (o *addOptions) parseEntries(pairs [][]byte) ([]scoredMember, error) {
	switch {
	case len(pairs) == 0 || len(pairs)%2 != 0:
		return nil, errSyntax
	case o.onlyAbsent && o.onlyPresent:
		return nil, replyError("ERR XX and NX options at the same time are not compatible")
	case o.onlyAbsent && (o.onlyGreater || o.onlyLess) || o.onlyGreater && o.onlyLess:
		return nil, replyError("ERR GT, LT, and/or NX options at the same time are not compatible")
	case o.increments && len(pairs) > 2:
		return nil, replyError("ERR INCR option supports a single increment-element pair")
	}
	entries := make([]scoredMember, 0, len(pairs)/2)
	for pair := range slices.Chunk(pairs, 2) {
		score, ok := parseFloat(pair[0])
		if !ok {
			return nil, errNotFloat
		}
		if err := checkMemberSize(pair[1]); err != nil {
			return nil, err
		}
		entries = append(entries, scoredMember{member: pair[1], score: score})
	}
	return entries, nil
}

func runSortedSetAdd(e *execution, call *Call) error { return e.addScoredMembers(call, addOptions{}) }

func runSortedSetIncrementBy(e *execution, call *Call) error {
	return e.addScoredMembers(call, addOptions{increments: true})
}

func (e *execution) addScoredMembers(call *Call, options addOptions) error {
	entries, err := options.parseEntries(options.parseOptions(call.operands[1:]))
	if err != nil {
		return err
	}
	set, err := e.openSortedSet(call.operands[0])
	if err != nil {
		return err
	}
	var outcome addOutcome
	reportedCount := 0
	for index := range entries {
		if outcome, err = e.addScoredMember(set, &entries[index], options); err != nil {
			return err
		}
		if outcome == memberAdded || outcome == memberChanged && options.countsChanged {
			reportedCount++
		}
	}
	if options.increments {
		e.writeOptionalScore(entries[0].score, outcome != memberSkipped)
	} else {
		e.writeCount(reportedCount)
	}
	return e.saveCollection(set)
}

type addOutcome uint8

const (
	memberSkipped addOutcome = iota // An option excluded the member.
	memberUnchanged
	memberChanged
	memberAdded
)

// addScoredMember leaves the resulting score in entry.
func (e *execution) addScoredMember(set *collection, entry *scoredMember, options addOptions) (addOutcome, error) {
	previousScore, exists, err := e.getScore(set, entry.member)
	if err != nil || exists && options.onlyAbsent || !exists && options.onlyPresent {
		return memberSkipped, err
	}
	if !exists {
		e.putScoredMember(set, *entry)
		return memberAdded, nil
	}
	if options.increments {
		entry.score += previousScore
	}
	switch {
	case math.IsNaN(entry.score):
		return memberSkipped, replyError("ERR resulting score is not a number (NaN)")
	case options.onlyGreater && entry.score <= previousScore, options.onlyLess && entry.score >= previousScore:
		return memberSkipped, nil
	case entry.score == previousScore:
		return memberUnchanged, nil
	}
	e.changeScore(set, *entry, previousScore)
	return memberChanged, nil
}
