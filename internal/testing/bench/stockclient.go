package bench

import (
	"context"
	"fmt"
	"strconv"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/client"
)

// stockClient is valkey-go with its default options. It repeats no payment.
type stockClient struct {
	valkey.Client
}

func connectStockClient(options *Options) (*stockClient, error) {
	connected, err := valkey.NewClient(valkey.ClientOption{
		InitAddress: []string{options.GatewayAddress}, Username: options.Client.Username, Password: options.Client.Password,
	})
	if err != nil {
		return nil, fmt.Errorf("connect to gateway=%s: %w", options.GatewayAddress, err)
	}
	return &stockClient{connected}, nil
}

func (s *stockClient) transferBatch(ctx context.Context, payments []client.Payment) []client.TransferResult {
	commands := make(valkey.Commands, len(payments))
	for index, payment := range payments {
		commands[index] = s.B().Arbitrary("TRANSFER").Keys(payment.Key, payment.From, payment.To).
			Args(strconv.FormatInt(payment.Amount, 10), "MEMO", payment.Memo).Build()
	}
	results := make([]client.TransferResult, len(payments))
	for index, reply := range s.DoMulti(ctx, commands...) {
		results[index].Token, results[index].Err = parseTransferToken(reply)
	}
	return results
}

func parseTransferToken(reply valkey.ValkeyResult) (client.Token, error) {
	fields, err := reply.AsStrSlice()
	if err != nil {
		return client.Token{}, err
	}
	if len(fields) != 2 {
		return client.Token{}, fmt.Errorf("TRANSFER returned %q, expected a status and a token", fields)
	}
	return client.ParseToken(fields[1])
}
