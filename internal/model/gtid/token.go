package gtid

import (
	"fmt"
	"strconv"
	"strings"
)

// Token names a committed transaction of one shard.
type Token struct {
	Shard int
	GTID
}

// ParseToken reads a token in the form "shard:epoch:sequence".
func ParseToken(text string) (Token, error) {
	shardText, gtidText, _ := strings.Cut(text, ":")
	shard, shardErr := strconv.ParseUint(shardText, 10, 16)
	id, gtidErr := Parse(gtidText)
	if shardErr != nil || gtidErr != nil {
		return Token{}, fmt.Errorf("parse token=%.64q: %w: expected shard:epoch:sequence", text, ErrSyntax)
	}
	return Token{int(shard), id}, nil
}

// Append appends "shard:epoch:sequence" to buffer.
func (t Token) Append(buffer []byte) []byte {
	return t.GTID.Append(append(strconv.AppendInt(buffer, int64(t.Shard), 10), ':'))
}

func (t Token) String() string { return string(t.Append(nil)) }
