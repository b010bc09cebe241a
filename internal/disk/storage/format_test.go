package storage

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"example.com/cascade/internal/model/shard"
)

var writeFixture = flag.Bool("write-fixture", false, "create the fixture of the current format version in testdata")

// Every release must open the directories of earlier ones. A change of format
// takes a new version and a new fixture, and leaves the old fixtures in place.
func TestOpenEveryFormatVersion(t *testing.T) {
	t.Parallel()
	if fixtures, err := filepath.Glob("testdata/version*"); err != nil || len(fixtures) > int(maxDirectoryVersion) {
		t.Fatalf("fixtures=%v error=%v, expected none above version=%d", fixtures, err, maxDirectoryVersion)
	}
	for version := shard.FormatVersion1; version <= maxDirectoryVersion; version++ {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) { testFixture(t, version) })
	}
}

func testFixture(t *testing.T, version shard.FormatVersion) {
	fixture := filepath.Join("testdata", fmt.Sprint("version", version))
	options := newTestOptions(nil, 0)
	options.Directory, options.GetFormatVersion = t.TempDir(), func() shard.FormatVersion { return version }
	load, expected := newWorkload(7, 300), newModel()
	load.hasExpiry = version >= shard.FormatVersion2
	load.isFixture = true
	for index := range 150 {
		if version >= shard.FormatVersion3 && index == 10 {
			load.startTimedWrites()
		}
		expected.applyFrame(load.generateFrame())
	}
	if *writeFixture && version == maxDirectoryVersion {
		engine := openEngine(t, options)
		requireNoError(t, engine.Apply(load.log))
		waitUntilCompacted(t, engine)
		_, err := engine.Export(fixture)
		requireNoError(t, errors.Join(err, engine.Close()))
		return
	}
	load.isFixture = false
	requireNoError(t, os.CopyFS(options.Directory, os.DirFS(fixture)))
	engine := openEngine(t, options)
	requireNoError(t, load.compareEngine(t, engine, expected))
	load.applyFrames(t, engine, expected, 100)
	requireNoError(t, load.compareEngine(t, engine, expected))
	load.startTimedWrites()
	load.applyFrames(t, engine, expected, 30)
	waitUntilCompacted(t, engine)
	for _, live := range engine.current.Load().disk.runs {
		if !live.hasParity() {
			t.Errorf("run=%s has no parity, expected the conversion to add it", live.file.name)
		}
	}
	requireNoError(t, load.compareEngine(t, engine, expected))
	requireNoError(t, engine.Close())
}
