package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"

	"go.yaml.in/yaml/v3"
)

// Load reads and validates the cluster file at path. Relative paths inside it
// are resolved against its directory. An error names the file, line, key and value.
func Load(path string) (*Cluster, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	contents, err := os.ReadFile(absolutePath)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	cluster := NewCluster()
	lines, err := decodeFile(path, contents, cluster)
	if err != nil {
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
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := parser.Decode(&extraDocument); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: expected one YAML document, found more", path)
	}
	decoder := decoder{path: path, lines: make(map[string]int)}
	return decoder.lines, decoder.decodeValue("", document.Content[0], reflect.ValueOf(target).Elem())
}

// Save writes the cluster file to path.
func (c *Cluster) Save(path string) error {
	var contents bytes.Buffer
	encoder := yaml.NewEncoder(&contents)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(c), encoder.Close()); err != nil {
		return fmt.Errorf("encode cluster file %s: %w", path, err)
	}
	return os.WriteFile(path, contents.Bytes(), 0o600)
}
