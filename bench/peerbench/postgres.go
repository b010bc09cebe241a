package main

import (
	"context"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"example.com/cascade/internal/devtools/bench/load"
)

//go:embed postgres.sql
var postgresSchema string

// postgres runs each payment as one transaction.
//
// With hasBarrier those commit asynchronously, and each pipeline ends with one
// synchronous commit that covers them all. Row locks are then released before
// replication, but other sessions can see a payment that is not yet durable.
type postgres struct {
	url         string
	hasBarrier  bool
	control     *pgx.Conn
	connections []*pgconn.PgConn
}

func openPostgres(hasBarrier bool) func(connectionOptions) (database, error) {
	return func(options connectionOptions) (database, error) {
		return &postgres{url: "postgres://bench@" + options.addresses[0] + "/postgres?sslmode=disable", hasBarrier: hasBarrier}, nil
	}
}

func (p *postgres) findPrimary(ctx context.Context) (_ int, err error) {
	if p.control == nil || p.control.IsClosed() {
		if p.control, err = pgx.Connect(ctx, p.url); err != nil {
			return 0, err
		}
	}
	var count int
	// A base backup in progress has the standby's name but reports no replay.
	err = p.control.QueryRow(ctx, "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum' AND replay_lsn IS NOT NULL").Scan(&count)
	return 0, checkReplicaCount(count, err)
}

func (p *postgres) prepare(ctx context.Context, accountCount, workerCount int) error {
	for _, statement := range []string{
		postgresSchema,
		fmt.Sprintf("INSERT INTO accounts SELECT generate_series(0, %d), %d", accountCount-1, load.OpeningBalance),
		"ALTER TABLE accounts ADD PRIMARY KEY (id)",
		"VACUUM ANALYZE accounts",
	} {
		if _, err := p.control.Exec(ctx, statement); err != nil {
			return err
		}
	}
	url := p.url
	if p.hasBarrier {
		url += "&synchronous_commit=off"
	}
	for range workerCount {
		connection, err := pgconn.Connect(ctx, url)
		if err != nil {
			return err
		}
		_, transferErr := connection.Prepare(ctx, "transfer", "SELECT transfer($1, $2, $3, $4, $5)", nil)
		_, barrierErr := connection.Prepare(ctx, "barrier",
			"SELECT set_config('synchronous_commit', 'on', true), pg_logical_emit_message(true, '', '')", nil)
		if err := errors.Join(transferErr, barrierErr); err != nil {
			return err
		}
		p.connections = append(p.connections, connection)
	}
	return nil
}

func (p *postgres) transfer(ctx context.Context, worker int, payments []load.Payment) error {
	pipeline := p.connections[worker].StartPipeline(ctx)
	for _, payment := range payments {
		pipeline.SendQueryPrepared("transfer", [][]byte{
			payment.ID[:],
			binary.BigEndian.AppendUint32(nil, uint32(payment.From)),
			binary.BigEndian.AppendUint32(nil, uint32(payment.To)),
			binary.BigEndian.AppendUint64(nil, uint64(payment.Amount)),
			payment.Memo[:],
		}, []int16{pgx.BinaryFormatCode}, nil)
		pipeline.SendPipelineSync() // Ends the payment's transaction.
	}
	if p.hasBarrier {
		pipeline.SendQueryPrepared("barrier", nil, nil, nil)
		pipeline.SendPipelineSync()
	}
	// Close reads every result and returns any error among them.
	return errors.Join(pipeline.Flush(), pipeline.Close())
}

func (p *postgres) readState(ctx context.Context) (paymentCount int, balances []int64, err error) {
	err = p.control.QueryRow(ctx, "SELECT (SELECT count(*) FROM payments), array_agg(balance ORDER BY id) FROM accounts").
		Scan(&paymentCount, &balances)
	return paymentCount, balances, err
}
