package command

// A payment's record and an account change without a write to their key: by a timeout, a settlement or an expiry.
// Whatever keeps a result that it has read from a key, such as WATCH or a precomputation, must ask for this state again.

// derivedState is the part of a key's value that can change without a write to the key. It is zero for a key without any.
type derivedState struct {
	kind valueKind
	// isDigest and status are those of a payment, and held is that of an account.
	isDigest bool
	status   paymentStatus
	held     int64
}

func (e *execution) readDerivedState(key []byte) (derivedState, error) {
	value, err := e.readValue(key)
	switch {
	case err != nil:
		return derivedState{}, err
	case value.kind == kindPayment:
		record, _, err := e.readPresentPayment(key, value)
		if err == nil && record.status == paymentHeld {
			var present hold
			present, err = e.readHold(key)
			record.status = present.status
		}
		return derivedState{kind: kindPayment, status: record.status}, err
	case value.kind == kindAccount:
		var present account
		if err := present.decode(value.payload); err != nil {
			return derivedState{}, err
		}
		held, err := e.computeHeld(key, &present)
		return derivedState{kind: kindAccount, held: held}, err
	}
	return derivedState{isDigest: value.isDigest}, nil
}
