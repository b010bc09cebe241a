package commandspec

import (
	"slices"

	"example.com/cascade/internal/model/resp"
)

// WriteCommandReply answers COMMAND and its subcommands COUNT, LIST, INFO, DOCS
// and GETKEYS, from which clients learn how to route. arguments starts with the
// name COMMAND. serverSpecs describes the commands that the caller implements.
func WriteCommandReply(arguments [][]byte, serverSpecs []Spec, reply *resp.Writer) {
	const maxQuotedSize = 128
	var allSpecs []*Spec
	for _, spec := range slices.Concat(specs, serverSpecs) {
		allSpecs = append(allSpecs, &spec)
	}
	subcommand, operands := []byte("info"), arguments[min(len(arguments), 2):]
	if len(arguments) > 1 {
		subcommand = arguments[1]
	}
	switch {
	case IsKeyword(subcommand, "info"):
		writeSpecs(allSpecs, operands, reply)
	case IsKeyword(subcommand, "count") && len(operands) == 0:
		reply.WriteInteger(int64(len(allSpecs)))
	case IsKeyword(subcommand, "list") && len(operands) == 0:
		reply.WriteArray(len(allSpecs))
		for _, spec := range allSpecs {
			reply.WriteBulkString(spec.Name)
		}
	case IsKeyword(subcommand, "docs"):
		reply.WriteMap(0)
	case IsKeyword(subcommand, "getkeys") && len(operands) > 0:
		if refusal := writeKeys(findSpecIn(allSpecs, operands[0]), operands[1:], reply); refusal != "" {
			reply.WriteError(refusal)
		}
	default:
		reply.WriteError("ERR unknown subcommand or wrong number of arguments for 'command|" + string(subcommand[:min(len(subcommand), maxQuotedSize)]) + "'")
	}
}

func findSpecIn(candidates []*Spec, name []byte) *Spec {
	for _, spec := range candidates {
		if IsKeyword(name, spec.Name) {
			return spec
		}
	}
	return nil
}

// writeSpecs describes the named commands, or all if names is empty.
func writeSpecs(allSpecs []*Spec, names [][]byte, reply *resp.Writer) {
	selected := allSpecs
	if len(names) > 0 {
		selected = nil
		for _, name := range names {
			selected = append(selected, findSpecIn(allSpecs, name))
		}
	}
	reply.WriteArray(len(selected))
	for _, spec := range selected {
		if spec == nil {
			reply.WriteNull()
		} else {
			writeSpec(spec, reply)
		}
	}
}

func writeSpec(spec *Spec, reply *resp.Writer) {
	var flagNames []string
	if spec.Flags&FlagWrite != 0 {
		flagNames = append(flagNames, "write")
	}
	if spec.Flags&FlagReadOnly != 0 {
		flagNames = append(flagNames, "readonly")
	}
	reply.WriteArray(10)
	reply.WriteBulkString(spec.Name)
	reply.WriteInteger(int64(spec.Arity))
	reply.WriteSet(len(flagNames))
	for _, name := range flagNames {
		reply.WriteSimpleString(name)
	}
	reply.WriteInteger(int64(spec.FirstKey))
	reply.WriteInteger(int64(spec.LastKey))
	reply.WriteInteger(int64(spec.KeyStep))
	reply.WriteSet(0)   // ACL categories.
	reply.WriteSet(0)   // Tips.
	reply.WriteSet(0)   // Key specifications.
	reply.WriteArray(0) // Subcommands.
}

// writeKeys returns an error reply instead, unless the command has keys.
func writeKeys(spec *Spec, operands [][]byte, reply *resp.Writer) (refusal string) {
	if spec == nil {
		return "ERR Invalid command specified"
	}
	if !spec.AcceptsArgumentCount(len(operands) + 1) {
		return "ERR Invalid number of arguments specified for command"
	}
	var keys [][]byte
	if spec.Flags&FlagCountedKeys == 0 {
		keys = spec.AppendKeys(nil, operands)
	} else {
		keyCount, ok := resp.ParseInteger(operands[1])
		if !ok || keyCount < 0 || keyCount > int64(len(operands)-2) {
			return "ERR Invalid arguments specified for command"
		}
		keys = operands[2 : 2+keyCount]
	}
	if len(keys) == 0 {
		return "ERR The command has no key arguments"
	}
	reply.WriteRequest(keys)
	return ""
}
