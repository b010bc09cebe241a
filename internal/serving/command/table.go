package command

import (
	"slices"
	"strings"

	"example.com/cascade/internal/model/commandspec"
)

// Commands that Session or Call treats specially.
var (
	multiSpec         = define("multi", implementation{})
	execSpec          = define("exec", implementation{run: runExec})
	discardSpec       = define("discard", implementation{})
	watchSpec         = define("watch", implementation{run: runWatch})
	unwatchSpec       = define("unwatch", implementation{run: runQueuedUnwatch})
	tokenWatchSpec    = define("cascade.watch", implementation{parse: parseTokenWatch, run: runTokenWatch})
	requireSpec       = define("cascade.require", implementation{})
	transferSpec      = define("transfer", implementation{})
	holdSpec          = define("hold", implementation{})
	captureSpec       = define("capture", implementation{})
	releaseSpec       = define("release", implementation{parse: parseRelease, run: runRelease})
	balanceAtSpec     = define("balance", implementation{})
	historySpec       = define("cascade.history", implementation{parse: parseHistory, run: runHistory})
	atomicSpec        = define("atomic", implementation{})
	withGTIDSpec      = define("withgtid", implementation{run: runWithGTID})
	idempotentSpec    = define("idempotent", implementation{run: runIdempotent})
	readAfterSpec     = define("readafter", implementation{})
	sessionSpec       = define("cascade.session", implementation{run: runOpenSession})
	numberedSpec      = define("cascade.numbered", implementation{run: runAbortedExec})
	fenceSpec         = define("cascade.fence", implementation{parse: parseFence, run: runFence})
	fcallSpec         = define("fcall", implementation{})
	fcallReadOnlySpec = define("fcall_ro", implementation{})
)

// definitions is parallel to commandspec.List.
var definitions = orderDefinitions([]*definition{
	multiSpec, execSpec, discardSpec, watchSpec, unwatchSpec, tokenWatchSpec, requireSpec,
	transferSpec, atomicSpec, withGTIDSpec, idempotentSpec, readAfterSpec, sessionSpec, numberedSpec, fenceSpec, fcallSpec, fcallReadOnlySpec,
	holdSpec, captureSpec, releaseSpec, balanceAtSpec, historySpec,
	define("account.open", implementation{parse: parseAccountOpen, run: runAccountOpen}),
	define("account.get", implementation{run: runAccountGet}),
	define("account.freeze", implementation{parse: parseAccountFreeze, run: runAccountFreeze}),
	define("cascade.import", implementation{run: runImport}),
	define("cascade.export", implementation{run: runExport}),
	define("statement", implementation{run: runStatement}),
	define("cascade.channels", implementation{run: runChannels}),
	define("ping", implementation{run: runPing}),
	define("cascade.deadline", implementation{parse: parseDeadline, run: runDeadline}),
	define("echo", implementation{run: runEcho}),

	define("del", implementation{run: runDelete}),
	define("unlink", implementation{run: runDelete}),
	define("exists", implementation{run: runExists}),
	define("type", implementation{run: runType}),
	define("scan", implementation{run: runScan}),

	define("get", implementation{run: runGet}),
	define("strlen", implementation{run: runStringLength}),
	define("mget", implementation{run: runMultiGet}),
	define("set", implementation{run: runSet}),
	define("setnx", implementation{run: runSetIfAbsent}),
	define("getset", implementation{run: runGetSet}),
	define("getdel", implementation{run: runGetDelete}),
	define("append", implementation{run: runAppend}),
	define("mset", implementation{run: runMultiSet}),
	define("msetnx", implementation{run: runMultiSetIfAbsent}),
	define("incr", implementation{run: runIncrement}),
	define("decr", implementation{run: runDecrement}),
	define("incrby", implementation{run: runIncrementBy}),
	define("decrby", implementation{run: runDecrementBy}),
	define("incrbyfloat", implementation{run: runIncrementByFloat}),

	define("hget", implementation{locateMembers: locateFirstMember, run: runHashGet}),
	define("hmget", implementation{locateMembers: locateAllMembers, run: runHashMultiGet}),
	define("hexists", implementation{locateMembers: locateFirstMember, run: runHashExists}),
	define("hstrlen", implementation{locateMembers: locateFirstMember, run: runHashStringLength}),
	define("hlen", implementation{run: runHashLength}),
	define("hgetall", implementation{run: runHashGetAll}),
	define("hkeys", implementation{run: runHashKeys}),
	define("hvals", implementation{run: runHashValues}),
	define("hscan", implementation{run: runHashScan}),
	define("hset", implementation{locateMembers: locatePairedFields, run: runHashSet}),
	define("hmset", implementation{locateMembers: locatePairedFields, run: runHashMultiSet}),
	define("hsetnx", implementation{locateMembers: locateFirstMember, run: runHashSetIfAbsent}),
	define("hdel", implementation{locateMembers: locateAllMembers, run: runHashDelete}),
	define("hincrby", implementation{locateMembers: locateFirstMember, run: runHashIncrementBy}),
	define("hincrbyfloat", implementation{locateMembers: locateFirstMember, run: runHashIncrementByFloat}),

	define("zscore", implementation{locateMembers: locateFirstMember, run: runSortedSetScore}),
	define("zmscore", implementation{locateMembers: locateAllMembers, run: runSortedSetMultiScore}),
	define("zcard", implementation{run: runSortedSetCardinality}),
	define("zcount", implementation{run: runSortedSetCount}),
	define("zrank", implementation{run: newRankHandler(ascending)}),
	define("zrevrank", implementation{run: newRankHandler(descending)}),
	define("zrange", implementation{run: newRangeHandler(rangeQuery{acceptsModeOptions: true})}),
	define("zrevrange", implementation{run: newRangeHandler(rangeQuery{order: descending})}),
	define("zrangebyscore", implementation{run: newRangeHandler(rangeQuery{isByScore: true})}),
	define("zrevrangebyscore", implementation{run: newRangeHandler(rangeQuery{isByScore: true, order: descending})}),
	define("zscan", implementation{run: runSortedSetScan}),
	define("zadd", implementation{locateMembers: locateScoredMembers, run: runSortedSetAdd}),
	define("zincrby", implementation{locateMembers: locateScoredMembers, run: runSortedSetIncrementBy}),
	define("zrem", implementation{locateMembers: locateAllMembers, run: runSortedSetRemove}),
	define("zremrangebyrank", implementation{run: newRemoveRangeHandler(rangeQuery{})}),
	define("zremrangebyscore", implementation{run: newRemoveRangeHandler(rangeQuery{isByScore: true})}),
	define("zpopmin", implementation{run: newPopHandler(ascending)}),
	define("zpopmax", implementation{run: newPopHandler(descending)}),
})

// These implementations refer to their own definitions.
func init() {
	transferSpec.implementation = implementation{parse: parseTransfer, run: runTransfer}
	holdSpec.implementation = implementation{parse: parseHold, run: runHold}
	captureSpec.implementation = implementation{parse: parseCapture, run: runTransfer}
	balanceAtSpec.implementation = implementation{parse: parseBalanceAt, run: runBalanceAt}
}

// define panics unless commandspec has the command name.
func define(name string, implementation implementation) *definition {
	index, isFound := commandspec.FindIndex([]byte(name))
	if !isFound {
		panic("commandspec lacks command=" + name)
	}
	return &definition{commandspec.List()[index], implementation}
}

// orderDefinitions panics unless defined has every command of commandspec.
func orderDefinitions(defined []*definition) (ordered []*definition) {
	for _, spec := range commandspec.List() {
		index := slices.IndexFunc(defined, func(candidate *definition) bool { return candidate.Name == spec.Name })
		if index < 0 {
			panic("no implementation of command=" + spec.Name)
		}
		ordered = append(ordered, defined[index])
	}
	return ordered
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
			if commandspec.IsKeyword(name, candidate) {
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
