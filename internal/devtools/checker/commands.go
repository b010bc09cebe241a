package checker

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/internal/model/gtid"
)

// The key spaces of a run.
const (
	accountSpace  = "account"
	paymentSpace  = "payment"
	feeSpace      = "fee"
	registerSpace = "register"
	counterSpace  = "counter"
	plainSpace    = "plain"
)

// registerField makes a register a hash, because the payments role cannot overwrite a string.
const registerField = "value"

// refusalCodes are the errors that docs/commands.md defines as "not executed".
var refusalCodes = []string{"MOVED", "TRYAGAIN", "CLUSTERDOWN", "LOADING", "STALE", "OOM", "IOERR", "DISKFULL", "OVERLOAD", "EXECABORT", "UNAVAILABLE", "NOSESSION", expiredCode}

// issueTimeCode is the Operation.Error of a request whose issued_at_ms is far from the primary's clock.
const issueTimeCode = "ISSUED_AT"

// request is one RESP command.
type request struct {
	name      string
	arguments []any
}

// encodeRequests returns the requests of operation, each of which gets one reply.
func (w *workload) encodeRequests(operation *Operation) []request {
	if operation.isCounterTransaction() {
		return w.encodeTransaction(operation)
	}
	if operation.Kind == KindTransfer {
		return w.encodePayment(operation)
	}
	if operation.Kind == KindPlainWrite {
		return w.encodePlainWrite(operation)
	}
	if operation.Kind == KindSetRegister && operation.isAtomic {
		key := w.formatKey(registerSpace, operation.Register)
		return w.encodeNewTransaction(operation, encodeCondition(key, registerField, operation.Expected), request{"HMSET", []any{key, registerField, operation.Value}})
	}
	name, arguments := w.encodeCommand(operation)
	return []request{{name, arguments}}
}

// encodeCommand returns the command of operation and its arguments.
func (w *workload) encodeCommand(operation *Operation) (string, []any) {
	switch operation.Kind {
	case KindReadPayment:
		return "HGETALL", []any{w.formatPaymentKey(paymentSpace, operation.Payment)}
	case KindReadPlainWrite:
		return "HGET", []any{w.formatKey(plainSpace, 0), operation.PlainWrite}
	case KindSetRegister:
		key := w.formatKey(registerSpace, operation.Register)
		return "WITHGTID", []any{key, "HMSET", key, registerField, operation.Value}
	case KindGetRegister:
		return "HGET", []any{w.formatKey(registerSpace, operation.Register), registerField}
	}
	var accounts []any
	for account := range accountCount {
		accounts = append(accounts, w.formatKey(accountSpace, account))
	}
	if operation.Kind == KindTokenRead || operation.Kind == KindForeignRead {
		return "READAFTER", append([]any{accounts[0], gtid.Token{Shard: w.shard + operation.ShardOffset, GTID: operation.GTID}.String(), "MGET"}, accounts...)
	}
	return "MGET", accounts
}

// decodeReplies sets the outcome and results of operation from its replies, or from the error of the last one.
func (w *workload) decodeReplies(operation *Operation, replies []any, err error) {
	if err == nil {
		operation.Outcome = OutcomeOK
		if err := w.decodeResult(operation, replies); err != nil {
			operation.Outcome, operation.Error = OutcomeInvalid, fmt.Sprintf("replies=%.40q: %v", replies, err)
		}
		return
	}
	errorReply, isReply := errors.AsType[redis.Error](err)
	code := parseErrorCode(errorReply)
	switch {
	case !isReply:
		operation.Outcome = OutcomeUnknown
	case code == "UNCERTAIN" && operation.isWrite():
		operation.Outcome, operation.Error = OutcomeUnknown, code
	case operation.Kind == KindTransfer && (strings.HasPrefix(string(errorReply), "INSUFFICIENT") || strings.HasPrefix(string(errorReply), declinedLegPrefix)):
		operation.Outcome = OutcomeInsufficient
	case operation.Kind == KindTransfer && slices.Contains(declineCodes[w.getDefect(operation.Payment)], code):
		operation.Outcome = OutcomeDeclined
	case code == "CONDITION" && operation.Expected != nil:
		operation.Outcome = OutcomeAborted
	case w.isFormError(operation, errorReply):
		operation.Outcome, operation.Error = OutcomeRefused, formCode
	case isIssueTimeError(errorReply):
		operation.Outcome, operation.Error = OutcomeRefused, issueTimeCode
	case operation.Kind == KindForeignRead, slices.Contains(refusalCodes, code):
		operation.Outcome, operation.Error = OutcomeRefused, code
	default:
		operation.Outcome, operation.Error = OutcomeInvalid, string(errorReply)
	}
}

// parseErrorCode returns the code of an error, or that of the command for which it discarded a transaction, or the cause of an UNCERTAIN.
func parseErrorCode(errorReply redis.Error) string {
	var index int
	code, _, _ := strings.Cut(string(errorReply), " ")
	_, _ = fmt.Sscanf(string(errorReply), "EXECABORT index=%d code=%s", &index, &code) // Any other error keeps its code.
	// Such a reply says that its attempt had no effect, so it is checked as a refusal.
	if _, err := fmt.Sscanf(string(errorReply), "UNCERTAIN cause=%s", &code); err == nil {
		return strings.ToUpper(code)
	}
	return code
}

func (w *workload) decodeResult(operation *Operation, replies []any) error {
	switch reply := replies[len(replies)-1]; {
	case operation.Kind == KindTransfer && w.getDefect(operation.Payment) != "":
		return fmt.Errorf("expected a final decline with status=%s", w.getDefect(operation.Payment))
	case operation.isAtomic:
		return w.decodeAtomicResult(operation, reply)
	case operation.isCounterTransaction():
		return w.decodeTransaction(operation, replies)
	default:
		return w.decodePlainResult(operation, reply, len(replies) > 1)
	}
}

// decodePlainResult decodes the reply of one command, or the results of a transaction that hasTwoLegs.
func (w *workload) decodePlainResult(operation *Operation, reply any, hasTwoLegs bool) (err error) {
	if hasTwoLegs {
		if reply, err = mergeLegResults(reply); err != nil {
			return err
		}
	}
	switch operation.Kind {
	case KindForeignRead:
		return errors.New("expected an error for a token that is not in the history")
	case KindTransfer, KindSetRegister:
		fields, err := redis.Strings(reply, nil)
		if err != nil || len(fields) != 2 || !slices.Contains([]string{"ok", "OK", "duplicate"}, fields[0]) {
			return errors.New("expected a status and a token")
		}
		operation.Outcome = Outcome(strings.ToLower(fields[0]))
		return w.decodeToken(operation, fields[1])
	case KindReadPayment:
		return w.decodePayment(operation, reply)
	case KindGetRegister, KindPlainWrite, KindReadPlainWrite:
		operation.Value, err = decodeInteger(reply)
		return err
	}
	values, err := redis.Values(reply, nil)
	if err != nil || len(values) != accountCount {
		return fmt.Errorf("expected %d balances", accountCount)
	}
	operation.Balances = new(Balances)
	for account, value := range values {
		if value == nil {
			operation.Balances[account] = absentBalance
		} else if operation.Balances[account], err = redis.Int64(value, nil); err != nil {
			return err
		}
	}
	return nil
}

// decodeInteger returns 0 for a null reply.
func decodeInteger(reply any) (int64, error) {
	if reply == nil {
		return 0, nil
	}
	return redis.Int64(reply, nil)
}

func isErrorReply(reply any) bool {
	_, isError := reply.(redis.Error)
	return isError
}

func (w *workload) decodePayment(operation *Operation, reply any) error {
	fields, err := redis.StringMap(reply, nil)
	if err != nil || len(fields) == 0 {
		operation.Outcome = OutcomeAbsent
		return err
	}
	terms := w.getTerms(operation.Payment)
	if fields["from"] != w.formatKey(accountSpace, terms.From) || fields["to"] != w.formatKey(w.getRecipientSpace(operation.Payment), terms.To) ||
		fields["amount"] != strconv.FormatInt(terms.Amount-w.getFee(operation.Payment), 10) || fields["memo"] != string(w.Memo) {
		return fmt.Errorf("expected terms=%+v and the memo that was sent", terms)
	}
	if operation.Outcome = w.decodeStatus(operation.Payment, fields["status"]); operation.Outcome == OutcomeInvalid {
		return fmt.Errorf("unexpected status=%s", fields["status"])
	}
	operation.GTID, err = gtid.Parse(fields["gtid"])
	return err
}

func (w *workload) decodeToken(operation *Operation, text string) error {
	token, err := gtid.ParseToken(text)
	if err == nil && token.Shard != w.shard && (!w.followsSplits || !isChildToken(token, w.shard)) {
		err = fmt.Errorf("expected a token of shard=%d", w.shard)
	}
	operation.GTID, operation.ShardOffset = token.GTID, token.Shard-w.shard
	return err
}
