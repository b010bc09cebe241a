package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/serving/routing"
)

// findEnd returns a token that covers all that was committed before the call, and refuses
// an After beyond it. A feed with Follow has no end, and goes on if no primary answers.
func (f *feed) findEnd(ctx context.Context) (end Token, err error) {
	if f.Follow && f.After == nil {
		return Token{}, nil
	}
	err = f.retry(ctx, "no primary confirmed the end of the feed", func() (err error) {
		if end, err = f.requestEnd(ctx); f.Follow && !errors.Is(err, ErrForeignToken) {
			return nil
		}
		return err
	})
	return end, err
}

// requestEnd asks a node that has just answered a linearizable read itself, which a deposed primary cannot.
func (f *feed) requestEnd(ctx context.Context) (Token, error) {
	address := f.shard.getRouting().GetPrimary()
	if address == "" {
		return Token{}, errors.New("no primary is known")
	}
	// Without CAPA redirect, a replica could forward the read.
	if err := f.send(ctx, address, []string{"CLIENT", "CAPA", "redirect"}, []string{"EXISTS", f.shard.getRouting().FindKey()})[1].Error(); err != nil {
		return Token{}, fmt.Errorf("address=%s: %w", address, err)
	}
	unpositioned := feed{shard: f.shard, connection: f.connection}
	end, err := unpositioned.request(ctx, address, "COUNT", "0")
	if err != nil || f.After == nil {
		return end.committed, err
	}
	if f.After.Sequence > end.committed.Sequence || f.After.Epoch > end.committed.Epoch {
		return Token{}, fmt.Errorf("%w by the primary: token=%s is beyond committed=%s", ErrForeignToken, f.After, end.committed)
	}
	switch _, err = f.request(ctx, address, "COUNT", "0"); getErrorCode(err) {
	case errorcode.BadToken:
		err = fmt.Errorf("%w: %w", ErrForeignToken, err)
	case errorcode.Purged:
		err = nil // Another replica may retain more.
	}
	return end.committed, err
}

// fetchOldest returns the first batch of the replica whose log reaches furthest back.
func (f *feed) fetchOldest(ctx context.Context) (batch changeBatch, err error) {
	err = f.retry(ctx, "the oldest retained transaction was not found", func() error {
		address, err := f.findLongestLog(ctx)
		if err == nil {
			batch, err = f.request(ctx, address)
		}
		return err
	})
	return batch, err
}

// logStart is a member's answer to where its feed starts.
type logStart struct {
	routing.Member
	token Token
	err   error
}

// findLongestLog asks every member, because a rebuilt one, even the primary, has no log before its
// snapshot. It needs the start of the history, or else the answers of a majority of the voters.
func (f *feed) findLongestLog(ctx context.Context) (address string, err error) {
	members, err := f.shard.listMembers(ctx)
	if err != nil {
		return "", err
	}
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	starts := make(chan logStart, len(members))
	for _, member := range members {
		probes.Go(func() {
			probe := feed{shard: f.shard}
			defer probe.disconnect()
			batch, err := probe.request(ctx, member.Address, "COUNT", "0")
			starts <- logStart{member, batch.next, err}
		})
	}
	var oldest logStart
	voterCount, answerCount := 0, 0
	for range members {
		start := <-starts
		if start.IsVoter() {
			voterCount++
		}
		switch {
		case start.err != nil:
			err = fmt.Errorf("address=%s: %w", start.Address, start.err)
			continue
		case start.token.Sequence == 0:
			return start.Address, nil
		case oldest.Address == "" || start.token.Sequence < oldest.token.Sequence:
			oldest = start
		}
		if start.IsVoter() {
			answerCount++
		}
	}
	if 2*answerCount <= voterCount && err != nil {
		return "", fmt.Errorf("answer_count=%d is no majority of voter_count=%d; %w", answerCount, voterCount, err)
	}
	return oldest.Address, nil
}

// retry repeats attempt until it succeeds, fails for good, or RetryTimeout has passed.
func (f *feed) retry(ctx context.Context, failure string, attempt func() error) error {
	retryTimeout := f.shard.client.options.RetryTimeout
	for startedAt := time.Now(); ; f.shard.getRouting().RequestRefresh() {
		err := attempt()
		if code := getErrorCode(err); err == nil || code == errorcode.NoAuth || code == errorcode.NoPermission || errors.Is(err, ErrForeignToken) {
			return err
		}
		if time.Since(startedAt) > retryTimeout || !wakeup.Sleep(ctx, feedSearchDelay) {
			return fmt.Errorf("%s within RetryTimeout=%s: %w", failure, retryTimeout, err)
		}
	}
}
