package packetlink

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
)

const (
	outboundDeviceName = "cascade-out"
	inboundDeviceName  = "cascade-in"
	// outboundRule selects a routing table for the packets of local sockets, but not for forwarded ones.
	routingTable = "7400"
	outboundRule = "iif lo lookup " + routingTable
)

// Interceptor impairs the packets between this machine and a subnet. A direction
// passes through this process only while it has conditions. It needs root and iproute2.
type Interceptor struct {
	outbound, inbound direction
}

// direction is a TUN device whose packets return to the kernel after the conditions.
type direction struct {
	forwarder
	device *os.File
	// program runs attachCommands to divert packets to device, and detachCommand to stop.
	program, detachCommand string
	attachCommands         []string
	isAttached             bool
}

// OpenInterceptor prepares to impair the traffic with subnet, in which the machine must have an address.
func OpenInterceptor(subnet netip.Prefix) (*Interceptor, error) {
	uplink, source, err := findInterface(subnet)
	if err != nil {
		return nil, err
	}
	ingress := "dev " + uplink.Name + " ingress"
	i := &Interceptor{
		outbound: direction{program: "ip", detachCommand: "rule del " + outboundRule, attachCommands: []string{"rule add " + outboundRule}},
		inbound: direction{program: "tc", detachCommand: "qdisc del " + ingress, attachCommands: []string{
			"qdisc add " + ingress,
			fmt.Sprintf("filter add %s protocol ip u32 match ip src %s action mirred egress redirect dev %s", ingress, subnet, inboundDeviceName),
		}},
	}
	route := fmt.Sprintf("route add %s dev %s src %s table %s", subnet.Masked(), outboundDeviceName, source, routingTable)
	err = errors.Join(i.outbound.open(outboundDeviceName, uplink.MTU), i.inbound.open(inboundDeviceName, uplink.MTU), runBatch("ip", route))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("intercept the packets of interface=%s: %w", uplink.Name, err), i.Close())
	}
	return i, nil
}

// findInterface returns the interface that has an address in subnet, and that address.
func findInterface(subnet netip.Prefix) (net.Interface, netip.Addr, error) {
	interfaces, err := net.Interfaces()
	for _, candidate := range interfaces {
		addresses, _ := candidate.Addrs() // It fails if the interface has just been removed.
		for _, address := range addresses {
			if prefix, _ := netip.ParsePrefix(address.String()); subnet.Contains(prefix.Addr()) && !prefix.Addr().IsLoopback() {
				return candidate, prefix.Addr(), nil
			}
		}
	}
	return net.Interface{}, netip.Addr{}, errors.Join(fmt.Errorf("no interface other than loopback has an address in subnet=%s", subnet), err)
}

// SetConditions applies to the packets that the machine sends and receives from now on.
func (i *Interceptor) SetConditions(outbound, inbound Conditions) error {
	return errors.Join(i.outbound.apply(outbound), i.inbound.apply(inbound))
}

// Close restores the machine's network.
func (i *Interceptor) Close() error {
	defer i.outbound.device.Close()
	defer i.inbound.device.Close()
	return i.SetConditions(Conditions{}, Conditions{})
}

func (d *direction) open(name string, mtu int) (err error) {
	if d.device, err = openDevice(name); err != nil {
		return err
	}
	d.SetConditions(Conditions{})
	go d.forwardPackets(d.device, d.device)
	for setting, value := range map[string]string{"forwarding": "1", "accept_local": "1", "rp_filter": "0"} {
		err = errors.Join(err, os.WriteFile("/proc/sys/net/ipv4/conf/"+name+"/"+setting, []byte(value), 0))
	}
	return errors.Join(err, runBatch("ip", fmt.Sprintf("link set %s mtu %d txqueuelen 10000 up", name, mtu)))
}

func (d *direction) apply(conditions Conditions) error {
	d.SetConditions(conditions)
	wasAttached := d.isAttached
	switch d.isAttached = conditions != (Conditions{}); {
	case d.isAttached == wasAttached:
		return nil
	case d.isAttached:
		return runBatch(d.program, d.attachCommands...)
	default:
		return runBatch(d.program, d.detachCommand)
	}
}

// runBatch runs commands in one process of ip or tc.
func runBatch(program string, commands ...string) error {
	command := exec.Command(program, "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", program, commands, err, output)
	}
	return nil
}
