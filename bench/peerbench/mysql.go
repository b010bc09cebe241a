package main

import (
	"context"
	"database/sql"
	_ "embed"
	"fmt"
	"strings"

	_ "github.com/go-sql-driver/mysql"

	"example.com/cascade/internal/devtools/bench/load"
)

//go:embed mysql.sql
var mysqlSchema string

// mysql runs each payment as one call of a stored procedure.
type mysql struct {
	pool *sql.DB
}

func openMySQL(options connectionOptions) (database, error) {
	pool, err := sql.Open("mysql", "bench@tcp("+options.addresses[0]+")/?multiStatements=true&interpolateParams=true")
	return &mysql{pool}, err
}

func (m *mysql) findPrimary(ctx context.Context) (int, error) {
	var name string
	var count int
	err := m.pool.QueryRowContext(ctx, "SHOW STATUS LIKE 'Rpl_semi_sync_source_clients'").Scan(&name, &count)
	return 0, checkReplicaCount(count, err)
}

func (m *mysql) prepare(ctx context.Context, accountCount, workerCount int) error {
	m.pool.SetMaxIdleConns(workerCount)
	if _, err := m.pool.ExecContext(ctx, mysqlSchema); err != nil {
		return err
	}
	return forEachAccountChunk(accountCount, func(accounts []int) error {
		rows := make([]string, len(accounts))
		for index, account := range accounts {
			rows[index] = fmt.Sprintf("(%d,%d)", account, load.OpeningBalance)
		}
		_, err := m.pool.ExecContext(ctx, "INSERT INTO bench.accounts VALUES "+strings.Join(rows, ","))
		return err
	})
}

func (m *mysql) transfer(ctx context.Context, _ int, payments []load.Payment) error {
	for _, p := range payments {
		if _, err := m.pool.ExecContext(ctx, "CALL bench.transfer(?, ?, ?, ?, ?)", p.ID[:], p.From, p.To, p.Amount, p.Memo[:]); err != nil {
			return err
		}
	}
	return nil
}

func (m *mysql) readState(ctx context.Context) (paymentCount int, balances []int64, err error) {
	if err := m.pool.QueryRowContext(ctx, "SELECT count(*) FROM bench.payments").Scan(&paymentCount); err != nil {
		return 0, nil, err
	}
	rows, err := m.pool.QueryContext(ctx, "SELECT balance FROM bench.accounts ORDER BY id")
	if err != nil {
		return 0, nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var balance int64
		if err := rows.Scan(&balance); err != nil {
			return 0, nil, err
		}
		balances = append(balances, balance)
	}
	return paymentCount, balances, rows.Err()
}
