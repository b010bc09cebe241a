//go:build faults

package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/checker"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/test/faulttest"
)

// The tests in this file keep a deposed primary alive, with clients attached.

func TestPausedPrimaryAcknowledgesNothingAtFullLoad(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{Rate: 40_000, CoreCount: 16})
	r.HoldFaults(2 * time.Second)
	primary, resumedAt := r.PausePrimary(15 * time.Second)
	_, report := r.Finish()
	r.ExpectSnapshots()

	outcomeCounts := map[checker.Outcome]int{}
	for _, operation := range r.SelectOperations(func(operation checker.Operation) bool {
		return operation.Node == primary.ID && operation.Kind == checker.KindTransfer && operation.Start < resumedAt && operation.End > resumedAt
	}) {
		outcomeCounts[operation.Outcome]++
	}
	if len(outcomeCounts) == 0 {
		t.Error("no client was attached to the primary when it resumed")
	}
	t.Logf("payments pending on the primary when it resumed: %v; acknowledged outside the history: %d",
		outcomeCounts, report.ViolationCounts[checker.PromiseDurability])
}

const partitionDuration = 43 * time.Second

// GitHub, 2018: a partition of 43 s left unique writes on both sides.
func TestIncident01ZonePartition(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	primary := r.WaitForPrimary()
	r.Isolate(primary.Zone)
	r.ExpectNoAcknowledgement(func() { r.HoldFaults(partitionDuration) }, primary.ID)
	if successor := r.WaitForSuccessor(primary); successor.Zone == primary.Zone || !slices.Contains(primary.Followers, successor.ID) {
		t.Errorf("successor=%s; expected a voter outside zone=%s", successor.ID, primary.Zone)
	}
	r.Finish()
	r.ExpectSnapshots()
}

func TestIncident01RegionPartition(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	r.Isolate("home")
	r.ExpectNoAcknowledgement(func() { r.HoldFaults(partitionDuration) }, faulttest.Relay, faulttest.Reader, faulttest.OtherReader)
	r.WaitForOutcome(faulttest.Reader, checker.KindReplicaRead, checker.OutcomeRefused)
	r.Finish()
	r.ExpectSnapshots()
}

// Vitess pull request 16050: a primary whose disk had stalled acknowledged writes while it was demoted.
func TestIncident02StalledPrimaryWakes(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	waitForFence := func(primary faulttest.Primary) {
		r.WaitUntil("a voter is fenced", func() bool { return r.GetStatus(primary.Followers[0]).Durable.PromisedEpoch > primary.Epoch })
	}
	waitForSuccessor := func(primary faulttest.Primary) { r.WaitForSuccessor(primary) }
	for _, waitUntilUnfreeze := range []func(faulttest.Primary){waitForFence, waitForSuccessor} {
		primary := r.WaitForPrimary()
		r.Require(r.SetDisk(primary.ID, devcluster.Disk{IsFrozen: true}))
		waitUntilUnfreeze(primary)
		r.RemoveFaults()
		r.WaitForSuccessor(primary)
		r.Recover()
	}
	primary := r.WaitForPrimary()
	r.Require(r.Pause(primary.ID))
	r.HoldFaults(15 * time.Second)
	r.WaitForSuccessor(primary)
	r.Finish()
}

// Patroni issue 1412: a cancelled write was visible before it was replicated.
func TestIncident05CancelledWriteStaysInvisible(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	payment := []any{"{cancel}payment", "{cancel}from", "{cancel}to", 7}
	r.SendToPrimary("MSETNX", "{cancel}from", 10, "{cancel}to", 0)
	primary := r.WaitForPrimary()
	cancelled, reader, retrier := r.Connect(primary.ID), r.Connect(primary.ID), r.Connect(primary.ID)
	r.Isolate(primary.ID)
	r.Require(cancelled.Send("TRANSFER", payment...))
	r.Require(cancelled.Flush())
	r.Require(cancelled.Close())
	if reply, err := reader.Do("GET", "{cancel}to"); err == nil {
		t.Errorf("the isolated primary answered a read with reply=%q", reply)
	}
	if reply, err := retrier.Do("TRANSFER", payment...); err == nil {
		t.Errorf("the isolated primary answered a retry with reply=%q", reply)
	}
	r.WaitForSuccessor(primary)
	r.Recover()
	for _, expected := range []string{"0", "7"} {
		if balance, _ := redis.String(r.SendToPrimary("GET", "{cancel}to"), nil); balance != expected {
			t.Errorf("balance=%q, expected %s", balance, expected)
		}
		r.SendToPrimary("TRANSFER", payment...)
	}
	r.Finish()
}

// RedisRaft issue 17: an isolated leader removed members, and updates vanished.
func TestIncident08MembershipChangeInsidePartition(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	requestWeakerRule := func(removed []string) {
		// The controllers may refuse or complete these. The primary sees any that they accept.
		_, _ = r.Admin.Submit(t.Context(), adminapi.Request{Kind: adminapi.KindSetRule, Shard: new(0), Rule: durability.CrossZone})
		_, _ = r.Admin.Submit(t.Context(), adminapi.Request{Kind: adminapi.KindDrain, Target: removed[0]})
	}
	restore := func(removed []string) {
		r.Recover()
		r.WaitUntil("the operations end", func() bool {
			operations, err := r.Admin.ListOperations(t.Context())
			return err == nil && len(operations) == 0
		})
		for _, request := range []adminapi.Request{
			{Kind: adminapi.KindUndrain, Target: removed[0]}, {Kind: adminapi.KindSetRule, Shard: new(0), Rule: durability.Majority},
		} {
			_, err := r.Execute(request)
			r.Require(err)
		}
		r.Recover()
	}
	primary := r.WaitForPrimary()
	r.Require(r.Partition([]string{primary.ID}, primary.Followers))
	r.ExpectNoAcknowledgement(func() {
		requestWeakerRule(primary.Followers)
		r.WaitForSuccessor(primary)
		r.HoldFaults(3 * time.Second)
	}, primary.ID)
	restore(primary.Followers)

	// The primary and one voter would satisfy the weaker rule, but are no quorum for the change (A5).
	primary = r.WaitForPrimary()
	r.Require(r.Partition([]string{primary.ID, primary.Followers[0]}, primary.Followers[1:]))
	r.ExpectNoAcknowledgement(func() {
		requestWeakerRule(primary.Followers[1:])
		r.WaitForSuccessor(primary)
		r.HoldFaults(3 * time.Second)
	}, primary.ID, primary.Followers[0])
	restore(primary.Followers[1:])
	r.Finish()
}

// etcd issues 20418 and 7331: a paused or new leader served stale reads.
func TestIncident09StaleReadsAroundLeaderChange(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	primary := r.WaitForPrimary()
	r.Require(r.Pause(primary.ID))
	successor := r.WaitForSuccessor(primary)
	succeededAt := r.Elapsed()
	r.WaitForOutcome(successor.ID, checker.KindTokenRead, checker.OutcomeOK)
	r.WaitForOutcome(faulttest.Reader, checker.KindTokenRead, checker.OutcomeOK)
	r.HoldFaults(2 * time.Second)
	// In isolation, nothing tells the resumed process that it is deposed.
	r.Isolate(primary.ID)
	resumedAt := r.Elapsed()
	r.Require(r.Resume(primary.ID))
	r.HoldFaults(6 * time.Second)
	r.Finish()
	for _, kind := range []checker.Kind{checker.KindTokenRead, checker.KindReadBalances} {
		if len(r.SelectOperations(func(read checker.Operation) bool {
			return read.Node == primary.ID && read.Kind == kind && read.Start > succeededAt && read.Start < resumedAt
		})) == 0 {
			t.Errorf("no read of kind=%s reached the paused primary after the failover", kind)
		}
	}
}

// Under load, a deposed primary's reads wait behind writes that never commit. On
// an idle one, only the confirmation of its epoch (C5) prevents a stale read.
func TestIncident09IdlePrimaryServesNoStaleRead(t *testing.T) {
	const key = "{idle}key"
	r := faulttest.Start(t, faulttest.Options{Cluster: devcluster.Options{Role: config.RoleReadWrite}})
	r.SendToPrimary("SET", key, "old")
	primary := r.WaitForPrimary()
	r.StopLoad()
	reader := r.Connect(primary.ID)
	_, _ = reader.Do("GET", key) // The reply follows every pending write.
	r.Require(r.Pause(primary.ID))
	r.Isolate(primary.ID)
	r.WaitUntil("a successor overwrites the key", func() bool {
		successor := r.GetStatus(primary.Followers[0]).Primary
		if successor == primary.ID {
			return false
		}
		_, err := r.Connect(successor).Do("SET", key, "new")
		return err == nil
	})
	r.Require(reader.Send("GET", key))
	r.Require(reader.Flush())
	r.Require(r.Resume(primary.ID))
	if reply, err := reader.Receive(); err == nil {
		t.Errorf("the deposed primary answered a read with reply=%q", reply)
	}
}

// Vitess issue 18685: a primary could not step down while it waited for revoked replicas.
func TestIncident16DemotionWithCommitsWaiting(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	primary := r.WaitForPrimary()
	r.Require(r.PartitionOneWay(primary.Followers, []string{primary.ID}))
	r.WaitForSuccessor(primary)
	r.WaitUntil("the old primary steps down", func() bool { return r.GetStatus(primary.ID).Role != shard.RolePrimary })
	r.WaitUntil("the old primary reports an unknown outcome", func() bool {
		return len(r.SelectOperations(func(write checker.Operation) bool { return write.Node == primary.ID && write.Error == "UNCERTAIN" })) > 0
	})
	r.Finish()
	r.ExpectSnapshots()
}
