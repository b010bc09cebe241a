package bench

import (
	"context"
	"errors"
	"net"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
)

// RunMachine runs the processes of one of several machines until ctx ends, and injects
// the faults that hit them. No machine takes commands from another: each derives the
// load generator's plan from options.Seed, and follows it by its clock from schedule.Start.
func RunMachine(ctx context.Context, options Options, machineOptions devcluster.MachineOptions, schedule Schedule) error {
	listener, err := net.Listen("tcp", net.JoinHostPort(machineOptions.Host, echoPort))
	if err != nil {
		return err
	}
	defer listener.Close()
	go serveEcho(listener)
	go LogProcessorUse(ctx, options.Log, schedule)
	machine, err := devcluster.StartMachine(machineOptions)
	if err != nil {
		return err
	}
	if schedule.Churn != nil && sleepUntil(ctx, schedule.Start.Add(-time.Second)) {
		err = injectFaults(ctx, options, machine, schedule)
	}
	if err == nil {
		<-ctx.Done()
	}
	return errors.Join(err, machine.Close())
}

func injectFaults(ctx context.Context, options Options, machine *devcluster.Machine, schedule Schedule) error {
	churn := *schedule.Churn
	churn.Injector, schedule.Churn = machine, &churn
	for _, node := range churn.Config.Nodes {
		options.Client.Addresses = append(options.Client.Addresses, node.Client.Address)
	}
	options.Client.ConnectionCount = 1
	clusterClient, err := client.Connect(ctx, options.Client)
	if err != nil {
		return err
	}
	b := &Bench{options: options, client: clusterClient}
	defer b.Close()
	churner, err := newChurner(b, schedule)
	if err != nil {
		return err
	}
	return churner.run(ctx, schedule.Start, schedule.Start.Add(schedule.Duration))
}
