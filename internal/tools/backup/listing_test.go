package backup

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/base/objectstore/s3test"
	"example.com/cascade/internal/model/gtid"
)

func TestSequencePrefixesCoverTheirRangeOnce(t *testing.T) {
	for _, bounds := range [][2]gtid.Sequence{{1, 1}, {1, 10}, {1, 11}, {95, 104}, {99, 1000}, {999_990, 1_000_200}, {123, 45_678}, {8, 7}} {
		prefixes := listSequencePrefixes(bounds[0], bounds[1])
		if len(prefixes) > 10 || !slices.IsSorted(prefixes) {
			t.Errorf("bounds=%v have prefixes=%q, expected at most 10 in order", bounds, prefixes)
		}
		for sequence := bounds[0]; sequence <= bounds[1]; sequence++ {
			name := fmt.Sprintf(chunkNameFormat, sequence, sequence)
			if matches := slices.DeleteFunc(slices.Clone(prefixes), func(prefix string) bool { return !strings.HasPrefix(name, prefix) }); len(matches) != 1 {
				t.Fatalf("name=%s matches prefixes=%q, expected one of %q", name, matches, prefixes)
			}
		}
	}
}

func TestObjectsOfOtherToolsAreNeitherReadNorDeleted(t *testing.T) {
	f := newLogFixture(t, s3test.Start(t))
	var foreignNames []string
	for _, directory := range []string{filesDirectory, logDirectory, snapshotsDirectory, generationsDirectory} {
		name := f.findLargestObject(directory)
		contents, err := f.repository.readBytes(t.Context(), name)
		require(t, err)
		parent, base := path.Split(name)
		for foreignName, contents := range map[string][]byte{
			name + ".bak": contents, parent + "old/" + base: nil, parent + ".DS_Store": {1}, parent + "000009.json.part": nil,
		} {
			require(t, f.repository.Store.Put(t.Context(), foreignName, int64(len(contents)), bytes.NewReader(contents)))
			foreignNames = append(foreignNames, foreignName)
		}
	}
	f.requireRestore(Target{}, newGTID(1, 80))
	f.Commit(1, 500)
	f.backUp()
	f.prune(0)
	f.requireRestore(Target{}, newGTID(1, 580))
	if catalog, err := f.repository.ReadCatalog(t.Context()); err != nil || len(catalog.Damage) > 0 || len(catalog.Generations) != 1 {
		t.Errorf("catalog=%+v with error %v, expected one generation without damage", catalog, err)
	}
	for _, name := range foreignNames {
		if _, err := f.repository.readBytes(t.Context(), name); err != nil {
			t.Error(err)
		}
	}
}
