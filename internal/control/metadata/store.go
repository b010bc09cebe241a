package metadata

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"example.com/cascade/internal/base/hedge"
	"example.com/cascade/internal/replication/lineage"
)

// schedule says how long after one attempt the next starts, and how many do.
type schedule struct {
	delay       time.Duration
	maxAttempts int
}

var (
	// A follower forwards a proposal to the leader that it knows, and etcd
	// never re-sends it. When that leader dies, only a new attempt succeeds,
	// so this delay bounds what a failover loses after etcd's own election.
	urgent = schedule{60 * time.Millisecond, 50}
	// Other requests outlast one election, and add little to a slow store's load.
	routine = schedule{350 * time.Millisecond, 4}
)

const (
	// requestTimeout bounds a request over all its attempts.
	requestTimeout = 3 * time.Second

	maxResponseSize = 256 << 20
	// maxTransactionSize stays below etcd's default limit of 128 operations.
	maxTransactionSize = 100

	// WindowSize is the gRPC flow control window for both ends of a connection to
	// the store. A dynamic window costs a ping and its reply for each small message.
	WindowSize = 1 << 20
)

// Options configures Connect.
type Options struct {
	// Endpoints holds the client "host:port" of each etcd member.
	Endpoints []string
	// Dial, unless nil, replaces the default dialer.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// TLS, unless nil, is applied on top of the dialed connection.
	TLS       *tls.Config
	ClusterID string
	Logger    *slog.Logger
	// Sign, unless nil, signs each layout and recovery that the Store writes. Only a controller writes those.
	Sign func(message []byte) (signed []byte, err error)
}

// Store is a client of one cluster's records. It is safe for concurrent use.
//
// It has one connection to each member and sends hedged attempts, because a
// multi-endpoint etcd client keeps using a paused member.
type Store struct {
	keySpace
	options      Options
	members      atomic.Pointer[memberSet]
	logger       *slog.Logger
	bootThrottle throttle
	signer       lineage.Signer
	// shardCount is the cluster's, once WatchRoutes has read it.
	shardCount atomic.Int32
	// watchErrors maps each watched prefix to the error of its last read, or to nil.
	watchErrors sync.Map
	// watchStarts maps the prefix of each connected watch to its watcher.connectedRevision.
	watchStarts sync.Map
}

// memberSet has one connection to each member of a store.
type memberSet struct {
	connections []*grpc.ClientConn
	// preferred is the index of the member that answered last.
	preferred atomic.Int32
}

func (m *memberSet) close() (err error) {
	for _, connection := range m.connections {
		err = errors.Join(err, connection.Close())
	}
	return err
}

// Connect returns a Store without waiting for any member. It keeps a
// connection to every member open until ctx ends or Close is called, so that
// a failover does not pay for a handshake.
func Connect(ctx context.Context, options Options) (*Store, error) {
	if len(options.Endpoints) == 0 || options.ClusterID == "" {
		return nil, fmt.Errorf("connect to store: endpoints=%v and cluster_id=%q must not be empty", options.Endpoints, options.ClusterID)
	}
	store := &Store{keySpace: newKeySpace(options.ClusterID), logger: options.Logger, signer: lineage.Signer{ClusterID: options.ClusterID, Sign: options.Sign}}
	if store.logger == nil {
		store.logger = slog.New(slog.DiscardHandler)
	}
	store.options = options
	if err := store.SetEndpoints(ctx, options.Endpoints); err != nil {
		return nil, err
	}
	return store, nil
}

// SetEndpoints replaces the members. Requests in flight fail, and watches continue as after a rebuild of the store.
// It must not run beside Close.
func (s *Store) SetEndpoints(ctx context.Context, endpoints []string) error {
	members := &memberSet{}
	members.preferred.Store(rand.Int32N(int32(len(endpoints)))) // Spreads the fleet's watches.
	for _, endpoint := range endpoints {
		member, err := DialMember(endpoint, s.options)
		if err != nil {
			return errors.Join(fmt.Errorf("connect to store endpoint=%s: %w", endpoint, err), members.close())
		}
		members.connections = append(members.connections, member)
		go keepConnected(ctx, member)
	}
	if previous := s.members.Swap(members); previous != nil {
		return previous.close()
	}
	return nil
}

// DialMember returns an idle connection to the etcd member at address. Of
// options it uses Dial and TLS.
func DialMember(address string, options Options) (*grpc.ClientConn, error) {
	transportCredentials := insecure.NewCredentials()
	if options.TLS != nil {
		transportCredentials = credentials.NewTLS(options.TLS)
	}
	dialOptions := []grpc.DialOption{
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithNoProxy(),
		grpc.WithIdleTimeout(0),
		grpc.WithStaticStreamWindowSize(WindowSize),
		grpc.WithStaticConnWindowSize(WindowSize),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: requestTimeout,
		}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseSize)),
	}
	dialer := &memberDialer{options: options}
	dialOptions = append(dialOptions, grpc.WithContextDialer(dialer.dial), grpc.WithUnaryInterceptor(dialer.interceptCall))
	return grpc.NewClient("passthrough:///"+address, dialOptions...)
}

// keepConnected reconnects member whenever it becomes idle. gRPC alone would
// wait for the next request.
func keepConnected(ctx context.Context, member *grpc.ClientConn) {
	for {
		state := member.GetState()
		if state == connectivity.Idle {
			member.Connect()
		}
		if state == connectivity.Shutdown || !member.WaitForStateChange(ctx, state) {
			return
		}
	}
}

// Close closes the connections.
func (s *Store) Close() error { return s.members.Load().close() }

// transaction is an etcd transaction. It may take effect more than once, and
// late, so one that writes must have conditions or be harmless to repeat.
type transaction struct {
	conditions           []clientv3.Cmp
	onSuccess, onFailure []clientv3.Op
}

// commit runs request with hedged attempts. After an error the
// outcome is unknown.
func (s *Store) commit(ctx context.Context, attempts schedule, request transaction) (*clientv3.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	members := s.members.Load()
	policy := hedge.Policy{
		TargetCount: len(members.connections), Preferred: &members.preferred,
		Delay: attempts.delay, MaxAttempts: attempts.maxAttempts,
	}
	response, err := hedge.Do(ctx, policy, func(ctx context.Context, index int) (*clientv3.TxnResponse, error) {
		client := clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(members.connections[index]), nil)
		return client.Txn(ctx).If(request.conditions...).Then(request.onSuccess...).Else(request.onFailure...).Commit()
	})
	if err != nil {
		return nil, requestError{err}
	}
	return response, nil
}

// run commits operations unconditionally. Reads are linearizable.
func (s *Store) run(ctx context.Context, operations ...clientv3.Op) (*clientv3.TxnResponse, error) {
	return s.commit(ctx, routine, transaction{onSuccess: operations})
}

// runInBatches is run for any number of writes, which are then not atomic.
func (s *Store) runInBatches(ctx context.Context, writes []clientv3.Op) error {
	for batch := range slices.Chunk(writes, maxTransactionSize) {
		if _, err := s.run(ctx, batch...); err != nil {
			return err
		}
	}
	return nil
}

// buildSwap returns a transaction that applies writes if key is at revision
// (S1), and whose last response is in either case the resulting key.
func buildSwap(key string, revision int64, value string, writes ...clientv3.Op) transaction {
	return transaction{
		conditions: []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(key), "=", revision)},
		onSuccess:  append(append([]clientv3.Op{clientv3.OpPut(key, value)}, writes...), clientv3.OpGet(key)),
		onFailure:  []clientv3.Op{clientv3.OpGet(key)},
	}
}

// putIfChanged writes value only if it differs, so that watchers are not woken.
func putIfChanged(key, value string) clientv3.Op {
	isEqual := clientv3.Compare(clientv3.Value(key), "=", value)
	return clientv3.OpTxn([]clientv3.Cmp{isEqual}, nil, []clientv3.Op{clientv3.OpPut(key, value)})
}

// getEntry returns the first key read by the operation at index, or nil.
func getEntry(response *clientv3.TxnResponse, index int) *mvccpb.KeyValue {
	if entries := response.Responses[index].GetResponseRange().GetKvs(); len(entries) > 0 {
		return entries[0]
	}
	return nil
}

// getSwapResult returns the key of a transaction from buildSwap, or nil.
func getSwapResult(response *clientv3.TxnResponse) *mvccpb.KeyValue {
	return getEntry(response, len(response.Responses)-1)
}

// decode parses entry into target, and leaves target alone if the key is absent or deleted.
func decode(entry *mvccpb.KeyValue, target any) error {
	if len(entry.GetValue()) == 0 {
		return nil
	}
	if err := json.Unmarshal(entry.Value, target); err != nil {
		return fmt.Errorf("decode store key=%s: %w", entry.Key, err)
	}
	return nil
}

// encode formats a record. Records hold only types that always encode.
func encode(record any) string {
	encoded, err := json.Marshal(record)
	if err != nil {
		panic(fmt.Sprintf("encode record of type=%T: %v", record, err))
	}
	return string(encoded)
}
