// Package layout_test enforces the direction of imports between package groups.
package layout_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	internalDirectory = "../../internal/"
	importPrefix      = `"example.com/cascade/internal/`
)

// groups lists the directories of internal/. A group imports only itself and earlier groups.
var groups = []string{"base", "model", "disk", "replication", "control", "serving", "node", "tools", "devtools", "cli", "testing"}

func findGroupIndex(relativePath string) int {
	group, _, _ := strings.Cut(strings.TrimSuffix(relativePath, `"`), "/")
	return slices.Index(groups, group)
}

func TestGroupsImportOnlyEarlierGroups(t *testing.T) {
	importCount := 0
	err := filepath.WalkDir(internalDirectory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		groupIndex := findGroupIndex(strings.TrimPrefix(path, internalDirectory))
		if groupIndex < 0 {
			t.Errorf("file=%s is in none of the groups %v", path, groups)
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			imported, isInternal := strings.CutPrefix(spec.Path.Value, importPrefix)
			if !isInternal {
				continue
			}
			importCount++
			if findGroupIndex(imported) > groupIndex {
				t.Errorf("file=%s imports %s, which is in a later group of %v", path, spec.Path.Value, groups)
			}
		}
		return nil
	})
	if err != nil || importCount == 0 {
		t.Fatalf("walk %s: import_count=%d, error=%v", internalDirectory, importCount, err)
	}
}
