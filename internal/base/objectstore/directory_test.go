package objectstore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestDirectoryRemovesOnlyAbandonedTemporaryFiles(t *testing.T) {
	root := t.TempDir()
	store := directoryStore{root, time.Now()}
	ages := map[string]time.Duration{"abandoned.tmp": time.Hour, "active.tmp": -time.Hour, "complete": time.Hour}
	for name, age := range ages {
		path, modifiedAt := filepath.Join(root, name), store.openedAt.Add(-age)
		if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Chtimes(path, modifiedAt, modifiedAt)); err != nil {
			t.Fatal(err)
		}
	}
	if err := store.DeleteUnfinished(t.Context(), "."); err != nil {
		t.Fatal(err)
	}
	for name := range ages {
		if _, err := os.Stat(filepath.Join(root, name)); os.IsNotExist(err) != (name == "abandoned.tmp") {
			t.Errorf("name=%s has error=%v", name, err)
		}
	}
}
