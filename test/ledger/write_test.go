package ledger_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

func TestWriteCommand(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{IsSecure: true, HasNoDelay: true})
	placeholders := strings.NewReplacer("DIR", "--dir "+cluster.Directory, "ID", fmt.Sprintf("--request-id %d:name", time.Now().UnixMilli()))
	for _, testCase := range []struct {
		arguments, expected string
		isFailure           bool
	}{
		{"DIR MSET {a}from 9 {a}to 0", "\"OK\"\nok token=0:", false},
		{"DIR SET {a}from 1 NX", "(nil)\nok token=0:", false},
		{"HINCRBY {a}h f -5 DIR ID", "-5\nok token=0:", false},
		{"HINCRBY {a}h f -5 DIR ID", "-5\nok token=0:", false},
		{"DIR membereq {a}h f -5 DO 4 HINCRBY {a}h f 1 DO 5 TRANSFER {a}p {a}from {a}to 1", "-4\n[\"ok\" \"0:", false},
		{"DIR --json DO 5 TRANSFER {a}p {a}from {a}to 1", `"status": "duplicate"`, false},
		{"DIR --json transfer {a}p {a}from {a}to 1", `"status": "duplicate"`, false},
		{"DIR --json DO 4 ZADD {a}z inf m DO 5 ZRANGE {a}z 0 0 WITHSCORES", `"inf"`, false},
		{"DIR -- HSET {a}h --json 1", "1\nok", false},
		{"DIR MEMBEREQ {a}h f -5 DO 2 DEL {a}h", "CONDITION index=0 key={a}h", true},
		{"DIR SET {a}from 1", "NOPERM", true},
		{"DIR XX {a}h DO 3 DEL {a}h", `argument="DO" at index=2`, true},
		{"DIR XX {a}h", "expected DO", true},
		{"DIR", "expected a name and a key", true},
		{"DIR --unknown DEL {a}h", "unknown flag: --unknown", true},
		{"--help", "Usage:", false},
	} {
		arguments := strings.Fields("write " + placeholders.Replace(testCase.arguments))
		output, err := exec.CommandContext(t.Context(), devtest.BuildBinary(t), arguments...).CombinedOutput()
		if !strings.Contains(string(output), testCase.expected) || (err != nil) != testCase.isFailure {
			t.Errorf("write %s: output=%q error=%v, expected %q and is_failure=%t", testCase.arguments, output, err, testCase.expected, testCase.isFailure)
		}
	}
}
