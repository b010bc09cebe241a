//go:build faults

package faults

import (
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/test/faulttest"
)

// The tests in this file make the store unavailable.

// raiseNoSpaceAlarm makes the store refuse writes, as it does beyond its quota.
func raiseNoSpaceAlarm(t *testing.T, r *faulttest.Run) (clearAlarm func()) {
	connection, err := metadata.DialMember(r.Config.Controllers[0].StoreClient.Address, metadata.Options{})
	r.Require(err)
	t.Cleanup(func() { _ = connection.Close() })
	maintenance := etcdserverpb.NewMaintenanceClient(connection)
	status, err := maintenance.Status(t.Context(), &etcdserverpb.StatusRequest{})
	r.Require(err)
	setAlarm := func(action etcdserverpb.AlarmRequest_AlarmAction) {
		_, err := maintenance.Alarm(t.Context(), &etcdserverpb.AlarmRequest{Action: action, MemberID: status.Header.MemberId, Alarm: etcdserverpb.AlarmType_NOSPACE})
		r.Require(err)
	}
	setAlarm(etcdserverpb.AlarmRequest_ACTIVATE)
	_, err = etcdserverpb.NewKVClient(connection).Put(t.Context(), &etcdserverpb.PutRequest{Key: []byte("probe")})
	if err == nil || !strings.Contains(err.Error(), "database space exceeded") {
		t.Fatalf("a write to the store returned error=%v; expected the alarm to refuse it", err)
	}
	return func() { setAlarm(etcdserverpb.AlarmRequest_DEACTIVATE) }
}

func TestFailoverNeedsNoStore(t *testing.T) {
	failPrimaries := func(r *faulttest.Run) {
		for _, injectFault := range []func(...string) error{r.Kill, r.PowerLoss} {
			r.ExpectMaxWriteGap(maxFailoverGap, func() { r.Require(injectFault(r.WaitForPrimary().ID)) })
		}
	}
	t.Run("dead controllers", func(t *testing.T) {
		r := faulttest.Start(t, timedOptions)
		r.Require(r.Kill(devcluster.TargetControllers))
		failPrimaries(r)
		r.Finish()
	})
	t.Run("NOSPACE alarm", func(t *testing.T) {
		r := faulttest.Start(t, timedOptions)
		clearAlarm := raiseNoSpaceAlarm(t, r)
		failPrimaries(r)
		clearAlarm()
		r.Finish()
	})
}

func TestAckSetShrinksAndGrowsWithoutControllers(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	r.Require(r.Kill(devcluster.TargetControllers, "s0-voter1"))
	r.WaitForAckSetSize(4)
	r.Require(r.Kill("s0-voter3"))
	r.WaitForAckSetSize(3)
	// Two of five voters can elect and commit only because the ack set has shrunk.
	primary := r.WaitForPrimary()
	r.Require(r.Kill(primary.ID))
	r.WaitForSuccessor(primary)
	r.Require(r.StartProcesses(devcluster.TargetNodes))
	r.WaitForAckSetSize(5)
	// Only restarted voters remain.
	r.Require(r.Kill(slices.DeleteFunc([]string{"s0-voter2", "s0-voter4", "s0-voter5"}, func(id string) bool { return id == primary.ID })...))
	r.WaitForPrimary()
	r.Finish()
}
