package datadir

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/base/fsutil/crashtest"
	"example.com/cascade/internal/model/shard"
)

var (
	savedState   = shard.DurableState{Incarnation: "first", BootCounter: 3, PromisedEpoch: 7, StoreID: "store", Errant: true}
	rebuiltState = shard.DurableState{BootCounter: 3, PromisedEpoch: 7, StoreID: "store"}
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newOptions(fileSystem vfs.FS) Options {
	return Options{FS: fileSystem, Path: "/data", ClusterID: "cluster", Shard: 1, NodeID: "node", MachineID: "machine"}
}

func openDirectory(t *testing.T, options Options) *Directory {
	t.Helper()
	directory, err := Open(options)
	requireNoError(t, err)
	return directory
}

// writeData gives layout a log and a storage that each hold label.
func writeData(t *testing.T, layout Layout, label string) {
	t.Helper()
	for _, name := range dataNames {
		requireNoError(t, fsutil.CreateDirectory(layout.FS, layout.join(name)))
		requireNoError(t, fsutil.WriteFile(layout.FS, layout.join(name, "label"), []byte(label)))
	}
}

// readData returns the labels of layout's log and storage.
func readData(layout Layout) string {
	logLabel, _ := fsutil.ReadFile(layout.FS, layout.join(logName, "label"))
	storageLabel, _ := fsutil.ReadFile(layout.FS, layout.join(storageName, "label"))
	return string(logLabel) + "," + string(storageLabel)
}

func createUsedDirectory(t *testing.T, options Options) {
	t.Helper()
	directory := openDirectory(t, options)
	requireNoError(t, directory.SaveState(savedState))
	writeData(t, directory.Layout, "old")
	writeData(t, Layout{options.FS, directory.StagingPath()}, "new")
	requireNoError(t, directory.Close())
}

func TestOpenChecksIdentity(t *testing.T) {
	withoutIncarnation := savedState
	withoutIncarnation.Incarnation = ""
	movedState := savedState
	movedState.MovedFrom = "machine"
	testCases := []struct {
		name          string
		change        func(*Options)
		expectedState shard.DurableState
		expectedData  string
	}{
		{"unchanged", func(*Options) {}, savedState, "old,old"},
		{"renamed", func(o *Options) {
			requireNoError(t, os.Rename(o.Path, o.Path+"-renamed"))
			o.Path += "-renamed"
		}, savedState, "old,old"},
		{"copied", func(o *Options) {
			requireNoError(t, os.CopyFS(o.Path+"-copy", os.DirFS(o.Path)))
			o.Path += "-copy"
		}, withoutIncarnation, "old,old"},
		{"other node", func(o *Options) { o.NodeID = "other" }, withoutIncarnation, "old,old"},
		{"other machine", func(o *Options) { o.MachineID = "other" }, movedState, "old,old"},
		{"other machine, confirmed", func(o *Options) { o.MachineID, o.StoppedMachineIDs = "other", "machine" }, savedState, "old,old"},
		{"other machine, stale confirmation", func(o *Options) { o.MachineID, o.StoppedMachineIDs = "other", "earlier" }, movedState, "old,old"},
		{"other shard", func(o *Options) { o.Shard = 2 }, shard.DurableState{}, ","},
		{"other cluster", func(o *Options) { o.ClusterID = "other" }, shard.DurableState{}, ","},
		{"no identity", func(o *Options) { requireNoError(t, os.Remove(o.Path+"/identity")) }, shard.DurableState{}, ","},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			options := newOptions(vfs.Default)
			options.Path = filepath.Join(t.TempDir(), "data")
			createUsedDirectory(t, options)
			testCase.change(&options)
			directory := openDirectory(t, options)
			if directory.State() != testCase.expectedState || readData(directory.Layout) != testCase.expectedData {
				t.Fatalf("got state=%+v data=%s", directory.State(), readData(directory.Layout))
			}
			quarantined := readData(Layout{options.FS, directory.join(quarantineName, "000001-foreign")})
			if (quarantined == "old,old") != (testCase.expectedData == ",") {
				t.Fatalf("quarantine has data=%s", quarantined)
			}
			requireNoError(t, directory.SaveState(savedState))
			requireNoError(t, directory.Close())
			reopened := openDirectory(t, options)
			defer reopened.Close()
			if reopened.State() != savedState {
				t.Fatalf("second Open gave state=%+v", reopened.State())
			}
		})
	}
}

func TestCloneIsToldFromRestart(t *testing.T) {
	type machine struct{ machineID, firmwareID, bootID string }
	for name, testCase := range map[string]struct {
		first, second     machine
		expectedMovedFrom string
	}{
		"reboot":                           {machine{"m", "f", "b1"}, machine{"m", "f", "b2"}, ""},
		"reboot without a firmware ID":     {machine{"m", "", "b1"}, machine{"m", "", "b2"}, ""},
		"clone with the machine ID":        {machine{"m", "f1", "b1"}, machine{"m", "f2", "b2"}, "f1"},
		"upgrade":                          {machine{"m", "", "b1"}, machine{"m", "f", "b1"}, ""},
		"container on the same hardware":   {machine{"", "f", "b1"}, machine{"", "f", "b2"}, ""},
		"container within one boot":        {machine{"", "", "b1"}, machine{"", "", "b1"}, ""},
		"container on an unknown hardware": {machine{"", "", "b1"}, machine{"", "", "b2"}, "b1"},
	} {
		options := newOptions(vfs.NewMem())
		options.MachineID = ""
		startOn := func(m machine) shard.DurableState {
			for path, id := range map[string]string{machineIDPath: m.machineID, firmwareIDPath: m.firmwareID, bootIDPath: m.bootID} {
				requireNoError(t, fsutil.CreateDirectory(options.FS, filepath.Dir(path)))
				requireNoError(t, fsutil.WriteFile(options.FS, path, []byte(id+"\n")))
			}
			directory := openDirectory(t, options)
			defer directory.Close()
			return directory.State()
		}
		if startOn(testCase.first); startOn(testCase.second).MovedFrom != testCase.expectedMovedFrom {
			t.Errorf("%s: moved_from=%q; expected %q", name, startOn(testCase.second).MovedFrom, testCase.expectedMovedFrom)
		}
	}
}

func TestOpenRefusesLockedDirectory(t *testing.T) {
	options := newOptions(vfs.NewMem())
	openDirectory(t, options)
	if _, err := Open(options); err == nil {
		t.Fatal("second Open succeeded")
	}
}

func TestStateSurvivesOneCorruptCopy(t *testing.T) {
	for _, testCase := range []struct {
		corrupt  []string
		expected shard.DurableState
	}{{stateNames[:1], savedState}, {stateNames[1:], savedState}, {stateNames[:], shard.DurableState{}}} {
		disk := vfs.NewMem()
		createUsedDirectory(t, newOptions(disk))
		for _, name := range testCase.corrupt {
			contents, err := disk.UnsafeGetFileDataBuffer("/data/" + name)
			requireNoError(t, err)
			contents[50] ^= 1
		}
		if actual := openDirectory(t, newOptions(disk)).State(); actual != testCase.expected {
			t.Errorf("with corrupt=%v got state=%+v, expected %+v", testCase.corrupt, actual, testCase.expected)
		}
	}
}

// After a crash at any point, an operation has had either no effect or its whole effect.
func TestCrashAtEveryOperation(t *testing.T) {
	type outcome struct {
		state             shard.DurableState
		data, quarantined string
	}
	testCases := []struct {
		name, quarantineEntry string
		operation             func(*Directory) error
		expected              outcome
	}{
		{"save", "none", func(d *Directory) error { return d.SaveState(rebuiltState) }, outcome{rebuiltState, "old,old", ","}},
		{"install", "none", func(d *Directory) error { return d.InstallStaging(false) }, outcome{rebuiltState, "new,new", ","}},
		{"audit", "000001-errant", func(d *Directory) error { return d.InstallStaging(true) }, outcome{rebuiltState, "new,new", "old,"}},
		{"quarantine", "000001-corrupt", func(d *Directory) error { return d.Quarantine("test") }, outcome{rebuiltState, ",", "old,old"}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			recoverOutcome := func(crashed *vfs.MemFS) outcome {
				d := openDirectory(t, newOptions(crashed))
				return outcome{d.State(), readData(d.Layout), readData(Layout{crashed, d.join(quarantineName, testCase.quarantineEntry)})}
			}
			for seed := range uint64(10) {
				disk := vfs.NewCrashableMem()
				createUsedDirectory(t, newOptions(disk))
				directory := openDirectory(t, newOptions(crashtest.Wrap(disk, rand.New(rand.NewPCG(seed, 0)), func(crashed *vfs.MemFS) {
					if actual := recoverOutcome(crashed); actual != testCase.expected && actual != (outcome{savedState, "old,old", ","}) {
						t.Fatalf("a crash left %+v", actual)
					}
				})))
				requireNoError(t, testCase.operation(directory))
				if actual := recoverOutcome(disk.CrashClone(vfs.CrashCloneCfg{})); actual != testCase.expected {
					t.Fatalf("a crash after the operation left %+v, expected %+v", actual, testCase.expected)
				}
			}
		})
	}
}

func TestCrashNeverAdoptsForeignData(t *testing.T) {
	for seed := range uint64(10) {
		disk := vfs.NewCrashableMem()
		foreign := newOptions(disk)
		foreign.ClusterID = "other"
		createUsedDirectory(t, foreign)
		openDirectory(t, newOptions(crashtest.Wrap(disk, rand.New(rand.NewPCG(seed, 0)), func(crashed *vfs.MemFS) {
			if d := openDirectory(t, newOptions(crashed)); d.State() != (shard.DurableState{}) || readData(d.Layout) != "," {
				t.Fatalf("a crash left state=%+v data=%s", d.State(), readData(d.Layout))
			}
		})))
	}
}

func TestCrashWhileReplacingStorageKeepsLogAndState(t *testing.T) {
	for seed := range uint64(10) {
		disk := vfs.NewCrashableMem()
		createUsedDirectory(t, newOptions(disk))
		directory := openDirectory(t, newOptions(crashtest.Wrap(disk, rand.New(rand.NewPCG(seed, 0)), func(crashed *vfs.MemFS) {
			d := openDirectory(t, newOptions(crashed))
			data := readData(d.Layout)
			if d.State() != savedState || data != "old,old" && data != "old,new" && (data != "old," || !d.IsStorageRemoved()) {
				t.Fatalf("a crash left state=%+v data=%s is_storage_removed=%t", d.State(), data, d.IsStorageRemoved())
			}
		})))
		requireNoError(t, directory.InstallStagedStorage())
		if data := readData(directory.Layout); data != "old,new" || directory.IsStorageRemoved() {
			t.Fatalf("data=%s is_storage_removed=%t, expected the old log and the new storage", data, directory.IsStorageRemoved())
		}
	}
}
