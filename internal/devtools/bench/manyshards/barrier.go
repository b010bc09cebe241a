package manyshards

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/wakeup"
)

// stage is a point that all generators reach before any continues.
type stage string

const (
	stageReady   stage = "ready"   // Its accounts exist.
	stageSettled stage = "settled" // Each of its payments has a final result.

	barrierPollInterval = 100 * time.Millisecond
)

// marker is the value with which a generator announces a stage.
type marker struct {
	Time time.Time `json:"time"`
	// Plan is the JSON form of the generator's plan and Options.Start.
	Plan string `json:"plan"`
}

func (g *Generator) formatMarkerKey(reached stage, generatorIndex int) string {
	return g.workload.formatKey("bench:", 0) + ":" + string(reached) + ":" + strconv.Itoa(generatorIndex)
}

// passBarrier announces that this generator has reached a stage, and waits until all have. It returns when the last one did.
func (g *Generator) passBarrier(ctx context.Context, reached stage, deadline time.Time) (last time.Time, err error) {
	plan, planErr := json.Marshal([]any{g.options.Plan, g.options.Start.UTC()})
	value, err := json.Marshal(marker{time.Now(), string(plan)})
	if err := errors.Join(planErr, err); err != nil {
		return last, err
	}
	reply, _ := g.client.Write(ctx, "SETNX", g.formatMarkerKey(reached, g.options.Index), string(value))
	if isNew, err := reply.AsBool(); err != nil {
		return last, fmt.Errorf("announce stage=%s: %w", reached, err)
	} else if !isNew {
		return last, fmt.Errorf("seed=%d and generator_index=%d have been used on this cluster", g.options.Seed, g.options.Index)
	}
	commands := make([][]string, g.options.GeneratorCount)
	for index := range commands {
		commands[index] = []string{"GET", g.formatMarkerKey(reached, index)}
	}
	for {
		var missingIndexes []int
		var readErr error
		for index, reply := range g.client.ReadBatch(ctx, commands) {
			var other marker
			if err := reply.DecodeJSON(&other); err != nil {
				if missingIndexes = append(missingIndexes, index); !errors.Is(err, client.ErrNotFound) {
					readErr = err
				}
			} else if other.Plan != string(plan) {
				return last, fmt.Errorf("generator_index=%d has plan=%s, expected %s", index, other.Plan, plan)
			} else if other.Time.After(last) {
				last = other.Time
			}
		}
		if len(missingIndexes) == 0 {
			return last, nil
		}
		if time.Now().After(deadline) || !wakeup.Sleep(ctx, barrierPollInterval) {
			return last, errors.Join(fmt.Errorf("generator_indexes=%v are not %s at deadline=%s",
				missingIndexes, reached, deadline.UTC().Format(time.RFC3339)), readErr, ctx.Err())
		}
	}
}
