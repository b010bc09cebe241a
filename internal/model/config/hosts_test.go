package config

import (
	"bytes"
	"os"
	"strings"
	"testing"
)

func TestHostStandsForOneNodeOfEachShard(t *testing.T) {
	cluster, err := Load("testdata/hosts.yaml")
	if err != nil {
		t.Fatal(err)
	}
	if len(cluster.Nodes) != 3*64+2 {
		t.Errorf("node_count=%d; expected three hosts of 64 shards and one of two", len(cluster.Nodes))
	}
	for id, expected := range map[string]Endpoint{
		"s63-db1":    {"db1:8063", "0.0.0.0:8063"},
		"s1-db2":     {"192.0.2.2:8001", "192.0.2.2:8001"},
		"s0-db3":     {"[2001:db8::3]:21000", "[::]:21000"},
		"s5-reader1": {"read1:8005", "0.0.0.0:8005"},
	} {
		if node, err := cluster.FindNode(id); err != nil || node.Peer != expected || node.DataDirectory != "/var/lib/cascade/"+id {
			t.Errorf("FindNode(%q) = %+v, %v; expected peer=%v", id, node, err, expected)
		}
	}
}

func TestMistakeInHostIsReportedOnceAtItsLine(t *testing.T) {
	contents, err := os.ReadFile("testdata/hosts.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for _, testCase := range []struct{ original, replacement, expected string }{
		{"role: reader", "role: raeder", `:11: hosts[3].role="raeder"`},
		{"[0, 5]", "[0, 64]", `:11: hosts[3].shard="64"`},
		{"address: 192.0.2.2", "address: db1", `:9: hosts[1].client="db1:7000": hosts[0].client has the same value`},
		{"[0, 5]", "[]", `:11: hosts[3].shards="[]"`},
		{"address: 192.0.2.2", `address: "db2:7000"`, `:9: hosts[1].client="[db2:7000]:7000": host="db2:7000" is neither`},
		{"address: 192.0.2.2", "address: 10.0.0.256", `:9: hosts[1].client="10.0.0.256:7000"`},
		{"base_port: 20000", "base_port: 64000", `:10: hosts[2].admin="[2001:db8::3]:66000"`},
	} {
		_, err := parse("hosts.yaml", bytes.Replace(contents, []byte(testCase.original), []byte(testCase.replacement), 1))
		if err == nil || strings.Count(err.Error(), testCase.expected) != 1 {
			t.Errorf("with %q, parse() = %v; expected %q once", testCase.replacement, err, testCase.expected)
		}
	}
}
