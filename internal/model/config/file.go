package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"go.yaml.in/yaml/v3"
)

// Load reads and validates the cluster file at path. Relative paths inside it
// are resolved against its directory. An error names the file, line, key and value.
func Load(path string) (*Cluster, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	return parse(path, contents)
}

func parse(path string, contents []byte) (*Cluster, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	cluster := NewCluster()
	lines, err := decodeFile(path, contents, cluster)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(cluster.expandHosts(path, lines), cluster.expandSpareHosts(path, lines)); err != nil {
		return nil, err
	}
	for _, listener := range cluster.listListeners() {
		if listener.endpoint.Listen == "" {
			listener.endpoint.Listen = listener.endpoint.Address
		}
	}
	cluster.resolvePaths(filepath.Dir(absolutePath))
	if err := cluster.validate(path, lines); err != nil {
		return nil, err
	}
	return cluster, nil
}

// DecodeFile reads another YAML file into the struct that target points to, as
// strictly as Load and with the same kind of errors.
func DecodeFile(path string, target any) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	_, err = decodeFile(path, contents, target)
	return err
}

// decodeFile returns the line number of every key that it decoded.
func decodeFile(path string, contents []byte, target any) (map[string]int, error) {
	parser := yaml.NewDecoder(bytes.NewReader(contents))
	var document, extraDocument yaml.Node
	if err := parser.Decode(&document); errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: the file is empty", path)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w (YAML allows only plain spaces for indentation and after a colon)", path, err)
	}
	if err := parser.Decode(&extraDocument); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: expected one YAML document, found more", path)
	}
	decoder := decoder{path: path, lines: make(map[string]int)}
	return decoder.lines, decoder.decodeValue("", document.Content[0], reflect.ValueOf(target).Elem())
}

// Create writes a new cluster file at path. It leaves none if the cluster is invalid.
func (c *Cluster) Create(path string) error {
	contents, err := encode(c)
	if err != nil {
		return err
	}
	if _, err := parse(path, contents); err != nil {
		return fmt.Errorf("the cluster file would be invalid: %w", err)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, contents, 0o600)
}

// AppendSecurity adds a security section to a cluster file that has none,
// keeping the file's comments and layout.
func AppendSecurity(path string, security Security) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	section, err := encode(map[string]Security{"security": security})
	if err != nil {
		return err
	}
	contents = slices.Concat(bytes.TrimRight(contents, "\n"), []byte("\n"), section)
	if _, err := parse(path, contents); err != nil {
		return fmt.Errorf("cannot append the security section: %w; add it by hand:\n%s", err, section)
	}
	return os.WriteFile(path, contents, 0o600)
}

func encode(value any) ([]byte, error) {
	var contents bytes.Buffer
	encoder := yaml.NewEncoder(&contents)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(value), encoder.Close()); err != nil {
		return nil, fmt.Errorf("encode cluster file: %w", err)
	}
	return contents.Bytes(), nil
}
