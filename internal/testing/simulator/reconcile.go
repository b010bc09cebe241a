package simulator

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor"
)

// errUnanswered means that a shard did not answer a request of `cascade reconcile`, which the operator then repeats.
var errUnanswered = errors.New("the shard has not answered")

// reconcileDuringFaults is the script of an operator who audits the channels under load.
func (c *cluster) reconcileDuringFaults(shouldRepair bool) {
	for end := c.now + paymentDuration; c.now < end; c.runFor(c.drawDuration(0, 4*time.Second)) {
		_, _ = c.reconcileChannels(shouldRepair) // The next attempt, or reconcileAfterFaults, meets a lasting error again.
	}
}

// reconcileAfterFaults repairs until an audit finds nothing. It returns false if expiry has made that impossible.
func (c *cluster) reconcileAfterFaults() bool {
	for deadline := c.now + settlementTimeout; ; c.runFor(time.Second) {
		switch lossCount, err := c.reconcileChannels(true); {
		case err == nil && lossCount == 0:
			return true
		case errors.Is(err, command.ErrJournalExpired) && c.payers.retention > 0:
			c.statistics["expired_journal"]++
			return false
		case c.now >= deadline:
			c.failf("reconcile", "loss_count=%d remain after timeout=%s, with error=%v", lossCount, settlementTimeout, err)
		}
	}
}

// reconcileChannels does the controller's I/O for `cascade reconcile`, and leaves the decisions to package reconcile.
func (c *cluster) reconcileChannels(shouldRepair bool) (lossCount int, err error) {
	for source := range c.shards {
		for destination := range c.shards {
			if source == destination || !c.shards[source].hasSlots() || !c.shards[destination].hasSlots() {
				continue
			}
			id := channel.ID{Source: source, Destination: destination}
			loss, cut, auditErr := c.auditChannel(id)
			c.tracef("operator", "audit channel=%s: loss=%+v error=%v", id, loss, auditErr)
			if (loss != nil || errors.Is(auditErr, reconcile.ErrDiverged)) && !c.shards[source].hasForcedFailover() && !c.shards[destination].hasForcedFailover() {
				c.failf("reconcile", "channel=%s has loss=%+v and error=%v without a forced failover", id, loss, auditErr)
			}
			if auditErr == nil && (loss != nil || cut.Later.Stop == channel.StopFenced) {
				if lossCount++; shouldRepair {
					auditErr = c.repairChannel(id, loss)
				}
			}
			if auditErr == nil && loss == nil {
				var heirLossCount int
				heirLossCount, auditErr = c.reconcileHeirs(id, cut, shouldRepair)
				lossCount += heirLossCount
			}
			if auditErr == nil && cut.AwaitsReceipt() {
				auditErr = errUnanswered
			}
			err = errors.Join(err, auditErr)
		}
	}
	return lossCount, err
}

func (s *simulation) hasForcedFailover() bool { return len(s.checker.branches) > 1 }

func (c *cluster) auditChannel(id channel.ID) (loss *reconcile.Loss, cut reconcile.Cut, err error) {
	result, err := reconcile.Reader{ReadState: c.readChannels, ReadJournal: c.readJournal}.AuditChannel(id, c.shards[id.Source].store.record.Epoch)
	return result.Loss, result.Cut, err
}

// repairChannel only lifts the fence if loss is nil.
func (c *cluster) repairChannel(id channel.ID, loss *reconcile.Loss) error {
	newCall := func(batch channel.Batch) (*command.Call, error) { return command.NewReplayCall(id, batch) }
	if loss == nil {
		c.statistics["lifted_fence"]++
		return c.submitRepair(id.Destination, newCall, id, channel.Batch{})
	}
	if loss.IsReversal {
		c.statistics["reversed_entries"]++
		return c.reverseEntries(id)
	}
	c.statistics["repaired_lost_"+string(loss.Half)]++
	if loss.Half == reconcile.HalfDebit {
		newCall = func(batch channel.Batch) (*command.Call, error) { return command.NewRestoreCall(id, batch) }
	}
	return c.applyRepairs(loss.GetLoser(), newCall, loss.Range)
}

func (c *cluster) reverseEntries(id channel.ID) error {
	reader := reconcile.Reader{ReadState: c.readChannels, ReadJournal: c.readJournal}
	return reader.Reverse(id, func(applied channel.Position, kept uint64) (channel.Position, error) {
		var call *command.Call
		err := c.submitRepair(id.Destination, func(channel.Batch) (*command.Call, error) {
			call = command.NewRewindCall(id, applied, kept)
			return call, nil
		}, id, channel.Batch{Previous: applied})
		if err != nil {
			return applied, err
		}
		return call.GetChannelResult().Receipt.Applied, nil
	})
}

func (c *cluster) reconcileHeirs(id channel.ID, cut reconcile.Cut, shouldRepair bool) (lossCount int, err error) {
	family := reconcile.Family{DestinationEpoch: c.shards[id.Destination].store.record.Epoch, ReadState: c.readChannels}
	for _, sp := range c.splits {
		if sp.getState().Fork != nil {
			family.Splits = append(family.Splits, sp.request)
		}
	}
	losses, err := family.ListHeirLosses(id, cut)
	for index := 0; index < len(losses) && err == nil && shouldRepair; index++ {
		lost := losses[index]
		if lost.Required == nil {
			c.statistics["repair_from_heir"]++
			return 1, c.repairChannel(id, &lost.Loss)
		}
		if c.statistics["repair_by_heirs"]++; c.shards[lost.Shard].clusterShard.hasLostRepair {
			c.statistics["repeated_repair_by_heirs"]++
		}
		err = c.applyRepairs(lost.Shard, func(batch channel.Batch) (*command.Call, error) {
			return command.NewHeirRepairCall(*lost.Required, batch)
		}, lost.Range)
	}
	return len(losses), err
}

type newRepairCall func(channel.Batch) (*command.Call, error)

func (c *cluster) applyRepairs(shardIndex int, newCall newRepairCall, unread reconcile.Range) error {
	for !unread.IsEmpty() {
		batches, err := c.readJournal(unread)
		if err == nil {
			batches, err = unread.Take(batches)
		}
		for index := 0; index < len(batches) && err == nil; index++ {
			err = c.submitRepair(shardIndex, newCall, unread.ID, batches[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) submitRepair(shardIndex int, newCall newRepairCall, id channel.ID, batch channel.Batch) error {
	return c.callShard(shardIndex, func(s *server, answer func(error)) {
		call, err := newCall(batch)
		if err != nil {
			panic(err)
		}
		s.executor.SubmitCall(executor.NewOwnStream(), call, func(err error) {
			s.tracef(s.id, "%s of channel=%s after number=%d: error=%v result=%+v", call.Name(), id, batch.Previous.Number, err, call.GetChannelResult())
			answer(errors.Join(err, call.GetChannelResult().Err))
		})
	})
}

func (c *cluster) readChannels(shardIndex int) (channel.State, error) {
	var state channel.State
	err := c.callShard(shardIndex, func(s *server, answer func(error)) {
		s.submitRequest("CASCADE.CHANNELS", func(reply string) {
			var read channel.State
			err := json.Unmarshal([]byte(reply), &read)
			if err != nil {
				answer(fmt.Errorf("read the channels of shard=%d: reply=%q", shardIndex, reply))
				return
			}
			state = read
			answer(nil)
		})
	})
	return state, err
}

// readJournal reads a few entries at a time, from the state that the shard has committed last.
func (c *cluster) readJournal(unread reconcile.Range) ([]channel.Batch, error) {
	s := c.shards[unread.GetShard()]
	last, index := s.checker.getLastCommitted(), c.journalIndexes[unread.GetShard()]
	if index == nil {
		index = new(command.JournalIndex)
		c.journalIndexes[unread.GetShard()] = index
	}
	if unread.Heir != 0 {
		return index.ReadInheritedJournal(s.findDatabase(last), last.Epoch, unread.ID, unread.After, 512)
	}
	batches, err := index.ReadJournal(s.findDatabase(last), last.Epoch, unread.ID, unread.IsInbound, unread.After, 512)
	if errors.Is(err, command.ErrJournalExpired) && c.payers.keepsJournals {
		c.checkJournalExpiry(unread)
	}
	return batches, err
}

// callShard repeats an idempotent request a few times, since it may reach a node that is not the primary.
func (c *cluster) callShard(shardIndex int, handle func(s *server, answer func(error))) (err error) {
	for range 4 {
		if err = c.attemptCall(shardIndex, handle); err == nil {
			break
		}
	}
	return err
}

func (c *cluster) attemptCall(shardIndex int, handle func(s *server, answer func(error))) error {
	result := fmt.Errorf("call shard=%d: %w", shardIndex, errUnanswered)
	isAnswered := false
	c.links.transmitToShard(clientSide, shardIndex, func(s *server) {
		handle(s, func(err error) {
			if !isAnswered {
				result, isAnswered = err, true
			}
		})
	})
	c.runUntil(attemptTimeout, func() bool { return isAnswered })
	return result
}
