package command

// The payments role prevents accidents: balances change only by TRANSFER, and no
// write has a second effect when a client library re-sends it.

const remedyTransfer = "change a balance with TRANSFER, or use an account with the read_write role"

const (
	errReplaceForbidden replyError = "NOPERM the payments role cannot replace an existing key; create a key with SET NX, " + remedyTransfer
	errDeleteForbidden  replyError = "NOPERM the payments role cannot delete a string or a payment; use an account with the read_write role"
)

// RestrictToPayments limits a prepared call to what the payments role may do. If
// that is already exceeded, it returns the error reply. Execution checks the
// rest, which depends on the data.
func (c *Call) RestrictToPayments() error {
	c.isRestricted = true
	for _, call := range c.queued {
		if err := call.RestrictToPayments(); err != nil {
			return err
		}
	}
	switch {
	case c.spec.Flags&flagEditsString != 0:
		return newReplyError("NOPERM the payments role cannot run '%s'; keep a counter in a hash, %s", c.spec.Name, remedyTransfer)
	case c.isCumulative() && c.wrapper != idempotentSpec:
		return newReplyError("NOPERM '%s' is unsafe to repeat, so the payments role must send it as "+
			"IDEMPOTENT key issued_at_ms request_id command args...", c.spec.Name)
	default:
		return nil
	}
}

func (c *Call) isCumulative() bool {
	if c.spec.Name != "zadd" {
		return c.spec.Flags&flagCumulative != 0
	}
	var options addOptions
	options.parseOptions(c.operands[1:])
	return options.increments
}

func (e *execution) checkDeletePermission(keys [][]byte) error {
	if !e.isRestricted {
		return nil
	}
	for _, key := range keys {
		value, err := e.getValue(key)
		if err != nil {
			return err
		}
		if value.kind == kindString || value.kind == kindPayment {
			return errDeleteForbidden
		}
	}
	return nil
}
