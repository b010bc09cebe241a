// Package manyshards is the many-shard run: an open loop of payments between
// customers on all shards, from any number of load generators.
//
// A Plan determines one numbered sequence of payments. Generator i of n sends
// those whose index is i modulo n. Each can therefore compute every balance
// without the others' data, and they exchange only markers through the cluster.
package manyshards

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Plan determines every payment and its scheduled time. All generators of a run have the same.
type Plan struct {
	Seed           uint64 `json:"seed"`
	GeneratorCount int    `json:"generators"`
	// PayerShards and PayeeShards default to all shards.
	PayerShards []int `json:"payer_shards"`
	PayeeShards []int `json:"payee_shards"`
	// AccountCount is the number of customers on all shards together.
	AccountCount int `json:"accounts"`
	// HasLedgerAccounts pays between accounts, which keep statements, instead of plain balances.
	HasLedgerAccounts bool `json:"ledger"`

	CrossShardPercent float64 `json:"cross_shard_percent"`
	FeePercent        float64 `json:"fee_percent"`
	RefusedPercent    float64 `json:"refused_percent"`
	DuplicatePercent  float64 `json:"duplicate_percent"`
	// HasUniformPayeeShards draws the payee's shard uniformly, and applies Zipf's law only within it.
	HasUniformPayeeShards bool `json:"uniform_payee_shards"`
	// HasSingleFeeAccount credits every fee on the first of PayeeShards. Otherwise each shard has a fee account.
	HasSingleFeeAccount bool `json:"single_fee_account"`

	// Rate is in payments per second and payer shard, from all generators together.
	Rate     float64       `json:"rate"`
	Warmup   time.Duration `json:"warmup_ns"`
	Duration time.Duration `json:"duration_ns"`
	// OverloadRate, unless it is 0, replaces Rate for OverloadDuration, from OverloadAfter after the warm-up.
	OverloadRate     float64       `json:"overload_rate"`
	OverloadAfter    time.Duration `json:"overload_after_ns"`
	OverloadDuration time.Duration `json:"overload_duration_ns"`
	// WatchedShards get series of their own: for the payments that involve one of them, and for the others.
	WatchedShards []int `json:"watched_shards"`
}

// applyDefaults also validates the plan for a cluster of allShards.
func (p *Plan) applyDefaults(allShards []int) error {
	if len(p.PayerShards) == 0 {
		p.PayerShards = allShards
	}
	if len(p.PayeeShards) == 0 {
		p.PayeeShards = allShards
	}
	for _, shards := range [][]int{p.PayerShards, p.PayeeShards, p.WatchedShards} {
		for index, shard := range shards {
			if !slices.Contains(allShards, shard) || slices.Contains(shards[:index], shard) {
				return fmt.Errorf("shard=%d is repeated or not one of shards=%v", shard, allShards)
			}
		}
	}
	for _, percent := range []float64{p.CrossShardPercent, p.FeePercent, p.RefusedPercent, p.DuplicatePercent} {
		if !(percent >= 0 && percent <= 100) {
			return fmt.Errorf("percent=%g: expected 0 to 100", percent)
		}
	}
	switch {
	case p.CrossShardPercent > 0 && len(p.PayeeShards) == 1 && slices.Contains(p.PayerShards, p.PayeeShards[0]):
		return fmt.Errorf("cross_shard_percent=%g needs a payee shard other than shard=%d", p.CrossShardPercent, p.PayeeShards[0])
	case !(p.Rate > 0 && p.OverloadRate >= 0 && max(p.Rate, p.OverloadRate) <= maxRate):
		return fmt.Errorf("rate=%g must be positive, overload_rate=%g not negative, and both at most %d", p.Rate, p.OverloadRate, maxRate)
	case p.Warmup < 0 || p.Duration <= 0 || p.Duration%time.Second != 0:
		return fmt.Errorf("warmup=%s must not be negative, and duration=%s must be a positive number of seconds", p.Warmup, p.Duration)
	case p.OverloadRate > 0 && (min(p.OverloadAfter, p.OverloadDuration) <= 0 || p.OverloadAfter%time.Second != 0 ||
		p.OverloadDuration%time.Second != 0 || p.OverloadAfter+p.OverloadDuration >= p.Duration):
		return fmt.Errorf("overload_after=%s and overload_duration=%s must be positive numbers of seconds, and end before duration=%s",
			p.OverloadAfter, p.OverloadDuration, p.Duration)
	case p.Seed == 0:
		return errors.New("a run with several generators needs a seed")
	}
	return nil
}

const maxRate = 10_000_000

// period is a part of the schedule with a constant rate. It has the payments from firstIndex up to endIndex.
type period struct {
	firstIndex, endIndex uint64
	// offset is the time of firstIndex, from the end of the warm-up.
	offset   time.Duration
	interval float64 // Nanoseconds.
}

// schedule is a run's periods, in order.
type schedule []period

func (p *Plan) newSchedule() (periods schedule) {
	var index uint64
	add := func(start, end time.Duration, rate float64) {
		rate *= float64(len(p.PayerShards))
		periods = append(periods, period{index, index + uint64((end-start).Seconds()*rate), start, float64(time.Second) / rate})
		index = periods.countPayments()
	}
	add(-p.Warmup, 0, p.Rate)
	if p.OverloadRate == 0 {
		add(0, p.Duration, p.Rate)
		return periods
	}
	overloadEnd := p.OverloadAfter + p.OverloadDuration
	add(0, p.OverloadAfter, p.Rate)
	add(p.OverloadAfter, overloadEnd, p.OverloadRate)
	add(overloadEnd, p.Duration, p.Rate)
	return periods
}

func (s schedule) countPayments() uint64 { return s[len(s)-1].endIndex }

// getOffset returns when the payment at index is due, from the end of the warm-up.
func (s schedule) getOffset(index uint64) time.Duration {
	for index >= s[0].endIndex {
		s = s[1:]
	}
	return s[0].offset + time.Duration(float64(index-s[0].firstIndex)*s[0].interval)
}
