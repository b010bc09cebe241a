package command

import (
	"bytes"
	"slices"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/shard"
)

// The payments role prevents accidents. Balances change only by TRANSFER, and a write is one
// command that carries its identity and its conditions, so that neither a library's retry nor
// its reconnect can change the result.
//
// A shard below format version 5 has no ATOMIC. Until its upgrade is finished, the role
// keeps MULTI, WATCH and the writes whose repetition has no further effect.

const remedyTransfer = "change a balance with TRANSFER, or use an account with the read_write role"

const (
	errReplaceForbidden  replyError = "NOPERM the payments role cannot replace an existing key; " + remedyTransfer
	errRecreateForbidden replyError = "NOPERM the key exists, and an earlier attempt of this request may have created it; " +
		"the payments role cannot replace it; create a key with SET NX or with ATOMIC and NX, " + remedyTransfer
	errDeleteForbidden replyError = "NOPERM the payments role cannot delete a string or a payment; use an account with the read_write role"
	errMultiForbidden  replyError = "NOPERM MULTI cannot write, because a reconnect can split it; send the commands in one ATOMIC"
	errWatchForbidden  replyError = "NOPERM 'watch' is unsafe, because a reconnect drops it; use ATOMIC with IFEQ or MEMBEREQ"
)

// ErrWatchRefused is the reply to the EXEC that follows a WATCH of the payments role.
const ErrWatchRefused replyError = "EXECABORT Transaction discarded because WATCH was refused; use ATOMIC with IFEQ or MEMBEREQ"

// IsWatchForbidden reports whether the encoded reply refuses a WATCH of the payments role.
func IsWatchForbidden(reply []byte) bool {
	return bytes.HasPrefix(reply, []byte("-"+errWatchForbidden))
}

// RestrictToPayments limits call, which this session has prepared, to what the payments role may
// do. If that is already exceeded, it returns the error reply. Execution checks the rest, which depends
// on the data. getVersion returns the shard's format version, and is called only before a refusal.
func (s *Session) RestrictToPayments(call *Call, getVersion func() shard.FormatVersion) error {
	// The retry of a numbered request must get its stored reply, so only its execution checks it.
	if err := call.checkIdentity(); err != nil && !call.isNumbered() && getVersion().GetFeatures().RequiresWriteIdentity {
		if call.spec == watchSpec {
			s.unwatch()
			s.hasRefusedWatch = true
		}
		return err
	}
	return call.restrict(false)
}

// checkIdentity refuses a call that a retry or a reconnect can change, unless restrict does so at every version.
func (c *Call) checkIdentity() error {
	switch {
	case c.spec == watchSpec, c.spec == tokenWatchSpec:
		return errWatchForbidden
	case c.spec == execSpec && c.hasQueuedWrite():
		return errMultiForbidden
	case c.spec.Flags&commandspec.FlagWrite == 0, c.spec.Flags&(commandspec.FlagPayment|commandspec.FlagRepeatable|commandspec.FlagCreatesString|commandspec.FlagEditsString|commandspec.FlagSession) != 0, c.HasRequestID():
		return nil
	default:
		return c.newIdentityError()
	}
}

func (c *Call) hasQueuedWrite() bool { return slices.ContainsFunc(c.queued, (*Call).IsWrite) }

// HasRequestID reports whether every result of the call, even an error, is stored under its request id.
func (c *Call) HasRequestID() bool { return c.wrapper == idempotentSpec || c.spec == atomicSpec }

func (c *Call) newIdentityError() error {
	return newReplyError(`NOPERM '%s' has no request id, so a retry could apply it twice; `+
		`send ATOMIC key issued_at_ms request_id DO argument_count command args..., or run "cascade write"`, c.spec.Name)
}

// restrict applies the rules that hold at every format version.
func (c *Call) restrict(isInAtomic bool) error {
	c.isRestricted = true
	for index, call := range c.queued[c.conditionCount:] {
		if err := call.restrict(c.spec == atomicSpec); err != nil && c.spec == atomicSpec {
			return addIndex(err, index, "")
		} else if err != nil {
			return err
		}
	}
	switch {
	case c.spec.Flags&commandspec.FlagEditsString != 0:
		return newReplyError("NOPERM the payments role cannot run '%s'; keep a counter in a hash and update it in ATOMIC, %s", c.spec.Name, remedyTransfer)
	case c.isCumulative() && !c.HasRequestID() && !isInAtomic:
		return c.newIdentityError()
	default:
		return nil
	}
}

func (c *Call) isCumulative() bool {
	if c.spec.Name != "zadd" {
		return c.spec.Flags&commandspec.FlagCumulative != 0
	}
	var options addOptions
	options.parseOptions(c.operands[1:])
	return options.increments
}

// checkLateIdentity refuses a request that RestrictToPayments has admitted before the node knew format version 5.
func (e *execution) checkLateIdentity(call *Call) error {
	if !e.isRestricted || call.spec == transferSpec || !call.IsWrite() || !e.transaction.FormatVersion().GetFeatures().RequiresWriteIdentity {
		return nil
	}
	return call.checkIdentity()
}

// checkDeletable refuses an account and a hold that has not ended under any role.
func (e *execution) checkDeletable(keys [][]byte) error {
	if !e.isRestricted {
		if err := e.loadLedgerClock(); err != nil || !e.primary.ledgerClock.isStored {
			return err
		}
	}
	for _, key := range keys {
		switch value, err := e.getValue(key); {
		case err != nil:
			return err
		case value.kind == kindAccount:
			return errAccountImmutable
		case e.isRestricted && (value.kind == kindString || value.kind == kindPayment):
			return errDeleteForbidden
		case value.kind == kindPayment:
			if target, err := e.readHold(key); err != nil {
				return err
			} else if target.status == paymentHeld {
				return replyError("IMMUTABLE the key holds a hold that has not ended; end it with RELEASE first")
			}
		}
	}
	return nil
}
