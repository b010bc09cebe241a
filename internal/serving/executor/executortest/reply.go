package executortest

import (
	"bufio"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// ReadReply reads one RESP reply and formats it for comparison: an error starts
// with "-", an aggregate is in brackets, and a missing value is "nil".
func ReadReply(input *bufio.Reader) (string, error) {
	line, err := input.ReadString('\n')
	if err != nil {
		return "", err
	}
	kind, text := line[0], strings.TrimSuffix(line[1:], "\r\n")
	count, _ := strconv.Atoi(text) // Only the kinds that have a count use it.
	switch {
	case kind == '-':
		return "-" + text, nil
	case kind == '_', count < 0 && kind != ':':
		return "nil", nil
	case kind == '$':
		value := make([]byte, count+2)
		_, err := io.ReadFull(input, value)
		return string(value[:count]), err
	case kind == '%':
		count *= 2
	case kind != '*' && kind != '~':
		return text, nil
	}
	items := make([]string, count)
	for index := range items {
		if items[index], err = ReadReply(input); err != nil {
			return "", err
		}
	}
	return "[" + strings.Join(items, " ") + "]", nil
}

// CheckReplies fails the test unless the replies are the expected ones. An
// expected error need only be a prefix.
func CheckReplies(t *testing.T, replies []string, expected ...string) {
	t.Helper()
	if !slices.EqualFunc(replies, expected, func(reply, expected string) bool {
		return reply == expected || strings.HasPrefix(expected, "-") && strings.HasPrefix(reply, expected)
	}) {
		t.Fatalf("replies = %.200q, expected %.200q", replies, expected)
	}
}
