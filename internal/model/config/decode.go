package config

import (
	"encoding"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// keyError is a problem with one key of a file.
type keyError struct {
	path    string
	line    int
	key     string
	value   string
	problem string
}

func (e *keyError) Error() string {
	value := e.value
	if strings.Contains(e.key, "password") {
		value = "<redacted>" // It may be a password that was pasted in place of its hash.
	}
	return fmt.Sprintf("%s:%d: %s=%q: %s", e.path, e.line, e.key, value, e.problem)
}

// decoder walks a YAML tree and a Go value together. The YAML library decodes
// the scalars, but its errors name Go types instead of keys.
type decoder struct {
	path  string
	lines map[string]int
}

func (d *decoder) newError(key string, node *yaml.Node, problem string) error {
	if key == "" {
		return fmt.Errorf("%s:%d: %s", d.path, node.Line, problem)
	}
	return &keyError{d.path, node.Line, key, node.Value, problem}
}

func (d *decoder) decodeValue(key string, node *yaml.Node, target reflect.Value) error {
	d.lines[key] = node.Line
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	if endpoint, ok := target.Addr().Interface().(*Endpoint); ok && node.Kind == yaml.ScalarNode {
		endpoint.Address = node.Value
		return nil
	}
	switch {
	case node.Tag == "!!null":
		return d.newError(key, node, "the key has no value; set one or remove the key")
	case target.Kind() == reflect.Struct:
		return d.decodeStruct(key, node, target)
	case target.Kind() == reflect.Slice:
		return d.decodeSlice(key, node, target)
	default:
		return d.decodeScalar(key, node, target)
	}
}

func (d *decoder) decodeStruct(key string, node *yaml.Node, target reflect.Value) error {
	if node.Kind != yaml.MappingNode {
		return d.newError(key, node, "expected a mapping of keys to values")
	}
	// Decoding into a map applies merge keys and refuses duplicate keys.
	var values map[string]yaml.Node
	if err := node.Decode(&values); err != nil {
		return fmt.Errorf("%s: %w", d.path, err)
	}
	fields := make(map[string][]int)
	for _, field := range reflect.VisibleFields(target.Type()) {
		if name, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); name != "" {
			fields[name] = field.Index
		}
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		value, fieldKey := values[name], strings.TrimPrefix(key+"."+name, ".")
		fieldIndex, isKnown := fields[name]
		if !isKnown {
			knownNames := strings.Join(slices.Sorted(maps.Keys(fields)), ", ")
			return d.newError(fieldKey, &value, "unknown key; expected one of "+knownNames)
		}
		if err := d.decodeValue(fieldKey, &value, target.FieldByIndex(fieldIndex)); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) decodeSlice(key string, node *yaml.Node, target reflect.Value) error {
	if node.Kind != yaml.SequenceNode {
		return d.newError(key, node, "expected a list")
	}
	target.Set(reflect.MakeSlice(target.Type(), len(node.Content), len(node.Content)))
	for index, element := range node.Content {
		if err := d.decodeValue(fmt.Sprintf("%s[%d]", key, index), element, target.Index(index)); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) decodeScalar(key string, node *yaml.Node, target reflect.Value) error {
	pointer := target.Addr().Interface()
	if unmarshaler, ok := pointer.(encoding.TextUnmarshaler); ok {
		if err := unmarshaler.UnmarshalText([]byte(node.Value)); err != nil {
			return d.newError(key, node, err.Error())
		}
		return nil
	}
	if target.Kind() != reflect.String && node.Kind == yaml.ScalarNode {
		// Templating tools quote every value, so resolve the type from the text alone.
		node = &yaml.Node{Kind: node.Kind, Value: node.Value, Line: node.Line}
	}
	// The library would truncate 1.5 to 1 and read 010 as 8.
	isMisreadInteger := target.CanInt() && (node.ShortTag() == "!!float" || len(node.Value) > 1 && node.ShortTag() == "!!int" && node.Value[0] == '0')
	if err := node.Decode(pointer); err == nil && !isMisreadInteger && node.ShortTag() != "!!null" {
		return nil
	}
	switch pointer.(type) {
	case *time.Duration:
		return d.newError(key, node, "expected a duration such as 300ms or 10s")
	case *int:
		return d.newError(key, node, "expected an integer without leading zeros")
	case *float64:
		return d.newError(key, node, "expected a number")
	case *bool:
		return d.newError(key, node, "expected true or false")
	default:
		return d.newError(key, node, "expected a string")
	}
}
