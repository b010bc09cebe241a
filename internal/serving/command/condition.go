package command

import (
	"bytes"
	"slices"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/resp"
)

// A condition of ATOMIC is a command without a reply, which fails with errConditionFalse.

const errConditionFalse replyError = "CONDITION"

var conditionSpecs = []*definition{
	newCondition("ifeq", 3, nil, isStringEqual),
	newCondition("nx", 2, nil, isKeyAbsent),
	newCondition("xx", 2, nil, isKeyPresent),
	newCondition("membereq", 4, locateFirstMember, isMemberEqual),
	newCondition("membernx", 3, locateFirstMember, isMemberAbsent),
}

func newCondition(name string, arity int, locateMembers memberLocator, evaluate predicate) *definition {
	spec := commandspec.Spec{Name: name, Arity: arity, Flags: commandspec.FlagReadOnly, FirstKey: 1, LastKey: 1, KeyStep: 1}
	return &definition{spec, implementation{locateMembers: locateMembers, run: newConditionHandler(evaluate)}}
}

// addCondition queues the condition that starts arguments, and returns the rest.
func (c *Call) addCondition(arguments [][]byte) (remaining [][]byte, err error) {
	index := slices.IndexFunc(conditionSpecs, func(spec *definition) bool { return commandspec.IsKeyword(arguments[0], spec.Name) })
	if index < 0 {
		return nil, newReplyError("ERR '%s' is unknown; expected IFEQ, NX, XX, MEMBEREQ, MEMBERNX or DO", truncateForError(arguments[0]))
	}
	spec := conditionSpecs[index]
	if len(arguments) < spec.Arity {
		return nil, newReplyError("ERR '%s' takes %d arguments, got %d", spec.Name, spec.Arity-1, len(arguments)-1)
	}
	condition := &Call{Request: resp.Request{Arguments: arguments[:spec.Arity]}, spec: spec, operands: arguments[1:spec.Arity], slot: NoSlot}
	if err := condition.parseOperands(); err != nil {
		return nil, err
	}
	return arguments[spec.Arity:], c.addQueued(condition)
}

// predicate evaluates a condition on value, which is that of operands[0].
type predicate func(e *execution, value storedValue, operands [][]byte) (bool, error)

func newConditionHandler(evaluate predicate) handler {
	return func(e *execution, call *Call) error {
		value, err := e.readValue(call.operands[0])
		if err != nil {
			return err
		}
		isTrue, err := evaluate(e, value, call.operands)
		if err == nil && !isTrue {
			return errConditionFalse
		}
		return err
	}
}

func isStringEqual(_ *execution, value storedValue, operands [][]byte) (bool, error) {
	return setOptions{condition: setIfEqual, comparison: operands[1]}.isSatisfied(value), nil
}

func isKeyAbsent(_ *execution, value storedValue, _ [][]byte) (bool, error) {
	return value.kind == kindAbsent, nil
}

func isKeyPresent(_ *execution, value storedValue, _ [][]byte) (bool, error) {
	return value.kind != kindAbsent, nil
}

func isMemberEqual(e *execution, value storedValue, operands [][]byte) (bool, error) {
	actual, found, err := e.findMember(operands[0], value, operands[1])
	if !found || value.kind != kindSortedSet {
		return found && bytes.Equal(actual, operands[2]), err
	}
	expected, isNumber := parseFloat(operands[2])
	return isNumber && decodeScore(actual) == expected, err
}

func isMemberAbsent(e *execution, value storedValue, operands [][]byte) (bool, error) {
	_, found, err := e.findMember(operands[0], value, operands[1])
	return !found && value.kind != kindString && value.kind != kindAccount, err
}

// findMember returns a field of a hash or payment, or the encoded score of a sorted set's member.
func (e *execution) findMember(key []byte, value storedValue, member []byte) (encoded []byte, found bool, err error) {
	var view hashView
	switch {
	case value.kind == kindPayment:
		view.paymentFields, err = e.readPaymentFields(key, value)
	case value.kind.isCollection():
		view.collection, err = openCollection(key, value, value.kind)
	default:
		return nil, false, nil
	}
	if err != nil {
		return nil, false, err
	}
	return e.getField(view, member)
}
