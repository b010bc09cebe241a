package gtid

import (
	"errors"
	"testing"
)

func TestCompare(t *testing.T) {
	testCases := []struct {
		name     string
		a, b     GTID
		expected int
	}{
		{"equal", GTID{2, 5}, GTID{2, 5}, 0},
		{"sequence decides within an epoch", GTID{2, 5}, GTID{2, 6}, -1},
		{"epoch outranks sequence", GTID{3, 1}, GTID{2, 900}, 1},
		{"zero precedes everything", GTID{}, GTID{1, 1}, -1},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			a, b := testCase.a, testCase.b
			if a.Compare(b) != testCase.expected || b.Compare(a) != -testCase.expected {
				t.Errorf("%s.Compare(%s) = %d and the reverse %d; expected %d", a, b, a.Compare(b), b.Compare(a), testCase.expected)
			}
		})
	}
}

func TestParseToken(t *testing.T) {
	testCases := []struct {
		text          string
		expectedToken Token
		expectedError error
	}{
		{"7:2:900", Token{7, GTID{2, 900}}, nil},
		{"0:0:0", Token{}, nil},
		{"65535:1:18446744073709551615", Token{65535, GTID{1, 1<<64 - 1}}, nil},
		{"65536:1:1", Token{}, ErrSyntax},
		{"0:1:18446744073709551616", Token{}, ErrSyntax},
		{"", Token{}, ErrSyntax},
		{"1:2", Token{}, ErrSyntax},
		{"1:2:3:4", Token{}, ErrSyntax},
		{"-1:2:3", Token{}, ErrSyntax},
		{"1:+2:3", Token{}, ErrSyntax},
		{"1:2:3 ", Token{}, ErrSyntax},
	}
	for _, testCase := range testCases {
		token, err := ParseToken(testCase.text)
		if token != testCase.expectedToken || !errors.Is(err, testCase.expectedError) {
			t.Errorf("ParseToken(%q) = %s, %v; expected %s, %v", testCase.text, token, err, testCase.expectedToken, testCase.expectedError)
		}
	}
}

// FuzzParseToken covers Parse too, which reads the token's last two fields.
func FuzzParseToken(f *testing.F) {
	for _, text := range []string{"7:2:900", "007:02:0", "1:2", "::", "0:1:18446744073709551616"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		token, err := ParseToken(text)
		if err != nil {
			requireShortSyntaxError(t, err)
			return
		}
		if reparsed, err := ParseToken(token.String()); err != nil || reparsed != token {
			t.Errorf("ParseToken(%q) = %s, %v; expected the same token", token, reparsed, err)
		}
	})
}

// requireShortSyntaxError also checks that the message does not echo a long input.
func requireShortSyntaxError(t *testing.T, err error) {
	t.Helper()
	const maxMessageSize = 1024
	if !errors.Is(err, ErrSyntax) || len(err.Error()) > maxMessageSize {
		t.Errorf("error=%v; expected ErrSyntax in at most %d bytes", err, maxMessageSize)
	}
}
