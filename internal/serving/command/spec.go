package command

// Flags describes a command to the server and, through COMMAND, to clients.
type Flags uint16

const (
	// FlagWrite marks a command that may write.
	FlagWrite Flags = 1 << iota
	// FlagReadOnly marks a command that reads data and may run on a replica.
	FlagReadOnly
	// flagCountedKeys marks a command whose second argument is the number of keys that follow it.
	flagCountedKeys
	// flagElementRange marks a command that may call Reader.IterateElements.
	flagElementRange
	// flagKeyScan marks a command that calls Reader.ScanKeys.
	flagKeyScan
	// flagStateless marks a command that reads nothing. Outside a transaction, Session.Prepare runs it.
	flagStateless
	// flagSession marks a command that controls the retries of others.
	flagSession
	// flagPayment marks TRANSFER.
	flagPayment
	// flagRemoves marks a write command that only removes data.
	flagRemoves
	// flagEditsString marks a command whose purpose is to change or delete an existing string.
	flagEditsString
	// flagCumulative marks a command that has a further effect each time it is repeated.
	flagCumulative
	// flagCreatesString marks a command that can create a string. Under the payments role it can do nothing else.
	flagCreatesString
)

// Spec describes a command. Positions count from the command name, which is 0.
type Spec struct {
	// Name is in lower case.
	Name string
	// Arity is the number of arguments including the name; -n means at least n.
	Arity int
	Flags Flags
	// FirstKey is 0 if there is no key. A negative LastKey counts from the end.
	FirstKey, LastKey, KeyStep int

	// parse, if set, validates and decodes the operands during Session.Prepare.
	parse func(call *Call) error
	// locateMembers, if set, finds the members that the command looks up in its collection.
	locateMembers memberLocator
	run           handler
}

// handler executes a call. If it returns a replyError, its output is dropped.
type handler func(e *execution, call *Call) error

// AcceptsArgumentCount reports whether count, which includes the name, fits the arity.
func (s *Spec) AcceptsArgumentCount(count int) bool {
	return count == s.Arity || s.Arity < 0 && count >= -s.Arity
}

// appendKeys appends the keys at fixed positions among operands, the arguments after the name.
func (s *Spec) appendKeys(keys, operands [][]byte) [][]byte {
	if s.FirstKey == 0 {
		return keys
	}
	lastKey := s.LastKey
	if lastKey < 0 {
		lastKey += len(operands) + 1
	}
	for position := s.FirstKey; position <= lastKey; position += s.KeyStep {
		keys = append(keys, operands[position-1])
	}
	return keys
}

// findSpec returns nil if no data command has that name, in any letter case.
func findSpec(name []byte) *Spec {
	var lowerName [24]byte
	if len(name) > len(lowerName) {
		return nil
	}
	for index, character := range name {
		lowerName[index] = toLower(character)
	}
	return specsByName[string(lowerName[:len(name)])]
}

// isKeyword reports whether argument equals lowerKeyword in any ASCII letter case.
func isKeyword(argument []byte, lowerKeyword string) bool {
	if len(argument) != len(lowerKeyword) {
		return false
	}
	for index, character := range argument {
		if toLower(character) != lowerKeyword[index] {
			return false
		}
	}
	return true
}

func toLower(character byte) byte {
	if 'A' <= character && character <= 'Z' {
		return character + ('a' - 'A')
	}
	return character
}
