package main

import (
	"context"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"example.com/cascade/internal/devtools/bench/load"
)

// etcd is the reference for the failover gap of Raft. It stores each payment's
// memo under its id and keeps no balances.
type etcd struct {
	failoverClient
	members []*clientv3.Client
}

func openEtcd(options connectionOptions) (database, error) {
	cluster := &etcd{failoverClient: failoverClient{nodeCount: len(options.addresses)}}
	// One client per member, because a shared one keeps using a paused member.
	for _, address := range options.addresses {
		member, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop()})
		if err != nil {
			return nil, err
		}
		cluster.members = append(cluster.members, member)
	}
	return cluster, nil
}

func (e *etcd) findPrimary(ctx context.Context) (int, error) {
	leaderIndex := -1
	for index, member := range e.members {
		status, err := member.Status(ctx, member.Endpoints()[0])
		if err != nil {
			return 0, err
		}
		if status.Leader == status.Header.MemberId {
			leaderIndex = index
		}
	}
	if leaderIndex < 0 {
		return 0, errors.New("no member is the leader")
	}
	e.preferred.Store(int32(leaderIndex))
	return leaderIndex, nil
}

func (e *etcd) prepare(context.Context, int, int) error {
	return nil
}

func (e *etcd) transfer(ctx context.Context, _ int, payments []load.Payment) error {
	var puts []clientv3.Op
	isIncluded := map[[16]byte]bool{} // A transaction may name a key only once.
	for _, payment := range payments {
		if !isIncluded[payment.ID] {
			isIncluded[payment.ID] = true
			puts = append(puts, clientv3.OpPut("p:"+payment.HexID(), string(payment.Memo[:])))
		}
	}
	return e.retry(ctx, func(ctx context.Context, member int) error {
		_, err := e.members[member].Txn(ctx).Then(puts...).Commit()
		return err
	})
}

func (e *etcd) readState(ctx context.Context) (paymentCount int, balances []int64, err error) {
	response, err := e.members[e.getCurrentNode()].Get(ctx, "p:", clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil {
		return 0, nil, err
	}
	return int(response.Count), nil, nil
}
