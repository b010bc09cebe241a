package planner

import (
	"fmt"
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

func TestPlanFormat(t *testing.T) {
	type input struct {
		reader     Health
		controller adminapi.ControllerStatus
		isHeld     bool
	}
	for _, testCase := range []struct {
		name          string
		change        func(*input)
		expected      shard.FormatVersion
		expectedDelay string
	}{
		{"every process is upgraded", func(*input) {}, shard.MaxFormatVersion, "<nil>"},
		{"hold", func(i *input) { i.isHeld = true }, 1, "on hold"},
		{"outdated node", func(i *input) { i.reader.Status.Build = shard.Build{} }, 1, "node=reader runs version=first-release"},
		{"silent node", func(i *input) { i.reader.Reachable = false }, 1, "node=reader is unknown"},
		{"outdated backup", func(i *input) { i.reader.Status.OutdatedReader = &shard.Build{} }, 1, "a backup"},
		{"outdated controller", func(i *input) { i.controller.Build = shard.Build{} }, 1, "controller=first runs"},
		{"silent controller", func(i *input) { i.controller.Error = "timeout" }, 1, "controller=first is unknown"},
		{"the layout lost an active version", func(i *input) { i.isHeld, i.reader.Status.Durable.FormatVersion = true, shard.MaxFormatVersion }, shard.MaxFormatVersion, "<nil>"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			state := input{reader: Health{Reachable: true}, controller: adminapi.ControllerStatus{ID: "first", Build: shard.CurrentBuild}}
			state.reader.Status.Build = shard.CurrentBuild
			testCase.change(&state)
			view := Shard{Health: map[string]Health{"reader": state.reader}}
			view.Layout = topology.NewLayout([]topology.NodeSpec{{ID: "reader", Role: shard.RoleReader, Drained: true}}, "")
			actual, delay := PlanFormat(view, []adminapi.ControllerStatus{state.controller}, state.isHeld)
			if actual != testCase.expected || !strings.Contains(fmt.Sprint(delay), testCase.expectedDelay) {
				t.Errorf("PlanFormat = %d, %v; expected %d, %q", actual, delay, testCase.expected, testCase.expectedDelay)
			}
		})
	}
}
