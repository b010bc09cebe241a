//go:build faults

package operations

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/durability"
)

// operatorRace runs seeded rounds of operators' commands and faults. Its model of the
// cluster is only what clients and commands have been told.
type operatorRace struct {
	*harness
	random *rand.Rand
	// keys were acknowledged, and had reached a survivor before any forced failover.
	keys []string
}

func TestOperatorsRaceWithFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			race := &operatorRace{harness: startTwoRegions(t, false), random: rand.New(rand.NewPCG(seed, 0))}
			rounds := []func(){race.raceCommands, race.replaceStore, race.forceFailovers}
			for _, index := range race.random.Perm(len(rounds)) {
				race.addKey(race.writeKey)
				rounds[index]()
				race.check(race.WaitUntilHealthy(race.ctx))
				for _, key := range race.keys {
					race.expectKey(key)
				}
			}
			race.run("verify", "all 7 replicas match")
		})
	}
}

func (r *operatorRace) chooseOne(values ...string) string { return values[r.random.IntN(len(values))] }

func (r *operatorRace) addKey(write func(key string)) {
	r.keys = append(r.keys, fmt.Sprint("key", len(r.keys)))
	write(r.keys[len(r.keys)-1])
}

// raceCommands queues conflicting commands while no controller leads and a voter restarts. The last must win.
func (r *operatorRace) raceCommands() {
	finishPayments := r.startPayments()
	var leader string
	r.waitForShard(0, func(adminapi.ShardStatus) bool {
		status, _ := r.Admin.GetStatus(r.ctx)
		leader = status.Leader
		return leader != ""
	})
	voter, reader := r.chooseOne(homeVoterIDs...), r.chooseOne("s0-reader1", "s0-reader2", "s0-reader3")
	r.check(r.Kill(leader, voter))
	commandCount := 3 + r.random.IntN(2)
	for index := range commandCount {
		r.run(fmt.Sprintf("%s %s --no-wait --id race%d", []string{"drain", "undrain"}[index%2], reader, index))
	}
	r.check(r.StartProcesses(leader, voter))
	for index := range commandCount {
		if _, err := r.try(fmt.Sprint("operations wait race", index)); err != nil && (index == commandCount-1 || !strings.Contains(err.Error(), "superseded")) {
			r.Error(err)
		}
	}
	if actual, expected := r.getNode(0, reader).Drained, commandCount%2 == 1; actual != expected {
		r.Errorf("node=%s has drained=%t; expected the last command's drained=%t", reader, actual, expected)
	}
	r.run("undrain " + reader)
	finishPayments()
}

// replaceStore restores or empties the store after a change of the rule, which must stay in force.
func (r *operatorRace) replaceStore() {
	finishPayments := r.startPayments()
	restoreStore := r.copyStore()
	r.run("set-rule 0 cross_zone")
	if r.random.IntN(2) == 0 {
		restoreStore()
	} else {
		r.destroy(controllerIDs...)
		r.startControllers()
	}
	r.run("recover-store")
	r.check(r.WaitUntilHealthy(r.ctx))
	if rule := r.getShard(0).Rule; rule != durability.CrossZone {
		r.Errorf("rule=%s; expected cross_zone", rule)
	}
	r.run("set-rule 0 majority")
	finishPayments()
}

// forceFailovers issues two at once, removes the old voters, lets them return, and moves the shard home.
func (r *operatorRace) forceFailovers() {
	r.run("verify")
	r.check(r.Partition([]string{"home"}, nil))
	r.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	r.run("force-failover 0 --accept-data-loss --confirm-stopped home --no-wait --id first")
	if _, err := r.try("force-failover 0 --accept-data-loss --confirm-stopped home"); err != nil && !strings.Contains(err.Error(), "is working") {
		r.Error(err)
	}
	if _, err := r.try("operations wait first"); err != nil && !strings.Contains(err.Error(), "superseded") {
		r.Error(err)
	}
	r.addKey(r.writeKeyInEast)
	voters := strings.Join(homeVoterIDs, " ")
	r.run("remove-node " + voters)
	r.check(r.Heal())
	for _, id := range homeVoterIDs {
		r.waitForNode(id, "has left the old generation", func(status nodeapi.NodeStatus) bool {
			return status.Durable.StoreID != "" && (status.Durable.Election == nil || status.Durable.PromisedEpoch.Generation() > 0)
		})
	}
	for _, id := range homeVoterIDs {
		r.run("add-node " + id)
	}
	r.run("set-role s0-reader1 s0-reader2 s0-reader3 reader")
	r.run("set-role s0-relay1 relay")
}
