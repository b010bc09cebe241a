package command

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"example.com/cascade/internal/model/commandspec"
)

// An import gives an account its balance at once, and then the lines of its history, oldest first, which move no money.
// Each line states its own balance. What the lines do not explain is a gap, before which BALANCE AT knows nothing.
//
//	CASCADE.IMPORT key currency floor|KEEP freeze|KEEP balance [REPLACE] [BLOCK|REBLOCK|UNBLOCKCREDITS|UNBLOCK] -> [status, line count]
//	CASCADE.HISTORY key payment_key from_key to_key amount time_ms balance_after memo [PREPARE] -> status
//	CASCADE.HISTORY key GAP time_ms balance_after -> status
//
// While its history is incomplete an account is blocked: it could not recognize the retry of an old payment. BLOCK blocks an
// account at its first import, and REBLOCK at a later one too. PREPARE returns the refusal that the line would get.
//
// The payer's line stores the payment's record, and the payee's a copy. Those records make both safe to repeat.
//
//	copy: reservedPrefix, 'm', a route whose number is the payee's slot, payment_key -> paymentRecord

const (
	// ImportKeep stands for the floor or freeze that the account has, or for the default.
	ImportKeep = "KEEP"
	// ImportUnblocking replaces the status "duplicate" of a request that blocks, if an earlier run
	// had stored all its payments, and was interrupted between its two passes of unblocking.
	ImportUnblocking = "unblocking"
	// ImportReblocked replaces it if the request has blocked an account whose import had ended.
	ImportReblocked = "reblocked"
	// ClosedHistoryText ends the refusal of a new line for an account that is not blocked.
	ClosedHistoryText = "the account's import has ended"

	errHasLivePayments replyError = "CONFLICT the account has had payments or holds since it was opened or imported"
	errImportBlocked   replyError = "CONFLICT an import of the account's payments has not ended; run that one again"
)

// ErrImporting refuses a debit or a hold of a blocked account. Nothing is stored, because the import may yet bring that payment.
var ErrImporting = errors.New(`"cascade import" has not finished the history of the payer's account`)

// checkPayersAreImported precedes the storing of any failure of a transaction. It returns ErrImporting if the payer of one of
// commands is blocked, since the failure may come from a payment that the balance includes and that has no record yet.
func (e *execution) checkPayersAreImported(commands []*Call) error {
	for _, command := range commands {
		var err error
		switch {
		case !command.HasPayment():
		case len(command.transfer.from) > 0:
			err = e.checkAccountIsImported(command.transfer.from)
		case command.spec == captureSpec:
			err = e.checkSlotIsImported(command.slot)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// importState is the part of an account that lasts from its import to its first payment.
type importState struct {
	// gap is the balance less that of the last line. It stands for a line of the kind lineOpening at timeMs.
	gap, timeMs, lineCount int64
}

func newCopyKey(slot int, paymentKey []byte) []byte {
	return newReservedKey(reservedCopy, paymentRoute{number: uint64(slot)}, paymentKey)
}

func parseIntegers(operands ...[]byte) (integers [2]int64, err error) {
	for index, operand := range operands {
		if integers[index], err = parseInteger(operand); err != nil {
			break
		}
	}
	return integers, err
}

// blockOption is an option of CASCADE.IMPORT. Its values index blockOptionNames.
type blockOption int

const (
	blockNone blockOption = iota
	blockFirst
	blockAgain
	unblockCredits
	unblockAll
)

var blockOptionNames = []string{blockFirst: "block", blockAgain: "reblock", unblockCredits: "unblockcredits", unblockAll: "unblock"}

// importRequest is the operands of CASCADE.IMPORT.
type importRequest struct {
	currency                      []byte
	floor, balance                int64
	freeze                        accountFlags
	hasFloor, hasFreeze, replaces bool
	block                         blockOption
}

func parseImportRequest(operands [][]byte) (request importRequest, err error) {
	const currencyIndex, floorIndex, freezeIndex, balanceIndex, optionIndex = 1, 2, 3, 4, 5
	var floorErr, freezeErr error
	if request.hasFloor = string(operands[floorIndex]) != ImportKeep; request.hasFloor {
		request.floor, floorErr = parseInteger(operands[floorIndex])
	}
	if request.hasFreeze = string(operands[freezeIndex]) != ImportKeep; request.hasFreeze {
		request.freeze, freezeErr = parseFreeze(operands[freezeIndex])
	}
	for _, option := range operands[optionIndex:] {
		switch block := slices.IndexFunc(blockOptionNames, func(name string) bool { return commandspec.IsKeyword(option, name) }); {
		case commandspec.IsKeyword(option, "replace") && !request.replaces:
			request.replaces = true
		case block > 0 && request.block == blockNone:
			request.block = blockOption(block)
		default:
			return request, errSyntax
		}
	}
	request.currency = operands[currencyIndex]
	request.balance, err = parseInteger(operands[balanceIndex])
	return request, cmp.Or(checkCurrency(request.currency), floorErr, err, freezeErr)
}

func runImport(e *execution, call *Call) error {
	request, err := parseImportRequest(call.operands)
	if err := cmp.Or(err, e.checkLedgerVersion(call)); err != nil {
		return err
	}
	if request.block != blockNone && !e.transaction.FormatVersion().GetFeatures().HasImportBlocks {
		return newReplyError("ERR '%s' with payments needs format_version=6, and this shard has format_version=%d; finish its upgrade first", call.spec.Name, e.transaction.FormatVersion())
	}
	key, target := call.operands[0], &e.payer
	switch value, err := e.getValue(key); {
	case err != nil:
		return err
	case value.kind == kindAbsent && request.block >= unblockCredits:
		return errNoAccount
	case value.kind == kindAbsent:
		*target = account{currency: request.currency, floor: request.floor, buffer: target.buffer}
	case value.kind != kindAccount:
		return replyError("CONFLICT the key holds something other than an account")
	default:
		if err := target.decode(value.payload); err != nil {
			return err
		}
	}
	status, oldFlags := "duplicate", target.flags
	if request.block < unblockCredits {
		if status, err = e.importBalance(target, &request); err != nil {
			return err
		}
	}
	if isBlocking := request.block == blockFirst || request.block == blockAgain; isBlocking && status == "duplicate" && oldFlags&flagBlocksCredits == 0 {
		if oldFlags&flagBlocksDebits != 0 {
			status = ImportUnblocking
		} else if request.block == blockAgain {
			status = ImportReblocked
		}
	}
	switch {
	case request.block == blockAgain, request.block == blockFirst && oldFlags&flagImported == 0:
		if target.flags |= flagBlocksDebits | flagBlocksCredits; oldFlags&flagBlocksDebits == 0 {
			e.putElement(newImportBlockKey(key), nil)
		}
	case request.block == unblockCredits:
		target.flags &^= flagBlocksCredits
	case request.block == unblockAll:
		target.flags &^= flagBlocksDebits | flagBlocksCredits
		e.hasWritten = true
		e.transaction.DeleteElement(newImportBlockKey(key))
	}
	if target.flags != oldFlags {
		e.putAccount(key, target)
	}
	e.reply.WriteArray(2)
	e.reply.WriteBulkString(status)
	e.reply.WriteInteger(target.imported.lineCount)
	return nil
}

// importBalance sets flagNewSettings if it changes target. It changes no setting that request omits, and lifts no freeze.
func (e *execution) importBalance(target *account, request *importRequest) (status string, err error) {
	isImported, oldFreeze := target.flags&flagImported != 0, target.flags&freezeMask
	if !request.hasFloor {
		request.floor = target.floor
	}
	if !request.hasFreeze {
		request.freeze = oldFreeze
	}
	switch {
	case !bytes.Equal(target.currency, request.currency):
		return "", newReplyError("CONFLICT the account exists with currency=%s", target.currency)
	case target.hasLivePayments():
		return "", errHasLivePayments
	case request.block == blockNone && target.flags&flagBlocksCredits != 0:
		return "", errImportBlocked
	case oldFreeze&^request.freeze != 0:
		return "", newReplyError("CONFLICT the account has frozen=%s, which only ACCOUNT.FREEZE lifts", freezeNames[oldFreeze])
	case !isImported && target.floor != request.floor:
		return "", newReplyError("CONFLICT the account was opened with floor=%d", target.floor)
	case isImported && target.balance == request.balance && target.floor == request.floor && oldFreeze == request.freeze:
		return "duplicate", nil
	case isImported && !request.replaces:
		return "", newReplyError("CONFLICT the account was imported before, and has balance=%d floor=%d frozen=%s", target.balance, target.floor, freezeNames[oldFreeze])
	}
	if err := e.startLedgerClock(); err != nil {
		return "", err
	}
	target.imported.gap, target.imported.timeMs = target.imported.gap+request.balance-target.balance, max(e.getLineTime(), target.statement.lastTimeMs)
	target.balance, target.floor, target.flags = request.balance, request.floor, target.flags&^flagRecreated|request.freeze|flagImported|flagNewSettings
	return "ok", nil
}

func (a *account) hasLivePayments() bool {
	return a.holds.bucketCount > 0 || a.flags&flagImported == 0 && a.statement.lastTimeMs != 0
}

// finishImport precedes the first line of a payment.
func (e *execution) finishImport(key []byte, target *account) {
	if state := target.imported; state.gap != 0 {
		target.balance -= state.gap
		e.addLineAt(key, target, lineOpening, state.gap, nil, max(state.timeMs, target.statement.lastTimeMs))
	}
	target.flags &^= flagImported | flagBlocksDebits | flagBlocksCredits
}
