package bench

import (
	"context"
	"errors"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/testing/devcluster"
)

// RunMachine runs the processes of one of several machines until ctx ends, and injects
// the faults that hit them. No machine takes commands from another: each derives the
// load generator's plan from options.Seed, and follows it by its clock from schedule.Start.
func RunMachine(ctx context.Context, options Options, machineOptions devcluster.MachineOptions, schedule Schedule) error {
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
	churn.Injector, options.Admin = machine, nil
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
	b.selectShards()
	churner, err := newChurner(b, churn, schedule.Duration)
	if err != nil {
		return err
	}
	return churner.run(ctx, schedule.Start, schedule.Start.Add(schedule.Duration))
}
