package backup

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/model/gtid"
)

// The names that a backup gives its objects. Every other object belongs to another tool, and is never read or deleted.
var (
	generationNamePattern = regexp.MustCompile(`^\d{6,}\.json$`)
	snapshotNamePattern   = regexp.MustCompile(`^[A-Z2-7]{26,}\.json$`)
	partNamePattern       = regexp.MustCompile(`^[A-Z2-7]{26,}-\d+$`)
	chunkNamePattern      = regexp.MustCompile(`^\d{20}-\d{20}\.zst$`)

	// documentNamePatterns is indexed by directory.
	documentNamePatterns = map[string]*regexp.Regexp{generationsDirectory: generationNamePattern, snapshotsDirectory: snapshotNamePattern}
)

// listOwnObjects returns the objects directly in directory whose names start with namePrefix and match pattern.
func (r Repository) listOwnObjects(ctx context.Context, directory, namePrefix string, pattern *regexp.Regexp) ([]objectstore.Object, error) {
	objects, err := r.Store.List(ctx, directory, namePrefix)
	return slices.DeleteFunc(objects, func(object objectstore.Object) bool {
		return !pattern.MatchString(strings.TrimPrefix(object.Name, directory+"/"))
	}), err
}

func (r Repository) listGenerationObjects(ctx context.Context) ([]objectstore.Object, error) {
	return r.listOwnObjects(ctx, r.formatName(generationsDirectory), "", generationNamePattern)
}

func (r Repository) listSnapshotObjects(ctx context.Context) ([]objectstore.Object, error) {
	return r.listOwnObjects(ctx, r.formatName(snapshotsDirectory), "", snapshotNamePattern)
}

func (r Repository) listPartObjects(ctx context.Context) ([]objectstore.Object, error) {
	return r.listOwnObjects(ctx, r.formatName(filesDirectory), "", partNamePattern)
}

// listSequencePrefixes returns, in order, at most ten prefixes of the names of all chunks that start
// from first to last. If first is 0, the only prefix is the empty one, which also covers the chunks after last.
func listSequencePrefixes(first, last gtid.Sequence) (prefixes []string) {
	if first == 0 {
		return []string{""}
	}
	digitCount := 20
	for ; last >= first+10; digitCount-- {
		first, last = first/10, last/10
	}
	for ; first <= last; first++ {
		prefixes = append(prefixes, fmt.Sprintf("%0*d", digitCount, first))
	}
	return prefixes
}
