package command_test

import (
	"maps"
	"strings"
	"testing"

	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/command/commandtest"
)

// loseHeaderWrite runs request, and then restores the earlier header of the key c.
func loseHeaderWrite(t *testing.T, connection *commandtest.Connection, request string) {
	header := connection.Store.Keys["c"]
	execute(t, connection, strings.Fields(request)...)
	connection.Store.Keys["c"] = header
}

func TestDamagedHashGivesWellFormedReplies(t *testing.T) {
	for request, expected := range map[string]string{"HSET c b 1 c 1": "*4 1 1 1 1", "HDEL c a": "*1 1"} {
		connection := newConnection()
		execute(t, connection, strings.Fields("HSET c a 1 z 1")...)
		loseHeaderWrite(t, connection, request)
		expectReply(t, connection, "HVALS c", expected)
	}
}

func TestCheckCollectionDescribesDamage(t *testing.T) {
	for _, testCase := range [][3]string{
		{"SET c 1", "GET c", ""},
		{"HSET c a 1 b 2", "HSET c a 2", ""},
		{"ZADD c -inf a 2 b 3 c inf d", "ZADD c 2.5 b", ""},
		{"HSET c a 1", "HSET c b 1", "count=1 but member_count=2"},
		{"ZADD c 1 a 2 b", "DEL c", "count=2 but member_count=0"},
		{"ZADD c 1 a 2 b", "ZADD c 3 b", "its ranges disagree"},
	} {
		connection := newConnection()
		execute(t, connection, strings.Fields(testCase[0])...)
		loseHeaderWrite(t, connection, testCase[1])
		damage, err := command.CheckCollection(connection.Store.Keys["c"], connection.Store.IterateElements)
		if expected := testCase[2]; err != nil || !strings.HasPrefix(damage, expected) || (damage == "") != (expected == "") {
			t.Errorf("%q: damage=%q error=%v", testCase, damage, err)
		}
	}
}

func TestCheckCollectionFindsLeftoverScoreKey(t *testing.T) {
	connection := newConnection()
	execute(t, connection, strings.Fields("ZADD c 1 a 2 b 3 c")...)
	elements := maps.Clone(connection.Store.Elements)
	execute(t, connection, strings.Fields("ZADD c 2.5 b")...)
	maps.Copy(connection.Store.Elements, elements)
	if damage, err := command.CheckCollection(connection.Store.Keys["c"], connection.Store.IterateElements); damage == "" || err != nil {
		t.Errorf("damage=%q error=%v, expected damage", damage, err)
	}
}
