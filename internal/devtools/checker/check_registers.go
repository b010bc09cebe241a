package checker

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const registerSearchTimeout = time.Minute

var registerModel = porcupine.Model{
	Init: func() any { return int64(0) },
	Step: func(state, input, _ any) (bool, any) {
		operation := input.(*Operation)
		switch holds := operation.Expected == nil || *operation.Expected == state; {
		case operation.Kind == KindGetRegister:
			return operation.Value == state, state
		case holds:
			return operation.Outcome != OutcomeAborted, operation.Value
		default:
			return operation.Outcome != OutcomeOK, state
		}
	},
}

// checkRegisters checks that each register is linearizable. It uses no GTID.
func (c *checker) checkRegisters() {
	isRead, hasCondition := map[int64]bool{}, map[int]bool{}
	for _, operation := range c.operations {
		if operation.Kind == KindGetRegister && operation.isAnswered() {
			isRead[operation.Value] = true
		}
		if operation.Kind == KindSetRegister && operation.Expected != nil {
			hasCondition[operation.Register] = true
		}
	}
	histories := map[int][]porcupine.Operation{}
	for _, operation := range c.operations {
		entry := porcupine.Operation{Input: operation, Call: int64(operation.Start), Return: int64(operation.End)}
		switch {
		case operation.Kind != KindSetRegister && operation.Kind != KindGetRegister:
			continue
		case operation.isAnswered(), operation.Outcome == OutcomeAborted:
		case operation.Kind == KindGetRegister,
			!isRead[operation.Value] && (!hasCondition[operation.Register] || operation.Outcome == OutcomeRefused):
			// A write that no read or condition can have seen can be ordered last, where it changes nothing.
			continue
		case operation.Outcome == OutcomeRefused:
			c.addViolation(PromiseRefusal, "a read returned value=%d of %s", operation.Value, operation)
			continue
		default:
			entry.Return = math.MaxInt64 // It may take effect at any later time.
		}
		histories[operation.Register] = append(histories[operation.Register], entry)
	}
	for _, register := range slices.Sorted(maps.Keys(histories)) {
		history := histories[register]
		if result := porcupine.CheckOperationsTimeout(registerModel, history, registerSearchTimeout); result != porcupine.Ok {
			c.addViolation(PromiseLinearizability, "porcupine gives result=%s for register=%d, first used by %s", result, register, history[0].Input)
		}
	}
}

// CheckRegisters returns the violations of a history that has only reads and writes of registers.
func CheckRegisters(operations []Operation) []Violation {
	c := &checker{Report: &Report{ViolationCounts: map[Promise]int{}}}
	for index := range operations {
		c.operations = append(c.operations, &operations[index])
	}
	c.checkRegisters()
	return c.Violations
}
