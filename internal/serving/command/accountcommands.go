package command

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/resp"
)

// MaxCurrencySize is the maximum size in bytes of a currency code.
const MaxCurrencySize = 16

const (
	errNoAccount        replyError = "NOACCOUNT the account does not exist; create it with ACCOUNT.OPEN"
	errNotAccount       replyError = "WRONGTYPE the key holds no account; convert a plain balance with ACCOUNT.OPEN key CURRENCY code CONVERT"
	errAccountImmutable replyError = "IMMUTABLE the key holds an account, which only payments, holds and ACCOUNT.FREEZE change"
)

// accountSettings is the operands of ACCOUNT.OPEN.
type accountSettings struct {
	currency []byte
	floor    int64
	converts bool
}

func parseAccountSettings(options [][]byte) (settings accountSettings, err error) {
	for hasFloor := false; len(options) > 0; {
		switch {
		case commandspec.IsKeyword(options[0], "convert") && !settings.converts:
			settings.converts, options = true, options[1:]
			continue
		case len(options) < 2:
			return settings, errSyntax
		case commandspec.IsKeyword(options[0], "currency") && settings.currency == nil:
			if settings.currency = options[1]; !IsCurrencyCode(settings.currency) {
				return settings, checkCurrency(settings.currency)
			}
		case commandspec.IsKeyword(options[0], "floor") && !hasFloor:
			if settings.floor, hasFloor = resp.ParseInteger(options[1]); !hasFloor {
				return settings, newReplyError("ERR FLOOR '%s' is not a 64-bit integer", truncateForError(options[1]))
			}
		default:
			return settings, errSyntax
		}
		options = options[2:]
	}
	if settings.currency == nil {
		return settings, replyError("ERR ACCOUNT.OPEN requires CURRENCY code")
	}
	return settings, nil
}

func checkCurrency(code []byte) error {
	if !IsCurrencyCode(code) {
		return newReplyError("ERR the CURRENCY %q is not 1 to %d printable ASCII characters without spaces", truncateForError(code), MaxCurrencySize)
	}
	return nil
}

// IsCurrencyCode reports whether an account may have code.
func IsCurrencyCode(code []byte) bool {
	return len(code) > 0 && len(code) <= MaxCurrencySize && !slices.ContainsFunc(code, func(character byte) bool { return character <= ' ' || character > '~' })
}

func parseAccountOpen(call *Call) error {
	_, err := parseAccountSettings(call.operands[1:])
	return cmp.Or(err, call.checkCollisions())
}

// checkLedgerVersion refuses what a build below format version 5 could not read.
func (e *execution) checkLedgerVersion(call *Call) error {
	if version := e.transaction.FormatVersion(); !version.GetFeatures().HasAccounts {
		return newReplyError("ERR '%s' needs format_version=5, and this shard has format_version=%d; finish its upgrade first", call.spec.Name, version)
	}
	return nil
}

func runAccountOpen(e *execution, call *Call) error {
	key, opened := call.operands[0], &e.payer
	settings, _ := parseAccountSettings(call.operands[1:]) // parseAccountOpen has accepted them.
	value, err := e.getValue(key)
	if err != nil {
		return err
	}
	openingBalance, isBalance := resp.ParseInteger(value.payload)
	switch {
	case value.kind == kindAccount:
		if err := opened.decode(value.payload); err != nil {
			return err
		}
		if !bytes.Equal(opened.currency, settings.currency) || opened.floor != settings.floor && opened.flags&flagRecreated == 0 {
			return newReplyError("CONFLICT the account exists with currency=%s floor=%d", opened.currency, opened.floor)
		}
		if opened.flags&flagRecreated == 0 {
			e.writePaymentReply("duplicate", e.getLatestGTID())
			return nil
		}
	case value.kind == kindAbsent, value.kind == kindString && isBalance && settings.converts:
		*opened = account{currency: settings.currency, buffer: opened.buffer}
	case value.kind == kindString && isBalance:
		return replyError("CONFLICT the key holds a plain balance; add CONVERT to make it an account with that balance")
	default:
		return replyError("CONFLICT the key holds something other than an account or a balance")
	}
	if err := e.checkLedgerVersion(call); err != nil {
		return err
	}
	if err := e.startLedgerClock(); err != nil {
		return err
	}
	opened.floor, opened.flags = settings.floor, opened.flags&^flagRecreated|flagNewSettings
	if value.kind == kindString {
		e.addLine(key, opened, lineOpening, openingBalance, nil)
	}
	e.putAccount(key, opened)
	e.writePaymentReply("ok", e.gtid)
	return nil
}

func parseFreeze(word []byte) (accountFlags, error) {
	index := slices.IndexFunc(freezeNames, func(name string) bool { return commandspec.IsKeyword(word, name) })
	if index < 0 {
		return 0, newReplyError("ERR ACCOUNT.FREEZE takes DEBIT, CREDIT, BOTH or NONE, got '%s'", truncateForError(word))
	}
	return accountFlags(index), nil
}

func parseAccountFreeze(call *Call) error {
	_, err := parseFreeze(call.operands[1])
	return err
}

func runAccountFreeze(e *execution, call *Call) error {
	freeze, _ := parseFreeze(call.operands[1]) // parseAccountFreeze has accepted it.
	target, err := e.readAccount(call.operands[0])
	if err != nil {
		return err
	}
	if target.flags&freezeMask != freeze {
		target.flags = target.flags&^freezeMask | freeze | flagNewSettings
		e.putAccount(call.operands[0], target)
	}
	e.writeOK()
	return nil
}

func runAccountGet(e *execution, call *Call) error {
	target, err := e.readAccount(call.operands[0])
	if err != nil {
		return err
	}
	held, err := e.computeHeld(call.operands[0], target)
	e.reply.WriteMap(6)
	writeInteger := func(name string, value int64) {
		e.reply.WriteBulkString(name)
		e.reply.WriteInteger(value)
	}
	writeInteger("balance", target.balance)
	writeInteger("held", held)
	writeInteger("available", subtractSaturating(target.balance, held))
	e.reply.WriteBulkString("currency")
	e.reply.WriteBulk(target.currency)
	writeInteger("floor", target.floor)
	e.reply.WriteBulkString("frozen")
	e.reply.WriteBulkString(freezeNames[target.flags&freezeMask])
	return err
}
