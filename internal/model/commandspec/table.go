package commandspec

import "slices"

// specs lists every data command. docs/commands.md must list the same.
var specs = []Spec{
	{Name: "multi", Arity: 1},
	{Name: "exec", Arity: 1},
	{Name: "discard", Arity: 1},
	{Name: "watch", Arity: -2, FirstKey: 1, LastKey: -1, KeyStep: 1},
	{Name: "unwatch", Arity: 1},

	{Name: "cascade.watch", Arity: -2, Flags: FlagSession, FirstKey: 1, LastKey: -1, KeyStep: 1},
	{Name: "cascade.require", Arity: 2, Flags: FlagSession},

	// to_key is not declared, because cluster libraries refuse keys of two slots.
	{Name: "transfer", Arity: -5, Flags: FlagWrite | FlagPayment | FlagRepeatable, FirstKey: 1, LastKey: 2, KeyStep: 1},
	{Name: "hold", Arity: -6, Flags: FlagWrite | FlagPayment | FlagRepeatable | FlagLedger, FirstKey: 1, LastKey: 2, KeyStep: 1},
	{Name: "capture", Arity: -5, Flags: FlagWrite | FlagPayment | FlagRepeatable | FlagLedger, FirstKey: 1, LastKey: 2, KeyStep: 1},
	newSingleKeySpec("release", 2, FlagWrite|FlagRepeatable|FlagLedger),
	newSingleKeySpec("account.open", -4, FlagWrite|FlagRepeatable|FlagLedger),
	newSingleKeySpec("account.get", 2, FlagReadOnly|FlagLedger),
	newSingleKeySpec("account.freeze", 3, FlagWrite|FlagLedger),
	newSingleKeySpec("cascade.import", -6, FlagWrite|FlagRepeatable|FlagLedger),
	newSingleKeySpec("cascade.history", -5, FlagWrite|FlagRepeatable|FlagLedger),
	newSingleKeySpec("cascade.export", 3, FlagReadOnly|FlagKeyScan|FlagLedger),
	newSingleKeySpec("statement", -2, FlagReadOnly|FlagElementRange|FlagLedger),
	newSingleKeySpec("balance", 4, FlagReadOnly|FlagElementRange|FlagLedger),
	{Name: "cascade.channels", Arity: 1, Flags: FlagReadOnly | FlagElementRange},
	newSingleKeySpec("atomic", -4, FlagWrite),
	newSingleKeySpec("withgtid", -3, FlagWrite),
	newSingleKeySpec("idempotent", -5, FlagWrite),
	newSingleKeySpec("readafter", -4, FlagReadOnly),

	{Name: "cascade.session", Arity: 1, Flags: FlagWrite | FlagRemoves | FlagSession},
	{Name: "cascade.numbered", Arity: -4, Flags: FlagWrite | FlagRemoves | FlagSession},
	{Name: "cascade.fence", Arity: 3, Flags: FlagWrite | FlagRemoves | FlagSession},

	// Every function has a first key, and that suffices for routing. Told of movable keys,
	// redis-py would ask one fixed node for them before each call, even after it has died.
	{Name: "fcall", Arity: -3, Flags: FlagWrite | FlagCountedKeys, FirstKey: 3, LastKey: 3, KeyStep: 1},
	{Name: "fcall_ro", Arity: -3, Flags: FlagReadOnly | FlagCountedKeys, FirstKey: 3, LastKey: 3, KeyStep: 1},

	{Name: "ping", Arity: -1, Flags: FlagStateless},
	{Name: "cascade.deadline", Arity: 2, Flags: FlagStateless | FlagSession},
	{Name: "echo", Arity: 2, Flags: FlagStateless},

	newMultiKeySpec("del", -2, FlagWrite|FlagRemoves, 1),
	newMultiKeySpec("unlink", -2, FlagWrite|FlagRemoves, 1),
	newMultiKeySpec("exists", -2, FlagReadOnly, 1),
	newSingleKeySpec("type", 2, FlagReadOnly),
	{Name: "scan", Arity: -2, Flags: FlagReadOnly | FlagKeyScan},

	newSingleKeySpec("get", 2, FlagReadOnly),
	newSingleKeySpec("strlen", 2, FlagReadOnly),
	newMultiKeySpec("mget", -2, FlagReadOnly, 1),
	newSingleKeySpec("set", -3, FlagWrite|FlagCreatesString),
	newSingleKeySpec("setnx", 3, FlagWrite|FlagCreatesString),
	newSingleKeySpec("getset", 3, FlagWrite|FlagCreatesString),
	newSingleKeySpec("getdel", 2, FlagWrite|FlagRemoves|FlagEditsString),
	newSingleKeySpec("append", 3, FlagWrite|FlagCumulative|FlagEditsString),
	newMultiKeySpec("mset", -3, FlagWrite|FlagCreatesString, 2),
	newMultiKeySpec("msetnx", -3, FlagWrite|FlagCreatesString, 2),
	newSingleKeySpec("incr", 2, FlagWrite|FlagCumulative|FlagEditsString),
	newSingleKeySpec("decr", 2, FlagWrite|FlagCumulative|FlagEditsString),
	newSingleKeySpec("incrby", 3, FlagWrite|FlagCumulative|FlagEditsString),
	newSingleKeySpec("decrby", 3, FlagWrite|FlagCumulative|FlagEditsString),
	newSingleKeySpec("incrbyfloat", 3, FlagWrite|FlagCumulative|FlagEditsString),

	newSingleKeySpec("hget", 3, FlagReadOnly),
	newSingleKeySpec("hmget", -3, FlagReadOnly),
	newSingleKeySpec("hexists", 3, FlagReadOnly),
	newSingleKeySpec("hstrlen", 3, FlagReadOnly),
	newSingleKeySpec("hlen", 2, FlagReadOnly),
	newSingleKeySpec("hgetall", 2, FlagReadOnly|FlagElementRange),
	newSingleKeySpec("hkeys", 2, FlagReadOnly|FlagElementRange),
	newSingleKeySpec("hvals", 2, FlagReadOnly|FlagElementRange),
	newSingleKeySpec("hscan", -3, FlagReadOnly|FlagElementRange),
	newSingleKeySpec("hset", -4, FlagWrite),
	newSingleKeySpec("hmset", -4, FlagWrite),
	newSingleKeySpec("hsetnx", 4, FlagWrite),
	newSingleKeySpec("hdel", -3, FlagWrite|FlagRemoves),
	newSingleKeySpec("hincrby", 4, FlagWrite|FlagCumulative),
	newSingleKeySpec("hincrbyfloat", 4, FlagWrite|FlagCumulative),

	newSingleKeySpec("zscore", 3, FlagReadOnly),
	newSingleKeySpec("zmscore", -3, FlagReadOnly),
	newSingleKeySpec("zcard", 2, FlagReadOnly),
	newSingleKeySpec("zcount", 4, FlagReadOnly|FlagElementRange),
	newSingleKeySpec("zrank", -3, FlagReadOnly|FlagElementRange),
	newSingleKeySpec("zrevrank", -3, FlagReadOnly|FlagElementRange),
	newSingleKeySpec("zrange", -4, FlagReadOnly|FlagElementRange),
	newSingleKeySpec("zrevrange", -4, FlagReadOnly|FlagElementRange),
	newSingleKeySpec("zrangebyscore", -4, FlagReadOnly|FlagElementRange),
	newSingleKeySpec("zrevrangebyscore", -4, FlagReadOnly|FlagElementRange),
	newSingleKeySpec("zscan", -3, FlagReadOnly|FlagElementRange),
	newSingleKeySpec("zadd", -4, FlagWrite),
	newSingleKeySpec("zincrby", 4, FlagWrite|FlagCumulative),
	newSingleKeySpec("zrem", -3, FlagWrite|FlagRemoves),
	newSingleKeySpec("zremrangebyrank", 4, FlagWrite|FlagElementRange|FlagRemoves|FlagCumulative),
	newSingleKeySpec("zremrangebyscore", 4, FlagWrite|FlagElementRange|FlagRemoves),
	newSingleKeySpec("zpopmin", -2, FlagWrite|FlagElementRange|FlagRemoves|FlagCumulative),
	newSingleKeySpec("zpopmax", -2, FlagWrite|FlagElementRange|FlagRemoves|FlagCumulative),
}

var indexesByName = indexSpecs()

// List returns every data command.
func List() []Spec { return slices.Clone(specs) }

func indexSpecs() map[string]int {
	indexes := make(map[string]int, len(specs))
	for index, spec := range specs {
		indexes[spec.Name] = index
	}
	return indexes
}

func newSingleKeySpec(name string, arity int, flags Flags) Spec {
	return Spec{Name: name, Arity: arity, Flags: flags, FirstKey: 1, LastKey: 1, KeyStep: 1}
}

func newMultiKeySpec(name string, arity int, flags Flags, keyStep int) Spec {
	return Spec{Name: name, Arity: arity, Flags: flags, FirstKey: 1, LastKey: -1, KeyStep: keyStep}
}
