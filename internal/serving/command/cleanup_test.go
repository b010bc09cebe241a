package command_test

import (
	"testing"

	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/command/commandtest"
)

func TestCleanupDeletesOnlyWhatTheLogOfItsEpochExcludes(t *testing.T) {
	const key = "{moved}hash"
	slot := hashslot.Compute([]byte(key))
	planned := split.NewOwnership(0, 1, []split.Fork{{Split: split.Split{Child: 1, Slots: hashslot.Ranges{{First: slot, Last: slot}}}}})
	for name, testCase := range map[string]struct {
		logged                    *split.Ownership
		isLaterEpoch, isDeletable bool
	}{
		"as planned":       {planned, false, true},
		"without the fork": {nil, false, false},
		"in a later epoch": {planned, true, false},
	} {
		store := commandtest.NewStore()
		if _, err := (&commandtest.Connection{Store: store}).Execute("HSET", key, "field", "value"); err != nil {
			t.Fatal(err)
		}
		store.Configure(command.Settings{GetOwnership: func() *split.Ownership { return testCase.logged }})
		deletion, found := command.FindDeletion(planned, writeset.Write{Kind: writeset.Put, Key: []byte(key), Value: store.Keys[key]})
		call := command.NewCleanupCall(store.Next.Epoch, planned, []command.Deletion{deletion}, command.CleanupProgress{})
		if testCase.isLaterEpoch {
			store.Next.Epoch++
		}
		err := store.ExecuteCall(call)
		// A deletion leaves the element of its progress in place of the hash's.
		if _, exists := store.Keys[key]; !found || err != nil || exists == testCase.isDeletable || len(store.Elements) != 1 {
			t.Errorf("%s: found=%t error=%v exists=%t element_count=%d, expected a deletion: %t", name, found, err, exists, len(store.Elements), testCase.isDeletable)
		}
	}
}
