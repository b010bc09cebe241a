//go:build faults

package mixed_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"
)

// model executes commands one at a time. It shares no code with the product. Each key keeps one type.
type model struct {
	strings map[string]string
	// collections maps the members of a hash to their values, and those of a sorted set to their scores.
	collections map[string]map[string]string
}

func parseInteger(text string) int {
	value, _ := strconv.Atoi(text) // An absent key counts as 0.
	return value
}

// summarize returns a short text that identifies a reply made of items.
func summarize(items ...string) string {
	hasher, size := xxh3.New(), 0
	for _, item := range items {
		size += len(item)
		_, _ = hasher.WriteString(strconv.Itoa(len(item)) + ":")
		_, _ = hasher.WriteString(item)
	}
	if size+len(items) < 64 {
		return fmt.Sprint(items)
	}
	return fmt.Sprintf("[item_count=%d size=%d hash=%x]", len(items), size, hasher.Sum64())
}

func (m *model) addInteger(key string, amount int) string {
	m.strings[key] = strconv.Itoa(parseInteger(m.strings[key]) + amount)
	return m.strings[key]
}

func (m *model) putMembers(key string, pairs []string, memberIndex int) (addedCount int) {
	if m.collections[key] == nil {
		m.collections[key] = map[string]string{}
	}
	members := m.collections[key]
	previousCount := len(members)
	for pair := range slices.Chunk(pairs, 2) {
		members[pair[memberIndex]] = pair[1-memberIndex]
	}
	return len(members) - previousCount
}

// execute returns the items of the command's reply. An absent string is empty.
func (m *model) execute(command []string) (items []string) {
	key, operands := command[1], command[2:]
	members := m.collections[key]
	count := len(members)
	switch command[0] {
	case "SET":
		m.strings[key] = operands[0]
		return []string{"OK"}
	case "GET", "MGET":
		for _, key := range command[1:] {
			items = append(items, m.strings[key])
		}
		return items
	case "INCRBY":
		return []string{m.addInteger(key, parseInteger(operands[0]))}
	case "TRANSFER":
		m.addInteger(operands[0], -parseInteger(operands[2]))
		m.addInteger(operands[1], parseInteger(operands[2]))
		return []string{"ok"}
	case "HGETALL":
		for _, field := range slices.Sorted(maps.Keys(members)) {
			items = append(items, field, members[field])
		}
		return items
	case "ZRANGE":
		byScore := func(a, b string) int { return cmp.Compare(parseInteger(members[a]), parseInteger(members[b])) }
		for _, member := range slices.SortedFunc(maps.Keys(members), byScore) {
			items = append(items, member, members[member])
		}
		return items
	case "APPEND":
		m.strings[key] += operands[0]
		count = len(m.strings[key])
	case "STRLEN":
		count = len(m.strings[key])
	case "HSET":
		count = m.putMembers(key, operands, 0)
	case "ZADD":
		count = m.putMembers(key, operands, 1)
	case "ZREMRANGEBYSCORE":
		maps.DeleteFunc(members, func(_, score string) bool {
			return parseInteger(operands[0]) <= parseInteger(score) && parseInteger(score) <= parseInteger(operands[1])
		})
		count -= len(members)
	case "DEL":
		count = min(count, 1)
		delete(m.collections, key)
	case "HLEN", "ZCARD":
	default:
		panic("the model lacks command=" + command[0])
	}
	return []string{strconv.Itoa(count)}
}

// executeAll returns the summary of each command's reply.
func (m *model) executeAll(commands [][]string) (replies []string) {
	for _, command := range commands {
		replies = append(replies, summarize(m.execute(command)...))
	}
	return replies
}
