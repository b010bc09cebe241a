//go:build faults

package backup_test

import (
	"fmt"
	"testing"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
)

func TestEachSideOfSplitDeletesTheOthersKeys(t *testing.T) {
	const paymentCount = 600
	s := startSplitSource(t)
	for _, tag := range splitTags {
		var payments []client.Payment
		for index := range paymentCount {
			payments = append(payments, client.Payment{Key: fmt.Sprint(tag, "p", index), From: tag + "to", To: tag + "from", Amount: 1}) // A decline has a record too.
		}
		s.client.TransferBatch(t.Context(), payments)
		reply, _ := s.client.Write(t.Context(), "HSET", tag+"hash", "field", "value")
		requireNoError(t, reply.Error())
	}
	s.split(0, splitTags[1])
	s.split(1, splitTags[2])
	const expectedCount = paymentCount + 3
	waitUntil(t, "each shard has only the keys of its tag", func() bool {
		operation, err := s.Admin.Execute(t.Context(), adminapi.Request{Kind: adminapi.KindVerify}, nil)
		for _, step := range operation.Steps {
			if err != nil || step.Verification.KeyCount != expectedCount {
				return false
			}
		}
		return len(operation.Steps) == len(splitTags)
	})
	for shard, tag := range splitTags {
		if value, err := s.client.Read(t.Context(), "HGET", tag+"hash", "field").ToString(); value != "value" {
			t.Errorf("tag=%s has value=%q and error=%v in its hash", tag, value, err)
		}
		if status, err := s.client.Read(t.Context(), "HGET", tag+"p0", "status").ToString(); status != "insufficient" {
			t.Errorf("tag=%s has status=%q and error=%v in its first payment", tag, status, err)
		}
		for change, err := range s.client.Changes(t.Context(), shard, client.ChangeOptions{Splits: true}) {
			requireNoError(t, err)
			if len(change.Writes) > 0 && change.Writes[0].Operation == "del" {
				t.Fatalf("the feed of shard=%d has change=%+v, expected no deletion", shard, change)
			}
		}
	}
}
