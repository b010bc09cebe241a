// Package commandspec is the table of the data commands: their names, arities, keys and
// properties. Clients, the gateway and nodes share it, and it implements none of them.
package commandspec

// Flags describes a command to the server and, through COMMAND, to clients.
type Flags uint16

const (
	// FlagWrite marks a command that may write.
	FlagWrite Flags = 1 << iota
	// FlagReadOnly marks a command that reads data and may run on a replica.
	FlagReadOnly
	// FlagCountedKeys marks a command whose second argument is the number of keys that follow it.
	FlagCountedKeys
	// FlagElementRange marks a command that may iterate over a collection.
	FlagElementRange
	// FlagKeyScan marks a command that iterates over keys.
	FlagKeyScan
	// FlagStateless marks a command that reads nothing.
	FlagStateless
	// FlagSession marks a command that controls the retries of others.
	FlagSession
	// FlagPayment marks TRANSFER, HOLD and CAPTURE, whose first key stores their outcome.
	FlagPayment
	// FlagRemoves marks a write command that only removes data.
	FlagRemoves
	// FlagEditsString marks a command whose purpose is to change or delete an existing string.
	FlagEditsString
	// FlagCumulative marks a command that has a further effect each time it is repeated.
	FlagCumulative
	// FlagCreatesString marks a command that can create a string. Under the payments role it can do nothing else.
	FlagCreatesString
	// FlagRepeatable marks a write whose own operands identify it, so that a repetition has no second effect.
	FlagRepeatable
	// FlagLedger marks a command that only accounts have.
	FlagLedger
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
}

// AcceptsArgumentCount reports whether count, which includes the name, fits the arity.
func (s *Spec) AcceptsArgumentCount(count int) bool {
	return count == s.Arity || s.Arity < 0 && count >= -s.Arity
}

// AppendKeys appends the keys at fixed positions among operands, the arguments after the name.
func (s *Spec) AppendKeys(keys, operands [][]byte) [][]byte {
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

// FindIndex returns the index in List of the command that has name, in any letter case.
func FindIndex(name []byte) (index int, isFound bool) {
	var lowerName [24]byte
	if len(name) > len(lowerName) {
		return 0, false
	}
	for index, character := range name {
		lowerName[index] = toLower(character)
	}
	index, isFound = indexesByName[string(lowerName[:len(name)])]
	return index, isFound
}

// GetFlags returns the flags of the command that has name, or none if it is unknown.
func GetFlags(name string) Flags {
	if index, isFound := FindIndex([]byte(name)); isFound {
		return specs[index].Flags
	}
	return 0
}

// IsKeyword reports whether argument equals lowerKeyword in any ASCII letter case.
func IsKeyword(argument []byte, lowerKeyword string) bool {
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
