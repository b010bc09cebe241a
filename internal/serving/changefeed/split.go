package changefeed

import (
	"errors"
	"fmt"
	"slices"

	"github.com/segmentio/encoding/json"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/split"
)

// ErrSplit means that some keys continue in another shard's feed, and that the consumer has not said that it follows them.
var ErrSplit = errors.New("is followed by a split")

// splitChange is an element of a line's "splits".
type splitChange struct {
	Shard int             `json:"shard"`
	Slots hashslot.Ranges `json:"slots"`
	// After is the token with which the new shard's feed starts.
	After string `json:"after"`
}

func parseOwnership(configuration string) (*split.Ownership, error) {
	if configuration == "" {
		return nil, nil
	}
	membership, err := durability.ParseMembership(configuration)
	return membership.Ownership, err
}

// skipInherited makes the feed of a shard that a split has created start at its fork. The earlier transactions are in its source's feed.
func (r *reader) skipInherited() error {
	ownership, err := parseOwnership(r.log.Checkpoint().Configuration)
	fork := ownership.FindFork(r.request.Shard)
	if fork == nil || r.batch.Last.Sequence >= fork.Last.Sequence || r.request.After == nil && r.log.Base() > fork.Last.Sequence {
		return err
	}
	r.request.After, r.batch.Last = &fork.Last, fork.Last
	return nil
}

// addSplits adds a line if the configuration frame f gives slots to other shards, or else stops the batch before f.
func (r *reader) addSplits(f frame.Frame) error {
	ownership, err := parseOwnership(string(f.Payload()))
	if err != nil {
		return fmt.Errorf("is at a frame that cannot be decoded: %w", err)
	}
	var changes []splitChange
	for _, fork := range ownership.ListForks() {
		// The frame that imposes a fork follows its Last.
		if isNew := fork.Last == f.Position().GTID && !fork.IsImposed || fork.Last == f.Previous().GTID && fork.IsImposed; isNew && fork.Source == r.request.Shard {
			changes = append(changes, splitChange{fork.Child, fork.Slots, gtid.Token{Shard: fork.Child}.String()})
		}
	}
	if len(changes) > 0 && !r.request.FollowsSplits {
		r.splitError = fmt.Errorf("%w, which gives slots=%s to shard=%d; pass SPLITS or --splits, and read the feed of each new shard too", ErrSplit, changes[0].Slots, changes[0].Shard)
		return nil
	}
	if r.batch.Last = f.Position().GTID; len(changes) == 0 {
		return nil
	}
	r.encoder.setTime(f.Time())
	encoded, err := json.Marshal(changes)
	if err := errors.Join(err, r.encoder.setTransaction(gtid.Token{Shard: r.request.Shard, GTID: r.batch.Last}, nil)); err != nil {
		return err
	}
	line := r.encoder.appendLine(nil, nil)
	r.batch.Lines = slices.Concat(r.batch.Lines, line[:len(line)-1], []byte(`,"splits":`), encoded, []byte("}\n"))
	r.batch.Count++
	return nil
}
