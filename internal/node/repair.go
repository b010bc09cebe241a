package node

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/gtid"
)

const (
	minRepairDelay = time.Second
	maxRepairDelay = time.Minute
	// repairTimeout is how long a checksum waits for the repair of damage that it has found.
	repairTimeout = 20 * time.Second
)

// runRepairs removes damage from the storage. Meanwhile the node keeps its log,
// its vote and its service, so damage on every replica at once stops nothing.
func (i *instance) runRepairs(ctx context.Context) error {
	for {
		i.diskReport.update(func(status *nodeapi.DiskStatus) { status.Damage = "" })
		select {
		case <-ctx.Done():
			return nil
		case <-i.engine.DamageFound():
			i.repairStorage(ctx)
		}
	}
}

// repairStorage overwrites only the damaged bytes. If that fails, it
// starts to copy a whole snapshot too, and the first to succeed ends the other.
func (i *instance) repairStorage(ctx context.Context) {
	var replacement sync.WaitGroup
	defer replacement.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startReplacement := sync.OnceFunc(func() { replacement.Go(func() { i.replaceStorage(ctx) }) })
	for delays := wakeup.NewBackoff(minRepairDelay, maxRepairDelay); ; {
		damage := i.engine.Damage()
		i.diskReport.update(func(status *nodeapi.DiskStatus) { status.Damage = formatError(damage) })
		err := i.engine.Repair(ctx, i.fetchRecord)
		if err == nil {
			i.Logger.Info("repaired the storage in place")
			return
		}
		i.Logger.Error("the storage could not be repaired in place, and needs a snapshot", "error", err)
		if startReplacement(); !wakeup.Sleep(ctx, delays.NextBackOff()) {
			return
		}
	}
}

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// fetchRecord implements storage.RecordSource. It takes the first copy to arrive.
func (n *node) fetchRecord(ctx context.Context, hash uint64, sequence gtid.Sequence) []byte {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	members := n.listOtherMembers()
	records := make(chan []byte, len(members))
	for _, member := range members {
		go func() {
			record, _ := n.newMemberClient().FindRecord(ctx, member.AdminAddress, nodeapi.RecordRequest{Hash: hash, Sequence: sequence})
			records <- record
		}()
	}
	for range members {
		if record := <-records; record != nil {
			return record
		}
	}
	return nil
}

// serveRecord answers another replica's fetchRecord, unless this one may be errant (T4).
func (n *node) serveRecord(request *http.Request) ([]byte, error) {
	body, err := jsonhttp.Decode[nodeapi.RecordRequest](request)
	i := n.instance.Load()
	if err != nil || i == nil || !i.getProgress().CanDonate {
		return nil, err
	}
	return i.engine.FindRecord(body.Hash, body.Sequence)
}

// computeChecksum starts again after each repair of damage that it has found.
func (i *instance) computeChecksum(ctx context.Context, state *storage.Snapshot) (storage.Checksum, error) {
	for previous := ""; ; {
		checksum, err := state.Checksum(ctx)
		if !errors.Is(err, storage.ErrCorrupt) || err.Error() == previous || i.waitForRepair(ctx) != nil {
			return checksum, err
		}
		previous = err.Error()
	}
}

func (i *instance) waitForRepair(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	return i.waitUntil(ctx, func() bool { return i.engine.Damage() == nil })
}
