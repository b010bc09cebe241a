package network

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"example.com/cascade/internal/base/wakeup"
)

const acceptRetryDelay = 20 * time.Millisecond

// Serve calls serve, in a new goroutine, for each connection until ctx ends. It
// then closes listener, waits for those calls and returns nil. It outlasts
// errors such as the limit on open files, and fails only if listener is closed.
func Serve(ctx context.Context, listener net.Listener, logger *slog.Logger, serve func(context.Context, net.Conn)) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The caller may bind the address again as soon as Serve returns.
	handlers.Go(func() {
		<-ctx.Done()
		_ = listener.Close()
	})
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			handlers.Go(func() { serve(ctx, socket) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept on address=%s: %w", listener.Addr(), err)
		default:
			logger.Warn("cannot accept a connection", "address", listener.Addr().String(), "error", err)
			wakeup.Sleep(ctx, acceptRetryDelay)
		}
	}
}
