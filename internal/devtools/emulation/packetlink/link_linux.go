package packetlink

// Link joins two hosts, which reach nothing else.
type Link struct {
	Near, Far *Host
	forwarder
}

// Open returns a link between two new hosts.
func Open(conditions Conditions) (*Link, error) {
	const nearNetwork, farNetwork = "192.0.2", "198.51.100"
	near, err := openHost(nearNetwork, farNetwork)
	if err != nil {
		return nil, err
	}
	far, err := openHost(farNetwork, nearNetwork)
	if err != nil {
		near.close()
		return nil, err
	}
	l := &Link{Near: near, Far: far}
	l.SetConditions(conditions)
	go l.forwardPackets(near.device, far.device)
	go l.forwardPackets(far.device, near.device)
	return l, nil
}

// Close removes the link. A namespace lasts as long as its sockets and processes.
func (l *Link) Close() {
	l.Near.close()
	l.Far.close()
}
