package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"example.com/cascade/internal/tools/exporter"
)

const editedExportAdvice = "if you have edited the export, move its " + exporter.ManifestName + " away"

// isExportFile reports whether path has the name that an export gives its file of kind, "accounts" or "payments".
func isExportFile(path, kind string) bool {
	return strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)) == kind
}

// readManifest returns nil unless the accounts file is part of an export. It refuses one whose balances lack some amounts.
func readManifest(accountsPath string) (*exporter.Manifest, error) {
	path := filepath.Join(filepath.Dir(accountsPath), exporter.ManifestName)
	text, err := os.ReadFile(path)
	if !isExportFile(accountsPath, "accounts") || errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var manifest exporter.Manifest
	if err == nil {
		err = json.Unmarshal(text, &manifest)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("read file=%s: %w; move it away if it is not that of an export", path, err)
	case len(manifest.Tokens) == 0:
		return nil, nil
	case manifest.PendingCount > 0:
		return nil, fmt.Errorf("file=%s has pending_count=%d: the amounts of those payments are in no balance, so an import would lose them; stop the payments, and export again", path, manifest.PendingCount)
	default:
		return &manifest, nil
	}
}

// checkExportedRowCount compares a file with the manifest, which shows one that was cut off.
func checkExportedRowCount(rowCount, expectedCount int64) error {
	if rowCount != expectedCount {
		return fmt.Errorf("it has row_count=%d, and %s lists %d; %s", rowCount, exporter.ManifestName, expectedCount, editedExportAdvice)
	}
	return nil
}
