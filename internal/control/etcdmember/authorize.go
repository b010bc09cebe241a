package etcdmember

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/config"
)

// recheckInterval spaces the checks that the receiver of a watch is still a member.
const recheckInterval = time.Second

var errControllersOnly = errors.New("may only use transactions and watches")

// authorizer checks each request on a member's client listener against the
// caller's certificate. Controllers may do everything, and nodes what their Grant allows.
type authorizer struct {
	controllerIDs []string
	policy        *metadata.AccessPolicy
	// getServer returns nil while the member is stopped.
	getServer func() *etcdserver.EtcdServer
}

func newAuthorizer(cluster *config.Cluster, getServer func() *etcdserver.EtcdServer) *authorizer {
	a := &authorizer{controllerIDs: cluster.ListControllerIDs(), getServer: getServer}
	a.policy = metadata.NewAccessPolicy(cluster, a.readKey)
	return a
}

func (a *authorizer) readKey(ctx context.Context, key string) (*mvccpb.KeyValue, error) {
	server := a.getServer()
	if server == nil {
		return nil, errors.New("cannot be checked while the member starts")
	}
	response, err := server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(key), Serializable: true})
	if err != nil || len(response.Kvs) == 0 {
		return nil, err
	}
	return response.Kvs[0], nil
}

// authorize returns an error unless the caller in ctx may send request.
func (a *authorizer) authorize(ctx context.Context, request any) error {
	var identity string
	var certificate network.Certificate
	if caller, found := peer.FromContext(ctx); found {
		info, _ := caller.AuthInfo.(credentials.TLSInfo)
		identity, certificate = network.GetIdentity(info.State), network.GetCertificate(info.State)
	}
	if slices.Contains(a.controllerIDs, identity) {
		return nil
	}
	grant, err := a.policy.FindGrant(ctx, identity, certificate)
	if err == nil {
		err = checkRequest(grant, request)
	}
	if err != nil {
		return status.Errorf(codes.PermissionDenied, "identity=%q %v", identity, err)
	}
	return nil
}

func checkRequest(grant metadata.Grant, request any) error {
	switch request := request.(type) {
	case *etcdserverpb.TxnRequest:
		return grant.CheckTransaction(request)
	case *etcdserverpb.WatchRequest:
		if creation := request.GetCreateRequest(); creation != nil {
			return grant.CheckRead(creation.Key, creation.RangeEnd)
		}
		return nil
	}
	return errControllersOnly
}

func (a *authorizer) interceptCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := a.authorize(ctx, request); err != nil {
		return nil, err
	}
	return handle(ctx, request)
}

func (a *authorizer) interceptStream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	return handle(service, &authorizedStream{ServerStream: stream, authorizer: a, checkedAt: time.Now()})
}

// authorizedStream checks each request of a stream, and stops the responses to a removed node.
type authorizedStream struct {
	grpc.ServerStream
	authorizer *authorizer
	// checkedAt and refusal belong to the sending goroutine.
	checkedAt time.Time
	refusal   error
}

func (s *authorizedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	return s.authorizer.authorize(s.Context(), request)
}

// SendMsg checks after sending, so that a node learns of its own removal.
func (s *authorizedStream) SendMsg(response any) error {
	if s.refusal != nil {
		return s.refusal
	}
	err := s.ServerStream.SendMsg(response)
	if time.Since(s.checkedAt) >= recheckInterval {
		s.checkedAt, s.refusal = time.Now(), s.authorizer.authorize(s.Context(), &etcdserverpb.WatchRequest{})
	}
	return err
}
