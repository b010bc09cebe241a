package main

import (
	"context"
	"io"
	"net"
	"time"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/devtools/emulation"
	"example.com/cascade/internal/model/config"
)

func newProxyCommand() *cobra.Command {
	var directory, listenAddress, targetAddress string
	var roundTrip time.Duration
	command := &cobra.Command{
		Use:   "proxy --dir DIRECTORY --listen ADDRESS --target ADDRESS",
		Short: "Forward TCP connections through the delay line of Cascade's dev clusters",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runProxy(command.Context(), directory, listenAddress, targetAddress, roundTrip)
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "`directory` for the link's conditions")
	command.Flags().StringVar(&listenAddress, "listen", "127.0.0.1:0", "`address` to listen on")
	command.Flags().StringVar(&targetAddress, "target", "", "`address` to forward to")
	// The extra hop through the proxy costs a peer about 0.1 ms that Cascade does not pay.
	command.Flags().DurationVar(&roundTrip, "round-trip", 900*time.Microsecond, "delay added to a round trip")
	return command
}

func runProxy(ctx context.Context, directory, listenAddress, targetAddress string, roundTrip time.Duration) error {
	dial, err := newDelayedDialer(directory, targetAddress, roundTrip)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return err
	}
	for {
		source, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer source.Close()
			target, err := dial(ctx)
			if err != nil {
				return // The source sees its connection close, and retries.
			}
			go copyAndClose(target, source)
			copyAndClose(source, target)
		}()
	}
}

func newDelayedDialer(directory, address string, roundTrip time.Duration) (func(context.Context) (net.Conn, error), error) {
	environment, err := emulation.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := environment.Publish(emulation.Conditions{Geography: emulation.Geography{ZoneDelay: roundTrip / 2}}); err != nil {
		return nil, err
	}
	dial := func(ctx context.Context) (net.Conn, error) {
		return environment.Dial(ctx, config.Process{ID: "replica", Zone: "b"}, config.Process{ID: "primary", Zone: "a"}, address)
	}
	return dial, nil
}

func copyAndClose(destination, source net.Conn) {
	_, _ = io.Copy(destination, source) // Either end's error only ends the connection.
	_ = destination.Close()
}
