package command_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestCostOfMatchIsBounded(t *testing.T) {
	connection := newConnection()
	for index := range 20 {
		execute(t, connection, "HSET", "h", fmt.Sprint(strings.Repeat("a", 32_000), index), "1")
	}
	expectReply(t, connection, "HSCAN h 0 COUNT 100 MATCH *"+strings.Repeat("a", 254)+"b", "-ERR MATCH exceeds the limit...")
	expectReply(t, connection, "HSCAN h 0 COUNT 100 MATCH *b", "*2 0 *0")
}
