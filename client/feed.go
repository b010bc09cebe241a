package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/serving/routing"
)

const (
	// feedBlockMs is how long a replica holds a request while there is no new transaction.
	feedBlockMs    = 500
	feedRetryDelay = 20 * time.Millisecond
	// feedSearchDelay spaces the attempts to find the start and the end of a feed.
	feedSearchDelay = 100 * time.Millisecond
	// feedScale gives a feed's connection a read buffer of 64 KiB.
	feedScale = 12
)

var (
	// ErrPurged means that a change feed's next transaction has left the
	// replicas' logs, so the feed cannot continue without a gap.
	ErrPurged = errors.New("the changes are no longer retained")
	// ErrForeignToken means that a token is from another shard or history.
	ErrForeignToken = errors.New("token is refused")
	// ErrSplit means that some keys continue in a new shard's feed. Set ChangeOptions.Splits, and read that feed too.
	ErrSplit = errors.New("the shard was split")
)

// ChangeLines is Changes for a caller that forwards the feed: it yields batches
// of JSON objects, one for each transaction, without decoding them.
func (c *Client) ChangeLines(ctx context.Context, shard int, options ChangeOptions) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer context.AfterFunc(c.lifetime, func() { cancel(ErrClosed) })()
		// The next batch is fetched while the caller handles this one.
		batches := make(chan []string)
		var err error
		go func() {
			defer close(batches)
			if err = c.waitForShard(ctx, shard, options.After); err == nil {
				err = (&feed{shard: c.getShard(shard), ChangeOptions: options}).run(ctx, batches)
			}
		}()
		for lines := range batches {
			if !yield(lines, nil) {
				return
			}
		}
		if err != nil {
			yield(nil, fmt.Errorf("read changes of shard=%d: %w", shard, cmp.Or(context.Cause(ctx), err)))
		}
	}
}

// waitForShard returns an error unless shard owns slots. A feed can announce a split before the
// client's routes have it, so a token of that shard makes it wait: up to RetryTimeout if they list the split as begun.
func (c *Client) waitForShard(ctx context.Context, shard int, after *Token) error {
	for startedAt := time.Now(); !slices.Contains(c.ListShards(), shard); {
		timeout := c.options.ResponseTimeout
		if c.cluster.IsPendingChild(shard) {
			timeout = c.options.RetryTimeout
		}
		if after == nil || after.Shard != shard || time.Since(startedAt) >= min(timeout, c.options.RetryTimeout) || !wakeup.Sleep(ctx, feedRetryDelay) {
			return fmt.Errorf("it owns no slots; the cluster has shard_count=%d", c.ShardCount())
		}
	}
	return nil
}

// feed reads one shard's changes. After is its position.
type feed struct {
	ChangeOptions
	shard *shard
	// hasIssuedAfter says that After is from a reply of this cluster, and not from the caller.
	hasIssuedAfter bool
	// address is the replica that answered last.
	address string
	// connection is the feed's own, because BLOCK would delay other requests on it.
	connection *connection
}

// changeBatch is a reply to CASCADE.CHANGES.
type changeBatch struct {
	next, committed Token
	lines           []string
}

func (f *feed) run(ctx context.Context, batches chan<- []string) error {
	if f.After != nil && f.After.Shard != f.shard.index {
		return fmt.Errorf("%w: token=%s is from another shard", ErrForeignToken, f.After)
	}
	if _, err := f.shard.listMembers(ctx); err != nil {
		return err
	}
	defer f.disconnect()
	end, err := f.findEnd(ctx)
	if err != nil {
		return err
	}
	var batch changeBatch
	if f.After != nil {
		batch.next = *f.After
	} else if batch, err = f.fetchOldest(ctx); err != nil {
		return err
	}
	for f.hasIssuedAfter = f.After == nil; ; f.hasIssuedAfter = true {
		if f.After = new(batch.next); len(batch.lines) > 0 {
			select {
			case batches <- batch.lines:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if !f.Follow && f.After.Sequence >= end.Sequence {
			return nil
		}
		if batch, err = f.fetch(ctx, "BLOCK", strconv.Itoa(feedBlockMs)); err != nil {
			return err
		}
	}
}

// fetch repeats a request on one replica after another.
func (f *feed) fetch(ctx context.Context, arguments ...string) (changeBatch, error) {
	retryTimeout := f.shard.client.options.RetryTimeout
	failures := map[string]error{}
	for startedAt := time.Now(); ; f.address = "" {
		members, err := f.shard.listMembers(ctx)
		if err != nil {
			return changeBatch{}, err
		}
		if f.address == "" {
			candidates := slices.DeleteFunc(slices.Clone(members), func(member routing.Member) bool { return getErrorCode(failures[member.Address]) == errorcode.Purged })
			if len(candidates) == 0 { // The last one has left the shard.
				return changeBatch{}, checkRetained(failures, members, false)
			}
			f.address = f.shard.chooseReplica(candidates)
		}
		batch, err := f.request(ctx, f.address, arguments...)
		switch code := getErrorCode(err); {
		case err == nil, code == errorcode.NoAuth, code == errorcode.NoPermission:
			return batch, err
		case code == errorcode.BadToken:
			return batch, fmt.Errorf("%w: %w", ErrForeignToken, err)
		case code == errorcode.Split:
			return batch, fmt.Errorf("%w: %w", ErrSplit, err)
		}
		failures[f.address] = err
		f.shard.recordFailure(f.address)
		isTimedOut := time.Since(startedAt) > retryTimeout
		if err := checkRetained(failures, members, isTimedOut); err != nil {
			return changeBatch{}, err
		}
		if isTimedOut || !wakeup.Sleep(ctx, feedRetryDelay) {
			return changeBatch{}, fmt.Errorf("no replica answered within RetryTimeout=%s; address=%s: %w", retryTimeout, f.address, err)
		}
	}
}

// checkRetained returns ErrPurged once every member has purged the next transaction. A member that does not
// answer may retain it, so the refusals of a majority count only if the retry isTimedOut.
func checkRetained(failures map[string]error, members []routing.Member, isTimedOut bool) error {
	var refusal error
	var unknownAddresses []string
	for _, member := range members {
		if err := failures[member.Address]; getErrorCode(err) == errorcode.Purged {
			refusal = err
		} else {
			unknownAddresses = append(unknownAddresses, member.Address)
		}
	}
	switch {
	case len(unknownAddresses) == 0:
		return fmt.Errorf("%w: %w", ErrPurged, refusal)
	case isTimedOut && 2*len(unknownAddresses) < len(members):
		return fmt.Errorf("%w, unless by addresses=%v, which did not answer within RetryTimeout: %w", ErrPurged, unknownAddresses, refusal)
	default:
		return nil
	}
}

func (f *feed) request(ctx context.Context, address string, arguments ...string) (batch changeBatch, err error) {
	command := []string{"CASCADE.CHANGES", strconv.Itoa(f.shard.index)}
	if f.After != nil {
		command = append(command, "AFTER", f.After.String())
	}
	if f.ClusterID != "" {
		command = append(command, "CLUSTER", f.ClusterID)
	}
	if command = append(command, arguments...); f.Splits {
		command = append(command, "SPLITS")
	}
	fields, err := routing.ParseArray(f.send(ctx, address, command)[0], 3)
	if f.hasIssuedAfter && f.ClusterID == "" && err != nil && strings.Contains(err.Error(), errorcode.AmbiguousTokenText) {
		if f.ClusterID, err = f.readClusterID(ctx, address); err == nil {
			return f.request(ctx, address, arguments...)
		}
	}
	if err != nil {
		return changeBatch{}, err
	}
	for index, token := range []*Token{&batch.next, &batch.committed} {
		text, _ := fields[index].ToString() // ParseToken refuses an empty string.
		if *token, err = ParseToken(text); err != nil {
			return changeBatch{}, err
		}
	}
	batch.lines, err = fields[2].AsStrSlice()
	return batch, err
}

func (f *feed) readClusterID(ctx context.Context, address string) (string, error) {
	info, err := f.send(ctx, address, []string{"INFO", "cluster"})[0].ToString()
	_, rest, _ := strings.Cut(info, "cluster_id:")
	id, _, _ := strings.Cut(rest, "\r")
	if err == nil && id == "" {
		err = fmt.Errorf("address=%s reports no cluster_id", address)
	}
	return id, err
}

func (f *feed) send(ctx context.Context, address string, commands ...[]string) []Reply {
	return f.connect(address).sendUntilSilent(ctx, f.shard.client.options.ResponseTimeout+feedBlockMs*time.Millisecond, commands...)
}

func (f *feed) connect(address string) *connection {
	if f.connection == nil || f.connection.address != address || f.connection.lifetime.Err() != nil {
		f.disconnect()
		f.connection = f.shard.client.openConnection(address, feedScale, -1)
	}
	return f.connection
}

func (f *feed) disconnect() {
	if f.connection != nil {
		f.connection.close()
	}
}
