//go:build mutants

package simulator

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	mutantSeedCount           = flag.Int("mutant-seed-count", 5000, "number of seeds within which a mutant that no scenario catches must fail")
	redundantSeedCount        = flag.Int("redundant-seed-count", 200, "number of seeds that a redundant mutant must pass")
	redundantClusterSeedCount = flag.Int("redundant-cluster-seed-count", 10, "number of seeds of each test of several shards that a redundant mutant must pass")
)

// mutant is an entry of testdata/mutants.txt, which describes the format.
type mutant struct {
	name        string
	isRedundant bool
	// testName and testPackage are empty if random seeds must catch the mutant.
	testName, testPackage string
	// seedTestName is the test of those seeds.
	seedTestName string
	edits        []edit
}

type edit struct{ path, oldText, newText string }

func readMutants(t *testing.T, listPath string) []*mutant {
	contents, err := os.ReadFile(listPath)
	if err != nil {
		t.Fatal(err)
	}
	var mutants []*mutant
	var current *mutant
	var path, previousKeyword string
	for line := range strings.Lines(string(contents)) {
		keyword, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		switch keyword {
		case "", "#":
		case "mutant":
			name, _, _ := strings.Cut(text, ":")
			current = &mutant{name: name, seedTestName: "TestSeeds"}
			mutants = append(mutants, current)
		case "redundant":
			current.isRedundant = true
		case "test":
			current.testName, current.testPackage, _ = strings.Cut(text, " ")
		case "seeds":
			current.seedTestName = text
		case "file":
			path = text
		case "-":
			if previousKeyword != "-" {
				current.edits = append(current.edits, edit{path: path})
			}
			current.edits[len(current.edits)-1].oldText += " " + text
		case "+":
			if previousKeyword == "+" {
				text = "\n" + text
			}
			current.edits[len(current.edits)-1].newText += text
		default:
			t.Fatalf("parse mutants: unknown keyword in line=%q", line)
		}
		previousKeyword = keyword
	}
	return mutants
}

// writeOverlay writes the edited files, and returns the argument for -overlay.
func (m *mutant) writeOverlay(t *testing.T) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for index, e := range m.edits {
		original, err := filepath.Abs(filepath.Join("..", "..", e.path))
		if err != nil {
			t.Fatal(err)
		}
		source, err := os.ReadFile(cmp.Or(replacements[original], original))
		if err != nil {
			t.Fatal(err)
		}
		pattern := regexp.MustCompile(strings.Join(strings.Fields(regexp.QuoteMeta(e.oldText)), `\s+`))
		if count := len(pattern.FindAll(source, -1)); count != 1 {
			t.Fatalf("text=%q occurs %d times in path=%s, expected once; update the mutant in testdata", e.oldText, count, e.path)
		}
		replacements[original] = filepath.Join(directory, fmt.Sprint(index, ".go"))
		writeFile(t, replacements[original], pattern.ReplaceAllLiteral(source, []byte(e.newText)))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(directory, "overlay.json")
	writeFile(t, path, overlay)
	return path
}

func writeFile(t *testing.T, path string, contents []byte) {
	if err := os.WriteFile(path, contents, 0o600); err != nil {
		t.Fatal(err)
	}
}

// findFailure runs the tests on the mutant, and returns the first failure, or "".
func (m *mutant) findFailure(t *testing.T) string {
	binary, directory := filepath.Join(t.TempDir(), "mutant.test"), filepath.Join("..", "..", cmp.Or(m.testPackage, "testing/simulator"))
	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-ldflags=-s", "-overlay", m.writeOverlay(t), "-o", binary, directory)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build mutant: %v\n%s", err, output)
	}
	switch {
	case m.isRedundant:
		const clusterTests = "ClusterSeeds|LossSeeds|LegRetrySeeds|LimitSeeds|Account.*Seeds|ImposedForkSeeds|Split.*Seeds"
		return cmp.Or(
			runTests(t, binary, directory, "-test.skip=Replays|"+clusterTests, "-scenario-seed-count=1", fmt.Sprint("-seed-count=", *redundantSeedCount)),
			runTests(t, binary, directory, "-test.run="+clusterTests, fmt.Sprint("-seed-count=", *redundantClusterSeedCount)))
	case m.testName != "":
		return runTests(t, binary, directory, "-test.run="+m.testName)
	}
	return runTests(t, binary, directory, "-test.run="+m.seedTestName, "-max-failures=1", "-safety-only", fmt.Sprint("-seed-count=", *mutantSeedCount))
}

// runTests returns the first failure, or "".
func runTests(t *testing.T, binary, directory string, arguments ...string) string {
	run := exec.CommandContext(t.Context(), binary, append(arguments, "-test.failfast")...)
	run.Dir, run.Env = directory, append(os.Environ(), "RAPID_NOFAILFILE=true")
	output, err := run.CombinedOutput()
	if err == nil {
		return ""
	}
	failure := regexp.MustCompile(`--- FAIL: (\S+)(?s:.*?)\.go:\d+: (.{1,120})`).FindSubmatch(output)
	if failure == nil {
		t.Fatalf("run mutant: %v\n%s", err, output)
	}
	return fmt.Sprintf("%s %s", failure[1], failure[2])
}

func TestMutants(t *testing.T) {
	paths, err := filepath.Glob("testdata/*mutants.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("find the lists of mutants: paths=%q error=%v", paths, err)
	}
	var mutants []*mutant
	for _, path := range paths {
		mutants = append(mutants, readMutants(t, path)...)
	}
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			switch failure := m.findFailure(t); {
			case failure == "" && !m.isRedundant:
				t.Errorf("mutant=%s passes every test", m.name)
			case failure != "" && m.isRedundant:
				t.Errorf("mutant=%s is listed as redundant, but fails %s", m.name, failure)
			default:
				t.Logf("%s: %s", m.name, cmp.Or(failure, "redundant"))
			}
		})
	}
}
