package command

import "strings"

// Commands that Session or Call treats specially.
var (
	multiSpec   = &Spec{Name: "multi", Arity: 1}
	execSpec    = &Spec{Name: "exec", Arity: 1, run: runExec}
	discardSpec = &Spec{Name: "discard", Arity: 1}
	watchSpec   = &Spec{Name: "watch", Arity: -2, FirstKey: 1, LastKey: -1, KeyStep: 1, run: runWatch}
	unwatchSpec = &Spec{Name: "unwatch", Arity: 1, run: runQueuedUnwatch}

	tokenWatchSpec = &Spec{Name: "cascade.watch", Arity: -2, Flags: flagSession, FirstKey: 1, LastKey: -1, KeyStep: 1, parse: parseTokenWatch, run: runTokenWatch}
	requireSpec    = &Spec{Name: "cascade.require", Arity: 2, Flags: flagSession}

	transferSpec = &Spec{
		Name: "transfer", Arity: -5, Flags: FlagWrite | flagPayment, FirstKey: 1, LastKey: 3, KeyStep: 1,
		parse: parseTransfer, run: runTransfer,
	}
	atomicSpec     = newSingleKeySpec("atomic", -4, FlagWrite, nil)
	withGTIDSpec   = newSingleKeySpec("withgtid", -3, FlagWrite, runWithGTID)
	idempotentSpec = newSingleKeySpec("idempotent", -5, FlagWrite, runIdempotent)
	readAfterSpec  = newSingleKeySpec("readafter", -4, FlagReadOnly, nil)

	sessionSpec  = &Spec{Name: "cascade.session", Arity: 1, Flags: FlagWrite | flagRemoves | flagSession, run: runOpenSession}
	numberedSpec = &Spec{Name: "cascade.numbered", Arity: -4, Flags: FlagWrite | flagRemoves | flagSession, run: runAbortedExec}
	fenceSpec    = &Spec{Name: "cascade.fence", Arity: 3, Flags: FlagWrite | flagRemoves | flagSession, parse: parseFence, run: runFence}

	// Every function has a first key, and that suffices for routing. Told of movable keys,
	// redis-py would ask one fixed node for them before each call, even after it has died.
	fcallSpec         = &Spec{Name: "fcall", Arity: -3, Flags: FlagWrite | flagCountedKeys, FirstKey: 3, LastKey: 3, KeyStep: 1}
	fcallReadOnlySpec = &Spec{Name: "fcall_ro", Arity: -3, Flags: FlagReadOnly | flagCountedKeys, FirstKey: 3, LastKey: 3, KeyStep: 1}
)

// specs lists every data command. docs/commands.md must list the same.
var specs = []*Spec{
	transferSpec, atomicSpec, withGTIDSpec, idempotentSpec, readAfterSpec, fcallSpec, fcallReadOnlySpec,
	multiSpec, execSpec, discardSpec, watchSpec, unwatchSpec, tokenWatchSpec, requireSpec, sessionSpec, numberedSpec, fenceSpec,
	{Name: "ping", Arity: -1, Flags: flagStateless, run: runPing},
	{Name: "cascade.deadline", Arity: 2, Flags: flagStateless | flagSession, parse: parseDeadline, run: runDeadline},
	{Name: "echo", Arity: 2, Flags: flagStateless, run: runEcho},

	newMultiKeySpec("del", -2, FlagWrite|flagRemoves, 1, runDelete),
	newMultiKeySpec("unlink", -2, FlagWrite|flagRemoves, 1, runDelete),
	newMultiKeySpec("exists", -2, FlagReadOnly, 1, runExists),
	newSingleKeySpec("type", 2, FlagReadOnly, runType),
	{Name: "scan", Arity: -2, Flags: FlagReadOnly | flagKeyScan, run: runScan},

	newSingleKeySpec("get", 2, FlagReadOnly, runGet),
	newSingleKeySpec("strlen", 2, FlagReadOnly, runStringLength),
	newMultiKeySpec("mget", -2, FlagReadOnly, 1, runMultiGet),
	newSingleKeySpec("set", -3, FlagWrite|flagCreatesString, runSet),
	newSingleKeySpec("setnx", 3, FlagWrite|flagCreatesString, runSetIfAbsent),
	newSingleKeySpec("getset", 3, FlagWrite|flagCreatesString, runGetSet),
	newSingleKeySpec("getdel", 2, FlagWrite|flagRemoves|flagEditsString, runGetDelete),
	newSingleKeySpec("append", 3, FlagWrite|flagCumulative|flagEditsString, runAppend),
	newMultiKeySpec("mset", -3, FlagWrite|flagCreatesString, 2, runMultiSet),
	newMultiKeySpec("msetnx", -3, FlagWrite|flagCreatesString, 2, runMultiSetIfAbsent),
	newSingleKeySpec("incr", 2, FlagWrite|flagCumulative|flagEditsString, runIncrement),
	newSingleKeySpec("decr", 2, FlagWrite|flagCumulative|flagEditsString, runDecrement),
	newSingleKeySpec("incrby", 3, FlagWrite|flagCumulative|flagEditsString, runIncrementBy),
	newSingleKeySpec("decrby", 3, FlagWrite|flagCumulative|flagEditsString, runDecrementBy),
	newSingleKeySpec("incrbyfloat", 3, FlagWrite|flagCumulative|flagEditsString, runIncrementByFloat),

	newMemberSpec("hget", 3, FlagReadOnly, locateFirstMember, runHashGet),
	newMemberSpec("hmget", -3, FlagReadOnly, locateAllMembers, runHashMultiGet),
	newMemberSpec("hexists", 3, FlagReadOnly, locateFirstMember, runHashExists),
	newMemberSpec("hstrlen", 3, FlagReadOnly, locateFirstMember, runHashStringLength),
	newSingleKeySpec("hlen", 2, FlagReadOnly, runHashLength),
	newSingleKeySpec("hgetall", 2, FlagReadOnly|flagElementRange, runHashGetAll),
	newSingleKeySpec("hkeys", 2, FlagReadOnly|flagElementRange, runHashKeys),
	newSingleKeySpec("hvals", 2, FlagReadOnly|flagElementRange, runHashValues),
	newSingleKeySpec("hscan", -3, FlagReadOnly|flagElementRange, runHashScan),
	newMemberSpec("hset", -4, FlagWrite, locatePairedFields, runHashSet),
	newMemberSpec("hmset", -4, FlagWrite, locatePairedFields, runHashMultiSet),
	newMemberSpec("hsetnx", 4, FlagWrite, locateFirstMember, runHashSetIfAbsent),
	newMemberSpec("hdel", -3, FlagWrite|flagRemoves, locateAllMembers, runHashDelete),
	newMemberSpec("hincrby", 4, FlagWrite|flagCumulative, locateFirstMember, runHashIncrementBy),
	newMemberSpec("hincrbyfloat", 4, FlagWrite|flagCumulative, locateFirstMember, runHashIncrementByFloat),

	newMemberSpec("zscore", 3, FlagReadOnly, locateFirstMember, runSortedSetScore),
	newMemberSpec("zmscore", -3, FlagReadOnly, locateAllMembers, runSortedSetMultiScore),
	newSingleKeySpec("zcard", 2, FlagReadOnly, runSortedSetCardinality),
	newSingleKeySpec("zcount", 4, FlagReadOnly|flagElementRange, runSortedSetCount),
	newSingleKeySpec("zrank", -3, FlagReadOnly|flagElementRange, newRankHandler(ascending)),
	newSingleKeySpec("zrevrank", -3, FlagReadOnly|flagElementRange, newRankHandler(descending)),
	newSingleKeySpec("zrange", -4, FlagReadOnly|flagElementRange, newRangeHandler(rangeQuery{acceptsModeOptions: true})),
	newSingleKeySpec("zrevrange", -4, FlagReadOnly|flagElementRange, newRangeHandler(rangeQuery{order: descending})),
	newSingleKeySpec("zrangebyscore", -4, FlagReadOnly|flagElementRange, newRangeHandler(rangeQuery{isByScore: true})),
	newSingleKeySpec("zrevrangebyscore", -4, FlagReadOnly|flagElementRange, newRangeHandler(rangeQuery{isByScore: true, order: descending})),
	newSingleKeySpec("zscan", -3, FlagReadOnly|flagElementRange, runSortedSetScan),
	newMemberSpec("zadd", -4, FlagWrite, locateScoredMembers, runSortedSetAdd),
	newMemberSpec("zincrby", 4, FlagWrite|flagCumulative, locateScoredMembers, runSortedSetIncrementBy),
	newMemberSpec("zrem", -3, FlagWrite|flagRemoves, locateAllMembers, runSortedSetRemove),
	newSingleKeySpec("zremrangebyrank", 4, FlagWrite|flagElementRange|flagRemoves|flagCumulative, newRemoveRangeHandler(rangeQuery{})),
	newSingleKeySpec("zremrangebyscore", 4, FlagWrite|flagElementRange|flagRemoves, newRemoveRangeHandler(rangeQuery{isByScore: true})),
	newSingleKeySpec("zpopmin", -2, FlagWrite|flagElementRange|flagRemoves|flagCumulative, newPopHandler(ascending)),
	newSingleKeySpec("zpopmax", -2, FlagWrite|flagElementRange|flagRemoves|flagCumulative, newPopHandler(descending)),
}

var specsByName = indexSpecs()

func indexSpecs() map[string]*Spec {
	index := make(map[string]*Spec, len(specs))
	for _, spec := range specs {
		index[spec.Name] = spec
	}
	return index
}

func newSingleKeySpec(name string, arity int, flags Flags, run handler) *Spec {
	return &Spec{Name: name, Arity: arity, Flags: flags, FirstKey: 1, LastKey: 1, KeyStep: 1, run: run}
}

func newMemberSpec(name string, arity int, flags Flags, locateMembers memberLocator, run handler) *Spec {
	spec := newSingleKeySpec(name, arity, flags, run)
	spec.locateMembers = locateMembers
	return spec
}

func newMultiKeySpec(name string, arity int, flags Flags, keyStep int, run handler) *Spec {
	return &Spec{Name: name, Arity: arity, Flags: flags, FirstKey: 1, LastKey: -1, KeyStep: keyStep, run: run}
}

const reasonNoExpiry = "keys do not expire"

// unsupportedCommands explains the absence of commands that applications are likely to try.
var unsupportedCommands = []struct{ names, reason string }{
	{"expire expireat pexpire pexpireat expiretime pexpiretime persist ttl pttl setex psetex getex " +
		"hexpire hpexpire hexpireat hpexpireat httl hpttl hpersist hsetex hgetex", reasonNoExpiry},
	{"eval evalsha eval_ro evalsha_ro script function", "there are no scripts; use ATOMIC with conditions"},
	{"keys", "use SCAN"},
	{"flushall flushdb", "delete keys with SCAN and DEL"},
}

func newUnknownCommandError(name []byte, operands [][]byte) error {
	for _, group := range unsupportedCommands {
		for candidate := range strings.FieldsSeq(group.names) {
			if isKeyword(name, candidate) {
				return newReplyError("ERR command '%s' is not supported: %s", candidate, group.reason)
			}
		}
	}
	firstOperand := ""
	if len(operands) > 0 {
		firstOperand = "'" + string(truncateForError(operands[0])) + "' "
	}
	return newReplyError("ERR unknown command '%s', with args beginning with: %s", truncateForError(name), firstOperand)
}
