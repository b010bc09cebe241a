package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestPrintedErrorHasNoControlCharacters(t *testing.T) {
	if actual, expected := formatError(errors.New("key=\x1b[2Ja\nsecond line")), "key= [2Ja\nsecond line"; actual != expected {
		t.Errorf("text=%q, expected %q", actual, expected)
	}
}

func TestConnectErrorNamesItsUsualCause(t *testing.T) {
	for expected, err := range map[string]error{"--ca-file": fmt.Errorf("read: %w", io.EOF), "gateway": errors.New("unknown command 'CASCADE.ROUTE'")} {
		if actual := explainConnectError(err, false); !strings.Contains(actual.Error(), expected) {
			t.Errorf("error=%v, expected a mention of %s", actual, expected)
		}
	}
}
