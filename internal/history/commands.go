package history

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/internal/gtid"
)

// The key spaces of a run.
const (
	accountSpace  = "account"
	paymentSpace  = "payment"
	registerSpace = "register"
)

// refusalCodes are the errors that docs/commands.md defines as "not executed".
var refusalCodes = []string{"MOVED", "TRYAGAIN", "CLUSTERDOWN", "LOADING", "STALE", "OOM"}

// encodeCommand returns the command of operation and its arguments.
func (w *workload) encodeCommand(operation *Operation) (string, []any) {
	switch operation.Kind {
	case KindTransfer:
		terms := w.getTerms(operation.Payment)
		return "TRANSFER", []any{w.formatKey(paymentSpace, operation.Payment),
			w.formatKey(accountSpace, terms.From), w.formatKey(accountSpace, terms.To), terms.Amount, "MEMO", w.memo}
	case KindReadPayment:
		return "HGETALL", []any{w.formatKey(paymentSpace, operation.Payment)}
	case KindSetRegister:
		key := w.formatKey(registerSpace, operation.Register)
		return "WITHGTID", []any{key, "SET", key, operation.Value}
	case KindGetRegister:
		return "GET", []any{w.formatKey(registerSpace, operation.Register)}
	}
	var accounts []any
	for account := range accountCount {
		accounts = append(accounts, w.formatKey(accountSpace, account))
	}
	if operation.Kind == KindTokenRead {
		return "READAFTER", append([]any{accounts[0], gtid.Token{Shard: w.shard, GTID: operation.GTID}.String(), "MGET"}, accounts...)
	}
	return "MGET", accounts
}

// decodeReply sets the outcome and results of operation from what Receive returned.
func (w *workload) decodeReply(operation *Operation, reply any, err error) {
	if err == nil {
		operation.Outcome = OutcomeOK
		if err := w.decodeResult(operation, reply); err != nil {
			operation.Outcome, operation.Error = OutcomeInvalid, fmt.Sprintf("reply=%.40q: %v", reply, err)
		}
		return
	}
	errorReply, isReply := errors.AsType[redis.Error](err)
	code, _, _ := strings.Cut(string(errorReply), " ")
	switch {
	case !isReply:
		operation.Outcome = OutcomeUnknown
	case code == "UNCERTAIN" && operation.isWrite():
		operation.Outcome, operation.Error = OutcomeUnknown, code
	case code == "INSUFFICIENT" && operation.Kind == KindTransfer:
		operation.Outcome = OutcomeInsufficient
	case slices.Contains(refusalCodes, code), strings.HasPrefix(string(errorReply), "ERR The request was not executed"):
		operation.Outcome, operation.Error = OutcomeRefused, code
	default:
		operation.Outcome, operation.Error = OutcomeInvalid, string(errorReply)
	}
}

func (w *workload) decodeResult(operation *Operation, reply any) error {
	switch operation.Kind {
	case KindTransfer, KindSetRegister:
		fields, err := redis.Strings(reply, nil)
		if err != nil || len(fields) != 2 || !slices.Contains([]string{"ok", "OK", "duplicate"}, fields[0]) {
			return errors.New("expected a status and a token")
		}
		operation.Outcome = Outcome(strings.ToLower(fields[0]))
		return w.decodeToken(operation, fields[1])
	case KindReadPayment:
		return w.decodePayment(operation, reply)
	case KindGetRegister:
		var err error
		if reply != nil {
			operation.Value, err = redis.Int64(reply, nil)
		}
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

func (w *workload) decodePayment(operation *Operation, reply any) error {
	fields, err := redis.StringMap(reply, nil)
	if err != nil || len(fields) == 0 {
		operation.Outcome = OutcomeAbsent
		return err
	}
	terms := w.getTerms(operation.Payment)
	if fields["from"] != w.formatKey(accountSpace, terms.From) || fields["to"] != w.formatKey(accountSpace, terms.To) ||
		fields["amount"] != strconv.FormatInt(terms.Amount, 10) || fields["memo"] != w.memo {
		return fmt.Errorf("expected terms=%+v and the memo that was sent", terms)
	}
	if operation.Outcome = Outcome(fields["status"]); operation.Outcome != OutcomeOK && operation.Outcome != OutcomeInsufficient {
		return errors.New("expected the status ok or insufficient")
	}
	operation.GTID, err = gtid.Parse(fields["gtid"])
	return err
}

func (w *workload) decodeToken(operation *Operation, text string) error {
	token, err := gtid.ParseToken(text)
	if err == nil && token.Shard != w.shard {
		err = fmt.Errorf("expected a token of shard=%d", w.shard)
	}
	operation.GTID = token.GTID
	return err
}
