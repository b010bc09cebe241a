package checker

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"

	"github.com/gomodule/redigo/redis"
	goredis "github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"example.com/cascade/internal/base/wakeup"
)

const libraryWorkerCount = 3

// libraryMix has the requests that docs/clients.md calls safe under a library's own retries.
var libraryMix = []Kind{KindTransfer, KindTransfer, KindRESP3Increment, KindReadBalances}

var disableLibraryLog = sync.OnceFunc(logging.Disable)

// newLibraries returns go-redis clients with default options, by the name of their server.
func (r *Recorder) newLibraries() map[string]goredis.UniversalClient {
	options, libraries := &r.options, map[string]goredis.UniversalClient{}
	disableLibraryLog()
	if options.HasStockClients {
		libraries["cluster"] = r.newClusterLibrary()
	}
	for _, address := range options.Gateways {
		libraries[address] = goredis.NewClient(&goredis.Options{Addr: address, Username: options.Username, Password: options.Password})
	}
	return libraries
}

func (r *Recorder) newClusterLibrary() goredis.UniversalClient {
	disableLibraryLog()
	cluster := &goredis.ClusterOptions{TLSConfig: r.options.TLS, Username: r.options.Username, Password: r.options.Password}
	for _, node := range r.options.Nodes {
		cluster.Addrs = append(cluster.Addrs, node.Address)
	}
	return goredis.NewClusterClient(cluster)
}

// runLibrary records calls of library until ctx ends, and closes it.
func (r *Recorder) runLibrary(ctx context.Context, name string, library goredis.UniversalClient) {
	var workers sync.WaitGroup
	for range libraryWorkerCount {
		workers.Go(func() {
			for wakeup.Sleep(ctx, counterInterval) {
				operation := r.workload.generateOperation(libraryMix)
				operation.Route, operation.Node, operation.Connection, operation.Start = RouteLibrary, name, int(r.connectionCount.Add(1)), r.Elapsed()
				replies, err := callLibrary(ctx, library, r.workload.encodeRequests(&operation))
				operation.End = r.Elapsed()
				if r.workload.decodeReplies(&operation, replies, err); operation.Outcome == OutcomeRefused {
					operation.Outcome = OutcomeUnknown // The refusal covers only the library's last attempt.
				}
				r.addOperation(operation)
			}
		})
	}
	<-ctx.Done()
	_ = library.Close()
	workers.Wait()
}

// callLibrary sends one command or one transaction. It returns the last reply and its error in redigo's types.
func callLibrary(ctx context.Context, library goredis.UniversalClient, requests []request) (replies []any, err error) {
	var result any
	if len(requests) == 1 {
		result, err = library.Do(ctx, redis.Args{requests[0].name}.Add(requests[0].arguments...)...).Result()
	} else {
		transaction := library.TxPipeline()
		var commands []any
		for _, request := range requests[1 : len(requests)-1] {
			commands = append(commands, transaction.Do(ctx, redis.Args{request.name}.Add(request.arguments...)...))
		}
		_, err = transaction.Exec(ctx)
		result = commands
	}
	if errorReply, isReply := errors.AsType[goredis.Error](err); isReply {
		err = redis.Error(errorReply.Error())
	}
	return append(make([]any, len(requests)-1), convertResult(result)), err
}

func convertResult(result any) any {
	switch result := result.(type) {
	case nil:
		return nil
	case *goredis.Cmd:
		return convertResult(result.Val())
	case float64:
		return strconv.AppendFloat(nil, result, 'f', -1, 64)
	case []any:
		for index := range result {
			result[index] = convertResult(result[index])
		}
		return result
	default:
		return fmt.Append(nil, result)
	}
}
