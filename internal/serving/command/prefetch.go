package command

// maxPrefetchedElementCount bounds the memory that prefetching takes for one request.
const maxPrefetchedElementCount = 256

// memberLocator returns the operands from the first member on, and the distance between members.
type memberLocator func(operands [][]byte) (members [][]byte, step int)

func locateFirstMember(operands [][]byte) ([][]byte, int) { return operands[1:2], 1 }

func locateAllMembers(operands [][]byte) ([][]byte, int) { return operands[1:], 1 }

func locatePairedFields(operands [][]byte) ([][]byte, int) { return operands[1:], 2 }

func locateScoredMembers(operands [][]byte) ([][]byte, int) {
	pairs := new(addOptions).parseOptions(operands[1:])
	return pairs[min(len(pairs), 1):], 2
}

// ListElementKeys predicts the elements that the call will read with GetElement,
// in order, so that they can be fetched ahead of execution. getValue returns a
// recent value, or nil, of Keys()[keyIndex]. A wrong prediction only costs time.
func (c *Call) ListElementKeys(getValue func(keyIndex int) []byte) [][]byte {
	var elementKeys [][]byte
	switch {
	case c.isNumbered():
		elementKeys = append(elementKeys, appendSessionKey(nil, c.number.sessionID))
	case c.spec == fenceSpec:
		elementKeys = append(elementKeys, appendFenceKey(nil, c.fence.index))
	}
	if elementKeys = c.appendElementKeys(elementKeys, getValue, 0); !c.isTransaction() {
		return elementKeys
	}
	keyIndex := 0
	for _, call := range c.queued {
		elementKeys = call.appendElementKeys(elementKeys, getValue, keyIndex)
		keyIndex += len(call.keys)
	}
	return elementKeys
}

func (c *Call) appendElementKeys(elementKeys [][]byte, getValue func(keyIndex int) []byte, keyIndex int) [][]byte {
	if c.HasRequestID() && len(elementKeys) < maxPrefetchedElementCount {
		elementKeys = append(elementKeys, c.idempotency.appendRecordKey(nil))
	}
	if c.spec.locateMembers == nil {
		return elementKeys
	}
	encoded := getValue(keyIndex)
	if len(encoded) == 0 {
		return elementKeys
	}
	value, err := decodeValue(encoded)
	if err != nil || !value.kind.isCollection() {
		return elementKeys
	}
	target, err := openCollection(nil, value, value.kind)
	if err != nil {
		return elementKeys // Execution reports it.
	}
	members, step := c.spec.locateMembers(c.operands)
	for index := 0; index < len(members) && len(elementKeys) < maxPrefetchedElementCount; index += step {
		if member := members[index]; len(member) <= MaxMemberSize {
			elementKeys = append(elementKeys, target.appendMemberKey(make([]byte, 0, indexPrefixSize+memberHashSize+len(member)), member))
		}
	}
	return elementKeys
}
