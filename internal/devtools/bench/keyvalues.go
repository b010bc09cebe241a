package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/bench/load"
)

// valueVariantCount is the number of distinct values, which are overlapping
// substrings of one random string that is too long for a compressor's window.
const valueVariantCount = 64 << 20

// keyValues sends GET, SET or token reads to one shard. Each key has one
// value, which follows from the seed, so every reply can be checked.
type keyValues struct {
	client     *client.Client
	options    *Options
	hashTag    string
	seed       uint64
	randomText string
	loadToken  client.Token // A write that follows all the loaded keys.
	mismatches mismatchLog
}

func newKeyValues(clusterClient *client.Client, hashTag string, seed uint64, options *Options) *keyValues {
	randomText := make([]byte, options.ValueSize+min(valueVariantCount, options.AccountCount*options.ValueSize))
	load.FillRandom(rand.NewPCG(seed, seed), randomText)
	return &keyValues{client: clusterClient, options: options, hashTag: hashTag, seed: seed, randomText: string(randomText)}
}

func (k *keyValues) formatKey(number int) string {
	return "k:" + k.hashTag + ":" + strconv.Itoa(number)
}

func (k *keyValues) getValue(number int) string {
	offset := load.Hash(k.seed, uint64(number)) % uint64(len(k.randomText)-k.options.ValueSize)
	return k.randomText[offset:][:k.options.ValueSize]
}

func (k *keyValues) prepare(ctx context.Context) error {
	err := forEachRange(ctx, k.options.AccountCount, k.options.MaxBatchSize, func(ctx context.Context, first, end int) error {
		var commands [][]string
		for number := first; number < end; number++ {
			// SETNX is safe to repeat after a failover, even for an account that cannot replace keys.
			commands = append(commands, []string{"SETNX", k.formatKey(number), k.getValue(number)})
		}
		for _, reply := range k.client.ReadBatch(ctx, commands) {
			if err := reply.Error(); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && k.options.Operation == OperationSet {
		// An account may be allowed to create keys but not to replace them.
		err = k.send(ctx, load.Batch{Count: 1}).Err
	}
	if err != nil {
		return err
	}
	reply, token := k.client.Write(ctx, "SETNX", k.formatKey(0), k.getValue(0))
	k.loadToken = token
	return reply.Error()
}

func (k *keyValues) send(ctx context.Context, batch load.Batch) load.Outcome {
	return k.execute(ctx, k.options.Operation, batch.Count, func(offset int) int {
		return int(load.Hash(batch.First+uint64(offset), k.seed) % uint64(k.options.AccountCount))
	})
}

// execute runs operation on count keys, whose numbers getNumber returns.
func (k *keyValues) execute(ctx context.Context, operation Operation, count int, getNumber func(offset int) int) (outcome load.Outcome) {
	commands := make([][]string, count)
	for offset := range commands {
		number := getNumber(offset)
		commands[offset] = []string{"GET", k.formatKey(number)}
		if operation == OperationSet {
			commands[offset] = []string{"SET", k.formatKey(number), k.getValue(number)}
		}
	}
	var replies []client.Reply
	if operation == OperationTokenRead {
		replies = k.client.ReadAfterBatch(ctx, k.loadToken, commands)
	} else {
		// A SET of a key's only value is as safe to repeat as a read.
		replies = k.client.ReadBatch(ctx, commands)
	}
	for offset, reply := range replies {
		value, err := reply.ToString()
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			outcome.AddFailure(err)
		} else if operation != OperationSet && value != k.getValue(getNumber(offset)) {
			outcome.AddFailure(k.mismatches.record(fmt.Errorf("%w: key=%s has a wrong value", ErrMismatch, commands[offset][1])))
		}
	}
	return outcome
}

func (k *keyValues) check(ctx context.Context, _ uint64) (Check, error) {
	if err := k.mismatches.getFirst(); err != nil {
		return Check{}, err
	}
	err := forEachRange(ctx, k.options.AccountCount, k.options.MaxBatchSize, func(ctx context.Context, first, end int) error {
		return k.execute(ctx, OperationGet, end-first, func(offset int) int { return first + offset }).Err
	})
	return Check{KeyCount: k.options.AccountCount}, err
}
