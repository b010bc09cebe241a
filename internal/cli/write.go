package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/cascade/client"
	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
)

const writeHelp = `Execute one write at most once, retrying through a failover, and print its reply
and token. The command supplies the request id that the payments role requires.

For a transaction, give what follows the request id of ATOMIC: any conditions, then
DO, the number of arguments and each command. Put -- before an argument that starts with --.`

const writeExamples = `  cascade write --dir demo HSET {eu}:orders 17 open
  cascade write --dir demo MEMBEREQ {eu}:orders 17 open DO 4 HSET {eu}:orders 17 paid DO 4 HINCRBY {eu}:totals open -1`

// writeCommand holds the flags of `cascade write`.
type writeCommand struct {
	*clientFlags
	requestID string
}

// writeResult is the output of `cascade write --json`.
type writeResult struct {
	// Status is ok, or duplicate if the payments had been made before.
	Status string `json:"status"`
	Token  string `json:"token"`
	// Replies has one element for each command that ran.
	Replies []any `json:"replies"`
}

func newWriteCommand() *cobra.Command {
	c := &writeCommand{}
	command := &cobra.Command{
		Use:     "write COMMAND...",
		Short:   "Execute a write or a transaction at most once",
		Long:    writeHelp,
		Example: writeExamples,
		// An argument such as -1 is no flag.
		DisableFlagParsing: true,
		RunE:               c.run,
	}
	c.clientFlags = addClientFlags(command, time.Minute)
	command.Flags().StringVar(&c.requestID, "request-id", "", "repeat the write with this `id`, which an unknown outcome has printed")
	return command
}

// parseLongFlags parses the arguments that start with --, and returns the others.
func parseLongFlags(flags *pflag.FlagSet, arguments []string) (words []string, err error) {
	var options []string
	for ; len(arguments) > 0 && arguments[0] != "--"; arguments = arguments[1:] {
		name, isFlag := strings.CutPrefix(arguments[0], "--")
		if !isFlag && (arguments[0] != "-h" || len(words) > 0) {
			words = append(words, arguments[0])
			continue
		}
		if options = append(options, arguments[0]); len(arguments) > 1 && flags.Lookup(name) != nil && flags.Lookup(name).NoOptDefVal == "" {
			options, arguments = append(options, arguments[1]), arguments[1:]
		}
	}
	return append(words, arguments[min(1, len(arguments)):]...), flags.Parse(options)
}

func (c *writeCommand) run(command *cobra.Command, arguments []string) error {
	command.Flags().AddFlagSet(command.PersistentFlags())
	words, err := parseLongFlags(command.Flags(), arguments)
	if err != nil {
		return command.FlagErrorFunc()(command, err)
	}
	if isHelp, _ := command.Flags().GetBool("help"); isHelp {
		return command.Help()
	}
	transaction, isTransaction, err := parseTransaction(words)
	if err == nil {
		transaction.ID, err = parseRequestID(c.requestID)
	}
	if err := errors.Join(err, command.ValidateFlagGroups()); err != nil {
		return err
	}
	cluster, err := c.connect(command.Context())
	if err != nil {
		return err
	}
	defer cluster.Close()
	var result client.AtomicResult
	if isTransaction {
		result, err = cluster.ExecuteAtomic(command.Context(), transaction)
	} else {
		result, err = executeCommand(command.Context(), cluster, transaction.ID, words)
	}
	if id := transaction.ID; errors.Is(err, client.ErrUncertain) && !errors.Is(err, client.ErrExpired) {
		return fmt.Errorf("%w; within 10 minutes, repeat the command with --request-id %d:%s", err, id.IssuedAt.UnixMilli(), id.Name)
	} else if err != nil {
		return err
	}
	return c.printResult(command.OutOrStdout(), result)
}

// executeCommand uses IDEMPOTENT, which a shard has at every format version.
func executeCommand(ctx context.Context, cluster *client.Client, id client.RequestID, words []string) (client.AtomicResult, error) {
	// IDEMPOTENT cannot wrap a payment between slots.
	isPayment := commandspec.GetFlags(words[0])&commandspec.FlagPayment != 0
	if isPayment && !strings.EqualFold(words[0], "hold") && len(words) > 3 && hashslot.Compute([]byte(words[1])) != hashslot.Compute([]byte(words[3])) {
		return cluster.ExecuteAtomic(ctx, client.Atomic{ID: id, Commands: [][]string{words}})
	}
	reply, token := cluster.WriteWithID(ctx, id, words...)
	result, err := client.AtomicResult{Receipt: client.Receipt{Token: token}, Replies: []client.Reply{reply}}, reply.Error()
	if errors.Is(err, client.ErrNotFound) {
		err = nil
	}
	if err != nil || !isPayment {
		return result, err
	}
	if fields, _ := reply.AsStrSlice(); len(fields) == 2 && fields[0] == "duplicate" {
		result.Duplicate, result.Replies = true, nil
		result.Token, err = client.ParseToken(fields[1])
	}
	return result, err
}

// replaceInfinities spells infinite scores as RESP does, because JSON has no such number.
func replaceInfinities(value any) any {
	switch value := value.(type) {
	case float64:
		if math.IsInf(value, 0) {
			return string(resp.AppendDouble(nil, value))
		}
	case []any:
		for index, item := range value {
			value[index] = replaceInfinities(item)
		}
	}
	return value
}

func (c *writeCommand) printResult(output io.Writer, result client.AtomicResult) error {
	printed := writeResult{Status: "ok", Token: result.Token.String(), Replies: []any{}}
	if result.Duplicate {
		printed.Status = "duplicate"
	}
	for _, reply := range result.Replies {
		value, _ := reply.ToAny() // Only a null reply has an error.
		printed.Replies = append(printed.Replies, replaceInfinities(value))
	}
	if c.admin.isJSON {
		return writeJSON(output, printed)
	}
	for _, value := range printed.Replies {
		fmt.Fprintln(output, formatReply(value))
	}
	_, err := fmt.Fprintf(output, "%s token=%s\n", printed.Status, printed.Token)
	return err
}

// formatReply quotes strings, so that stored bytes cannot act on a terminal.
func formatReply(value any) string {
	switch value := value.(type) {
	case nil:
		return "(nil)"
	case string:
		return strconv.Quote(value)
	case []any:
		items := make([]string, len(value))
		for index, item := range value {
			items[index] = formatReply(item)
		}
		return fmt.Sprint(items)
	case map[string]any:
		return fmt.Sprintf("%q", value)
	default:
		return fmt.Sprint(value)
	}
}

// parseRequestID returns a new id if text is empty.
func parseRequestID(text string) (client.RequestID, error) {
	if text == "" {
		return client.NewRequestID(), nil
	}
	timeText, name, _ := strings.Cut(text, ":")
	issuedAtMs, err := strconv.ParseInt(timeText, 10, 64)
	if err != nil || name == "" {
		return client.RequestID{}, fmt.Errorf("--request-id=%q: expected ISSUED_AT_MS:NAME", text)
	}
	return client.RequestID{IssuedAt: time.UnixMilli(issuedAtMs), Name: name}, nil
}

// parseTransaction parses words as the conditions and commands of ATOMIC, unless they are one command.
func parseTransaction(words []string) (transaction client.Atomic, isTransaction bool, err error) {
	if len(words) < 2 {
		return transaction, false, fmt.Errorf("command=%q: expected a name and a key, as in HSET key field value", words)
	}
	for remaining := words; len(remaining) > 0; {
		// The padding lets an incomplete condition reach the check of size.
		operands, size := append(slices.Clone(remaining[1:min(4, len(remaining))]), "", "", ""), 0
		addCondition := func(condition client.Condition, operandCount int) {
			transaction.Conditions, size = append(transaction.Conditions, condition), 1+operandCount
		}
		switch strings.ToUpper(remaining[0]) {
		case "IFEQ":
			addCondition(client.IfEqual(operands[0], operands[1]), 2)
		case "NX":
			addCondition(client.IfAbsent(operands[0]), 1)
		case "XX":
			addCondition(client.IfPresent(operands[0]), 1)
		case "MEMBEREQ":
			addCondition(client.IfMemberEqual(operands[0], operands[1], operands[2]), 3)
		case "MEMBERNX":
			addCondition(client.IfMemberAbsent(operands[0], operands[1]), 2)
		case "DO":
			if count, err := strconv.Atoi(operands[0]); err == nil && count > 0 && count <= len(remaining)-2 {
				transaction.Commands, size = append(transaction.Commands, remaining[2:2+count]), 2+count
			}
		default:
			if len(remaining) == len(words) {
				return transaction, false, nil
			}
		}
		if size == 0 || size > len(remaining) {
			return transaction, true, fmt.Errorf("argument=%q at index=%d: expected a whole condition, or DO argument_count and that many arguments",
				remaining[0], len(words)-len(remaining))
		}
		remaining = remaining[size:]
	}
	if len(transaction.Commands) == 0 {
		err = errors.New("expected DO argument_count command after the conditions")
	}
	return transaction, true, err
}
