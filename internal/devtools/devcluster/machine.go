package devcluster

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"example.com/cascade/internal/devtools/emulation"
	"example.com/cascade/internal/devtools/emulation/packetlink"
	"example.com/cascade/internal/model/config"
)

// linkQueueDuration is the buffer of a link with limited bandwidth.
const linkQueueDuration = 100 * time.Millisecond

// MachineOptions configure StartMachine.
type MachineOptions struct {
	// Directory is one that `cascade init` prepared, and Host a host in its cluster file.
	Directory, Host string
	// Subnet holds the IPv4 addresses of all machines, including the load generator's.
	Subnet netip.Prefix
	// Binary defaults to this executable.
	Binary string
	// HasRealDisks runs the processes without any emulation. A power loss then
	// keeps their unsynced writes, and ActionSlowDisk fails.
	HasRealDisks bool
}

// Machine runs the processes of one host of a cluster on separate machines.
// Faults of links act on the machine's real packets.
type Machine struct {
	supervisor  *supervisor
	interceptor *packetlink.Interceptor
}

// StartMachine starts the host's processes, which run until Close.
func StartMachine(options MachineOptions) (*Machine, error) {
	s, err := newSupervisor(Options{Directory: options.Directory, Binary: options.Binary})
	if err != nil {
		return nil, err
	}
	if s.cluster, err = config.Load(filepath.Join(s.directory, config.FileName)); err != nil {
		return nil, err
	}
	for _, controller := range s.cluster.ListAllControllers() {
		s.children = append(s.children, s.newChild(controller.Process, KindController))
	}
	for _, process := range s.cluster.ListNodeProcesses() {
		s.children = append(s.children, s.newChild(process, KindNode))
	}
	if s.children = s.selectChildren(emulation.Selectors{options.Host}); len(s.children) == 0 {
		return nil, fmt.Errorf("host=%q: expected a host in the cluster file of %s", options.Host, s.directory)
	}
	s.conditions.HasRealLinks, s.isUnemulated = true, options.HasRealDisks
	if err := s.prepareDirectory(); err != nil {
		return nil, err
	}
	m := &Machine{supervisor: s}
	if m.interceptor, err = packetlink.OpenInterceptor(options.Subnet); err != nil {
		return nil, err
	}
	if err := runOnAll(s.children, (*child).start); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

// Inject applies fault to those of its targets that run on this machine, and
// returns their ids. A fault of a link affects all of the machine's traffic.
func (m *Machine) Inject(fault Fault) ([]string, error) {
	isInbound := slices.Equal(fault.Targets, []string{TargetAll}) && fault.IsOneWay
	if isInbound {
		fault.Targets = fault.Peers
	}
	if fault.Targets = m.listLocalTargets(fault.Targets); len(fault.Targets) == 0 {
		return nil, nil
	}
	var outbound, inbound packetlink.Conditions
	switch fault.Action {
	case ActionPartition, ActionPowerLoss:
		outbound.LossPercent = 100
	case ActionLink:
		outbound = packetlink.Conditions{Delay: fault.Link.Delay, LossPercent: fault.Link.LossPercent, BytesPerSecond: fault.Link.BytesPerSecond}
		if outbound.BytesPerSecond > 0 {
			outbound.QueueDuration = linkQueueDuration
		}
	}
	if isInbound {
		outbound, inbound = inbound, outbound
	} else if !fault.IsOneWay {
		inbound = outbound
	}
	err := m.interceptor.SetConditions(outbound, inbound)
	if err != nil || slices.Contains([]Action{ActionPartition, ActionLink, ActionHeal}, fault.Action) {
		return fault.Targets, err
	}
	if m.supervisor.isUnemulated && fault.Action == ActionSlowDisk {
		return nil, fmt.Errorf("action=%s needs emulated disks", fault.Action)
	}
	return m.supervisor.applyFault(fault)
}

func (m *Machine) listLocalTargets(targets emulation.Selectors) (ids []string) {
	for _, child := range m.supervisor.children {
		if targets.Match(child.process) || child.kind == KindController && slices.Contains(targets, TargetControllers) {
			ids = append(ids, child.process.ID)
		}
	}
	return ids
}

// Close kills the processes and restores the network. It fails if a process has exited unasked.
func (m *Machine) Close() error {
	return errors.Join(context.Cause(m.supervisor.firstCrash), runOnAll(m.supervisor.children, (*child).retire), m.interceptor.Close())
}
