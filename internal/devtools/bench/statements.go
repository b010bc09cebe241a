package bench

import (
	"context"
	"fmt"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/bench/load"
)

// checkedStatementCount is the number of accounts whose statements a check reads.
const checkedStatementCount = 200

// convertBalances turns the opening balances from first up to end into accounts.
func (l *ledger) convertBalances(ctx context.Context, first, end int) error {
	_, err := l.readEachAccount(ctx, first, end, "ACCOUNT.OPEN", "CURRENCY", "EUR", "CONVERT")
	return err
}

// checkStatements checks that the lines of some accounts lead from the opening balance to balances. It skips those of more than one page.
func (l *ledger) checkStatements(ctx context.Context, balances []int64) error {
	const pageSize = 1000
	return forEachRange(ctx, min(checkedStatementCount, len(balances)), 1, func(ctx context.Context, account, _ int) error {
		key, expected := l.formatAccountKey(account), balances[account]
		page, err := l.client.GetStatement(ctx, key, client.StatementOptions{Count: pageSize})
		if err != nil {
			return fmt.Errorf("read the statement of key=%s: %w", key, err)
		}
		for _, line := range page.Lines {
			if line.BalanceAfter != expected || len(line.Memo) != load.MemoSize {
				return fmt.Errorf("%w: key=%s has line=%+v, expected balance_after=%d", ErrMismatch, key, line, expected)
			}
			expected -= line.Amount
		}
		if page.Next == "" && expected != load.OpeningBalance {
			return fmt.Errorf("%w: the statement of key=%s starts at balance=%d, expected %d", ErrMismatch, key, expected, load.OpeningBalance)
		}
		return nil
	})
}
