//go:build compat

package compat

import (
	"math/rand/v2"
	"strconv"
	"strings"
)

// requestTemplates are expanded word by word: a placeholder becomes a random
// value, "a|b" one alternative, and "?a,b" either nothing or the words a and b.
var requestTemplates = []string{
	"GET $string", "STRLEN $string", "MGET $string ?$key ?$key", "GETDEL $string", "GETSET $string $value",
	"SET $string $value ?NX|XX ?GET ?NX|GET|BOGUS", "SET $string $value IFEQ $value ?GET|NX", "SET $string $integer",
	"SETNX $string $value", "APPEND $string $value", "MSET $string $value ?$key,$value ?$string",
	"MSETNX $string $value ?$key,$value",
	"INCR|DECR $string", "INCRBY|DECRBY $string $integer", "INCRBYFLOAT $string $decimal",
	"DEL|UNLINK|EXISTS $key ?$key", "TYPE $key",

	"HSET|HMSET $hash $member $value ?$member,$integer ?$member,$value", "HSET $hash $member $value ?$member",
	"HSETNX $hash $member $value", "HGET|HEXISTS|HSTRLEN $hash $member", "HMGET|HDEL $hash $member ?$member ?$member",
	"HLEN|HGETALL|HKEYS|HVALS $hash", "HINCRBY $hash $member $integer", "HINCRBYFLOAT $hash $member $decimal",
	"HSCAN $hash 0 COUNT 1000 ?MATCH,$pattern ?NOVALUES",

	"ZADD $zset $score $member $score $member $score $member $score $member", "ZADD $zset $rank $member $rank $member",
	"ZADD $zset ?NX|XX ?GT|LT ?CH ?INCR $score $member ?$score,$member", "ZADD $zset ?NX ?XX|GT ?LT $score $member ?$score",
	"ZINCRBY $zset $score $member", "ZSCORE $zset $member", "ZMSCORE|ZREM $zset $member ?$member", "ZCARD $zset",
	"ZRANK|ZREVRANK $zset $member ?WITHSCORE", "ZCOUNT|ZREMRANGEBYSCORE $zset $bound $bound",
	"ZRANGE|ZREVRANGE $zset $rank $rank ?REV ?WITHSCORES", "ZRANGE $zset 0 -1 WITHSCORES ?LIMIT,$rank,$rank",
	"ZRANGE $zset $bound $bound BYSCORE ?REV ?LIMIT,$rank,$rank ?WITHSCORES",
	"ZRANGEBYSCORE|ZREVRANGEBYSCORE $zset $bound $bound ?WITHSCORES ?LIMIT,$rank,$rank",
	"ZREMRANGEBYRANK $zset $rank $rank", "ZPOPMIN|ZPOPMAX $zset ?$rank", "ZSCAN $zset 0 COUNT 1000 ?MATCH,$pattern ?NOSCORES",

	"WATCH $key ?$key", "?MULTI", "EXEC", "EXEC|DISCARD|UNWATCH",
}

var placeholderValues = map[string][]string{
	"$member":  {"a", "b", "c", "d", "ab", "abc", "b-", "*", "", "\x00", "\xff\xff"},
	"$value":   {"", "x", "7", "-3", "007", " 1", "1.5", "\x00\xff", strings.Repeat("long", 200)},
	"$integer": {"0", "1", "-1", "25", "-0", "+1", "1.0", "x", "9223372036854775807", "-9223372036854775808", "9223372036854775808"},
	"$decimal": {"0.1", "0.2", "-0.3", "1", "1e3", "-1.25e-3", "123456.789", ".5", "1e-30", "inf", "nan", "x", ""},
	"$score": {
		"0", "1", "2", "3", "-1", "2.5", "0.1", "-0.7", "1e3", "1799999999999", "1.5e-7", "1e22", "1e300",
		"inf", "-inf", "+1", "0.00001234", "4e18", "12345678901234567890", "nan",
	},
	"$rank":    {"0", "0", "1", "2", "3", "5", "-1", "-1", "-2", "-4", "100", "-100", "x"},
	"$pattern": {"*", "a*", "?", "*b*", "[a-c]", "[^a]*", "a?c", `\*`, "[b", "*c", "a**c", ""},
}

// generator produces a reproducible series of requests on a few keys of one slot.
type generator struct {
	random    *rand.Rand
	keyPrefix string
}

func newGenerator(seed uint64, keyPrefix string) *generator {
	return &generator{random: rand.New(rand.NewPCG(seed, 0)), keyPrefix: keyPrefix}
}

func (g *generator) chooseOne(values []string) string { return values[g.random.IntN(len(values))] }

func (g *generator) generateRequest() []string {
	var request []string
	for len(request) == 0 {
		for word := range strings.FieldsSeq(g.chooseOne(requestTemplates)) {
			group, isOptional := strings.CutPrefix(word, "?")
			if isOptional && g.random.IntN(2) == 0 {
				continue
			}
			for item := range strings.SplitSeq(group, ",") {
				request = append(request, g.expandWord(g.chooseOne(strings.Split(item, "|"))))
			}
		}
	}
	// Valkey ignores invalid scan options if the key is absent; Cascade refuses them.
	if len(request) > 1 && !strings.HasSuffix(request[0], "SCAN") && g.random.IntN(50) == 0 {
		return request[:len(request)-1]
	}
	return request
}

func (g *generator) expandWord(word string) string {
	switch word {
	case "$key", "$string", "$hash", "$zset":
		if word == "$key" || g.random.IntN(20) == 0 {
			word = g.chooseOne([]string{"$string", "$hash", "$zset"})
		}
		return g.keyPrefix + word[1:] + strconv.Itoa(g.random.IntN(2))
	case "$bound":
		return g.chooseOne([]string{"", "", "("}) + g.chooseOne([]string{"-inf", "+inf", g.expandWord("$score"), g.expandWord("$score")})
	}
	if values, isPlaceholder := placeholderValues[word]; isPlaceholder {
		return g.chooseOne(values)
	}
	return word
}
