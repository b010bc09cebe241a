package bench

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/valkey-io/valkey-go"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/hashslot"
)

// Library is the client library that sends the payments.
type Library string

// The libraries. The stock ones keep their default options.
const (
	LibraryCascade Library = "cascade"
	// LibraryValkeyGo pipelines all payments on one connection.
	LibraryValkeyGo Library = "valkey-go"
	// LibraryGoRedis has pools with one payment in flight on each connection.
	LibraryGoRedis Library = "go-redis"
)

// Without a gateway, the application repeats a payment for which go-redis returned an error.
const (
	applicationRetryInterval = 10 * time.Millisecond
	applicationRetryTimeout  = 2 * time.Minute
)

// pendingRetryInterval separates the attempts of a payment that waits for its credit.
const pendingRetryInterval = 10 * time.Millisecond

// paymentSender is a connected client library.
type paymentSender interface {
	TransferBatch(ctx context.Context, payments []client.Payment) []client.TransferResult
	Close()
}

func connectStockClient(options *Options) (paymentSender, error) {
	target := options.Client
	if options.GatewayAddress != "" {
		target.Addresses, target.TLS = []string{options.GatewayAddress}, nil
	}
	switch options.Library {
	case LibraryValkeyGo:
		return connectValkeyGo(target)
	case LibraryGoRedis:
		return newGoRedisPools(target, options.PoolCount, options.GatewayAddress == ""), nil
	default:
		return nil, fmt.Errorf("library=%q: expected %s, %s or %s", options.Library, LibraryCascade, LibraryValkeyGo, LibraryGoRedis)
	}
}

type valkeyGoClient struct {
	valkey.Client
}

func connectValkeyGo(target client.Options) (paymentSender, error) {
	connected, err := valkey.NewClient(valkey.ClientOption{
		InitAddress: target.Addresses, TLSConfig: target.TLS, Username: target.Username, Password: target.Password,
	})
	if err != nil {
		return nil, fmt.Errorf("connect valkey-go to addresses=%v: %w", target.Addresses, err)
	}
	return valkeyGoClient{connected}, nil
}

func (c valkeyGoClient) TransferBatch(ctx context.Context, payments []client.Payment) []client.TransferResult {
	buildCommand := func(payment client.Payment) valkey.Completed {
		return c.B().Arbitrary("TRANSFER").Keys(payment.Key, payment.From).Args(payment.To, strconv.FormatInt(payment.Amount, 10), "MEMO", payment.Memo).Build()
	}
	commands := make(valkey.Commands, len(payments))
	for index, payment := range payments {
		commands[index] = buildCommand(payment)
	}
	results := make([]client.TransferResult, len(payments))
	for index, reply := range c.DoMulti(ctx, commands...) {
		results[index].Token, results[index].Err = parseTransferToken(reply.AsStrSlice())
		waitForCredit(ctx, &results[index], func() ([]string, error) { return c.Do(ctx, buildCommand(payments[index])).AsStrSlice() })
	}
	return results
}

// goRedisPools stands for several application processes, which take the payments in turn.
type goRedisPools struct {
	pools     []redis.UniversalClient
	isDirect  bool
	sentCount atomic.Uint64
}

func newGoRedisPools(target client.Options, poolCount int, isDirect bool) *goRedisPools {
	logging.Disable()
	p := &goRedisPools{isDirect: isDirect}
	for range poolCount {
		p.pools = append(p.pools, redis.NewUniversalClient(&redis.UniversalOptions{
			Addrs: target.Addresses, IsClusterMode: isDirect, TLSConfig: target.TLS, Username: target.Username, Password: target.Password,
		}))
	}
	return p
}

func (p *goRedisPools) TransferBatch(ctx context.Context, payments []client.Payment) []client.TransferResult {
	results := make([]client.TransferResult, len(payments))
	for index, payment := range payments {
		results[index].Token, results[index].Err = parseTransferToken(p.sendPayment(ctx, payment))
		waitForCredit(ctx, &results[index], func() ([]string, error) { return p.sendPayment(ctx, payment) })
	}
	return results
}

func (p *goRedisPools) sendPayment(ctx context.Context, payment client.Payment) ([]string, error) {
	pool := p.pools[p.sentCount.Add(1)%uint64(len(p.pools))]
	send := func() ([]string, error) {
		if hashslot.Compute([]byte(payment.From)) != hashslot.Compute([]byte(payment.To)) {
			return pool.FCall(ctx, "transfer", []string{payment.Key, payment.From}, payment.To, payment.Amount, "MEMO", payment.Memo).StringSlice()
		}
		return pool.FCall(ctx, "transfer", []string{payment.Key, payment.From, payment.To}, payment.Amount, "MEMO", payment.Memo).StringSlice()
	}
	if !p.isDirect {
		return send()
	}
	return backoff.Retry(ctx, send, backoff.WithBackOff(backoff.NewConstantBackOff(applicationRetryInterval)), backoff.WithMaxElapsedTime(applicationRetryTimeout))
}

func (p *goRedisPools) Close() {
	for _, pool := range p.pools {
		_ = pool.Close()
	}
}

// waitForCredit repeats a payment with send while its result is pending.
func waitForCredit(ctx context.Context, result *client.TransferResult, send func() ([]string, error)) {
	for start := time.Now(); errors.Is(result.Err, client.ErrPending) && time.Since(start) < applicationRetryTimeout && wakeup.Sleep(ctx, pendingRetryInterval); {
		result.Token, result.Err = parseTransferToken(send())
	}
}

func parseTransferToken(fields []string, err error) (client.Token, error) {
	if err != nil {
		return client.Token{}, err
	}
	if len(fields) == 2 && fields[0] == "pending" {
		return client.Token{}, client.ErrPending
	}
	if len(fields) < 2 || fields[0] != "ok" && fields[0] != "duplicate" {
		return client.Token{}, fmt.Errorf("TRANSFER returned %q, expected a status and a token", fields)
	}
	return client.ParseToken(fields[1])
}
