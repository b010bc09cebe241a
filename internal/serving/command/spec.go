package command

import "example.com/cascade/internal/model/commandspec"

// definition is a command with its implementation.
type definition struct {
	commandspec.Spec
	implementation
}

type implementation struct {
	// parse, if set, validates and decodes the operands during Session.Prepare.
	parse func(call *Call) error
	// locateMembers, if set, finds the members that the command looks up in its collection.
	locateMembers memberLocator
	run           handler
}

// handler executes a call. If it returns a replyError, its output is dropped.
type handler func(e *execution, call *Call) error

// findSpec returns nil if no data command has that name, in any letter case.
func findSpec(name []byte) *definition {
	if index, isFound := commandspec.FindIndex(name); isFound {
		return definitions[index]
	}
	return nil
}
