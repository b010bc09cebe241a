package planner

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
)

func TestHandleSwitchover(t *testing.T) {
	_, unstarted := nodeapi.EncodeSwitchoverResult(nodeapi.SwitchoverResult{}, fmt.Errorf("lag: %w", protocol.ErrSwitchoverRefused))
	_, failed := nodeapi.EncodeSwitchoverResult(nodeapi.SwitchoverResult{}, errors.New("canceled"))
	for _, testCase := range []struct {
		name, requestedTarget, sentTarget string
		outcome                           SwitchoverOutcome
		expected                          string
	}{
		{"any voter replaces a refused one in the same epoch", "", "v2", SwitchoverOutcome{Err: unstarted}, "send={Target: Epoch:7}"},
		{"any voter replaces a failed one in any epoch", "", "v2", SwitchoverOutcome{Err: failed}, "send={Target: Epoch:0}"},
		{"an unstarted switchover is awaited", "", "", SwitchoverOutcome{Err: unstarted}, "pending=waiting for primary"},
		{"a failed switchover is a refusal", "", "", SwitchoverOutcome{Err: failed}, "refusal=primary=v1 refused"},
		{"a named voter has no substitute", "v2", "v2", SwitchoverOutcome{Err: unstarted}, "refusal=primary=v1 refused"},
		{"a former primary's refusal is ignored", "v2", "v2", SwitchoverOutcome{Err: unstarted, Status: &shard.Status{}}, "pending=v1 is no longer"},
		{"silence is retried", "v2", "v2", SwitchoverOutcome{Err: errors.New("timeout")}, "pending=retrying: timeout"},
		{"another winner is reported", "", "", SwitchoverOutcome{Result: nodeapi.SwitchoverResult{Primary: "v3"}}, "successor=v3"},
	} {
		var stored Shard
		stored.Record.Primary, stored.Record.PrimaryEpoch = "v1", 7
		step := adminapi.Step{Successor: "v2"}
		runner := NewStageRunner(newSwitchover(testCase.requestedTarget), &step, nil)
		action, refusal := runner.HandleSwitchover(stored, Action{Switchover: &nodeapi.SwitchoverRequest{Target: testCase.sentTarget, Epoch: 7}}, testCase.outcome)
		actual := fmt.Sprintf("pending=%s refusal=%v successor=%s", action.Pending, refusal, step.Successor)
		if action.Switchover != nil {
			actual = fmt.Sprintf("send=%+v", *action.Switchover)
		}
		if !strings.Contains(actual, testCase.expected) {
			t.Errorf("%s: %s, expected %s", testCase.name, actual, testCase.expected)
		}
	}
}
