//go:build faults

package mixed_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// The executor, the server or the gateway takes another path at each of these.
var (
	valueSizes     = []int{256, 8 << 10, 32 << 10, 64 << 10, 96 << 10, 128 << 10, 256 << 10, 512 << 10, 640 << 10, 768 << 10, 896 << 10, 1 << 20, 1280 << 10, 2 << 20}
	memberCounts   = []int{2, 48, 64, 128, 256, 512, 2048, 4096}
	pipelineDepths = []int{32, 128, 256, 1024}
)

const (
	keyCountPerType = 3
	memberRange     = 6000
)

// generator makes one worker's requests. Each write holds "#id#" in a value or memo, which identifies it in the change feed.
type generator struct {
	random                    *rand.Rand
	workerIndex               int
	writeCount, pipelineCount int
	// turnCount makes the worker pass through every threshold in turn.
	turnCount map[*int]int
}

func newGenerator(seed uint64, workerIndex int) *generator {
	return &generator{random: rand.New(rand.NewPCG(seed, uint64(workerIndex))), workerIndex: workerIndex, turnCount: map[*int]int{}}
}

// chooseNear returns a number within 3% of the next of thresholds, on either side.
func (g *generator) chooseNear(thresholds []int) int {
	g.turnCount[&thresholds[0]]++
	threshold := thresholds[(g.turnCount[&thresholds[0]]+3*g.workerIndex)%len(thresholds)]
	spread := threshold/32 + 1
	return threshold - spread + g.random.IntN(2*spread+1)
}

func (g *generator) chooseKey(kind string) string {
	return formatKey(kind, g.random.IntN(keyCountPerType))
}

func formatKey(kind string, index int) string { return fmt.Sprint("{m}", kind, index) }

func (g *generator) newWrite(makeCommands func(id string) [][]string) *operation {
	g.writeCount++
	id := fmt.Sprintf("#%d.%d#", g.workerIndex, g.writeCount)
	return &operation{id: id, commands: makeCommands(id)}
}

func (g *generator) newTransaction(makeCommands func(id string) [][]string) *operation {
	return g.newWrite(func(id string) [][]string {
		return append(makeCommands(id), []string{"SET", formatKey("marker", g.workerIndex), id})
	})
}

func (g *generator) makeTransfer(id, kind string) []string {
	from := g.random.IntN(keyCountPerType)
	return []string{"TRANSFER", "{m}" + id, formatKey(kind, from), formatKey(kind, (from+1)%keyCountPerType), strconv.Itoa(1 + g.random.IntN(9)), "MEMO", id}
}

// newPayment moves money between the accounts of kind.
func (g *generator) newPayment(kind string) *operation {
	return g.newWrite(func(id string) [][]string { return [][]string{g.makeTransfer(id, kind)} })
}

func (g *generator) makeDeposit() []string {
	return []string{"INCRBY", g.chooseKey("account"), strconv.Itoa(1 + g.random.IntN(1000))}
}

// makeSet mostly creates a key, because the size of a replaced value adds to a request's cost.
func (g *generator) makeSet(id string) []string {
	key := "{m}new" + id
	if g.random.IntN(3) == 0 {
		key = g.chooseKey("string")
	}
	return []string{"SET", key, id + strings.Repeat("v", g.chooseNear(valueSizes))}
}

// makeMembers returns an HSET or a ZADD. No two members have the same score.
func (g *generator) makeMembers(id, name string, count int) []string {
	command := []string{name, g.chooseKey(name)}
	first := g.random.IntN(memberRange - count)
	value := id + strings.Repeat("v", g.random.IntN(2)*g.random.IntN(300))
	for member := first; member < first+count; member++ {
		if name == "HSET" {
			command = append(command, strconv.Itoa(member), value)
		} else {
			command = append(command, strconv.Itoa(10*member+g.random.IntN(10)), strconv.Itoa(member))
		}
	}
	return command
}

func (g *generator) makeSmallRead() []string {
	reads := [][]string{{"GET", g.chooseKey("account")}, {"STRLEN", g.chooseKey("string")}, {"HLEN", g.chooseKey("HSET")}, {"ZCARD", g.chooseKey("ZADD")}}
	return reads[g.random.IntN(len(reads))]
}

func (g *generator) makeLargeRead() []string {
	manyKeys := []string{"MGET"}
	for range g.chooseNear(memberCounts) {
		manyKeys = append(manyKeys, g.chooseKey("account"))
	}
	reads := [][]string{manyKeys, {"GET", g.chooseKey("string")}, {"HGETALL", g.chooseKey("HSET")}, {"ZRANGE", g.chooseKey("ZADD"), "0", "-1", "WITHSCORES"}}
	return reads[g.random.IntN(len(reads))]
}

func (g *generator) newSmallOperation() *operation {
	switch g.random.IntN(6) {
	case 0:
		return g.newPayment("account")
	case 1:
		return g.newTransaction(func(string) [][]string { return [][]string{g.makeDeposit()} })
	case 2:
		return g.newTransaction(func(id string) [][]string {
			return [][]string{g.makeMembers(id, "HSET", 1), g.makeMembers(id, "ZADD", 1), {"APPEND", g.chooseKey("log"), "entry"}}
		})
	default:
		return &operation{commands: [][]string{g.makeSmallRead()}}
	}
}

// newLargeOperation starts with a phase in which all workers send one kind, so that those of every size overlap.
func (g *generator) newLargeOperation() *operation {
	const depositKind = 4
	kind := g.random.IntN(8)
	if g.pipelineCount++; g.pipelineCount <= len(valueSizes) {
		kind = depositKind
	}
	switch kind {
	case 0, 1:
		return g.newWrite(func(id string) [][]string { return [][]string{g.makeSet(id)} })
	case 2:
		return g.newWrite(func(id string) [][]string { return [][]string{g.makeMembers(id, "HSET", g.chooseNear(memberCounts))} })
	case 3:
		return &operation{commands: [][]string{g.makeLargeRead()}}
	case depositKind, 5:
		return g.newTransaction(func(id string) [][]string { return [][]string{g.makeDeposit(), g.makeSet(id)} })
	default:
		return g.newTransaction(g.makeMixedCommands)
	}
}

func (g *generator) makeMixedCommands(id string) (commands [][]string) {
	for range 1 + g.random.IntN(3) {
		lowest := 10 * g.random.IntN(memberRange)
		switch g.random.IntN(7) {
		case 0:
			commands = append(commands, g.makeMembers(id, "HSET", g.chooseNear(memberCounts)))
		case 1, 2:
			commands = append(commands, g.makeMembers(id, "ZADD", g.chooseNear(memberCounts)))
		case 3:
			commands = append(commands, []string{"ZREMRANGEBYSCORE", g.chooseKey("ZADD"), strconv.Itoa(lowest), strconv.Itoa(lowest + 10*g.chooseNear(memberCounts))})
		case 4:
			commands = append(commands, g.makeLargeRead())
		case 5:
			commands = append(commands, []string{"APPEND", g.chooseKey("string"), "suffix"}, g.makeDeposit())
		default:
			commands = append(commands, []string{"DEL", g.chooseKey([]string{"HSET", "ZADD"}[g.random.IntN(2)])})
		}
	}
	if g.random.IntN(2) == 0 {
		commands = append(commands, g.makeTransfer(id, "account"))
	}
	return commands
}

// newPipeline returns a large operation between small ones, or sometimes a deep pipeline of small ones.
func (g *generator) newPipeline() (pipeline []*operation) {
	smallCount := g.random.IntN(4)
	if g.random.IntN(10) == 0 {
		smallCount = g.chooseNear(pipelineDepths)
	}
	largeIndex := g.random.IntN(smallCount + 1)
	for index := range smallCount + 1 {
		if index == largeIndex {
			pipeline = append(pipeline, g.newLargeOperation())
		} else {
			pipeline = append(pipeline, g.newSmallOperation())
		}
	}
	return pipeline
}
