package command

// IsStoredTransfer reports whether the call is a TRANSFER whose payment_key is known to have a record in reader.
func (c *Call) IsStoredTransfer(reader Reader) bool {
	if c.spec != transferSpec {
		return false
	}
	_, found, err := readPaymentRecord(reader, c.operands[paymentKeyIndex])
	return found && err == nil
}
