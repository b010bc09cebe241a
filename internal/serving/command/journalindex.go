package command

import (
	"cmp"
	"slices"
	"sync"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
)

// JournalIndex reads journals, and remembers about one batch for each page that it has passed. A journal
// is linked from its newest batch, so each page would otherwise cost all later ones. The zero value is ready.
type JournalIndex struct {
	mutex sync.Mutex
	epoch gtid.Epoch
	// links is sorted by last.
	links map[journalID][]journalLink
}

// journalID names a journal that only grows. A displacement rewrites the end of one, and a recovery may replace it.
type journalID struct {
	channel.ID
	kind              byte
	epoch             gtid.Epoch
	displacementCount uint64
}

// journalLink locates the batch that ends with the entry last.
type journalLink struct {
	last   uint64
	timeMs int64
}

func compareLink(link journalLink, last uint64) int { return cmp.Compare(link.last, last) }

// findStart returns the oldest known batch that ends beyond the entry after, up to newest.
func (x *JournalIndex) findStart(id journalID, after uint64, newest journalLink) journalLink {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	links := x.links[id]
	if index, _ := slices.BinarySearchFunc(links, after+1, compareLink); index < len(links) && links[index].last < newest.last {
		return links[index]
	}
	return newest
}

// addLink keeps only the links of one epoch, and none for the epoch 0.
func (x *JournalIndex) addLink(id journalID, link journalLink) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if id.epoch == 0 {
		return
	}
	if id.epoch != x.epoch {
		x.epoch, x.links = id.epoch, map[journalID][]journalLink{}
	}
	if index, found := slices.BinarySearchFunc(x.links[id], link.last, compareLink); !found {
		x.links[id] = slices.Insert(x.links[id], index, link)
	}
}
