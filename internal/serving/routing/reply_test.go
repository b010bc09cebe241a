package routing

import (
	"fmt"
	"testing"
)

// DecodeReply depends on valkey-go's cache encoding, which an upgrade of that library may change.
func TestDecodeReply(t *testing.T) {
	for encoded, expected := range map[string]string{
		"+OK\r\n":                              `"OK" <nil>`,
		":-7\r\n":                              `-7 <nil>`,
		",-1\r\n":                              `-1 <nil>`,
		"$4\r\na\r\nb\r\n":                     `"a\r\nb" <nil>`,
		"$0\r\n\r\n":                           `"" <nil>`,
		"$-1\r\n":                              `<nil> valkey nil message`,
		"*-1\r\n":                              `<nil> valkey nil message`,
		"_\r\n":                                `<nil> valkey nil message`,
		"-CONFLICT text\r\n":                   `<nil> CONFLICT text`,
		"*3\r\n*0\r\n_\r\n~1\r\n:1\r\n":        `[]interface {}{[]interface {}{}, interface {}(nil), []interface {}{1}} <nil>`,
		"%1\r\n$3\r\nkey\r\n*1\r\n$1\r\nv\r\n": `map[string]interface {}{"key":[]interface {}{"v"}} <nil>`,
	} {
		value, err := DecodeReply([]byte(encoded)).ToAny()
		if actual := fmt.Sprintf("%#v %v", value, err); actual != expected {
			t.Errorf("DecodeReply(%q) = %s, expected %s", encoded, actual, expected)
		}
	}
}
