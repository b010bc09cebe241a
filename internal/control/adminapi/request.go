package adminapi

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

// MaxMemberCount is the limit on Request.Members. An operation is one value in the store.
const MaxMemberCount = 2000

const (
	maxReasonLength = 500
	maxSlotsLength  = 1000
	maxTimeout      = 7 * 24 * time.Hour
	// Most operations move no data. The others take as long as a scan or a copy of a shard.
	shortTimeout = 2 * time.Minute
	fleetTimeout = 15 * time.Minute
	longTimeout  = 24 * time.Hour
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// kindSpec gives a kind's fields by their JSON names.
type kindSpec struct {
	required, optional []string
	defaultTimeout     time.Duration
}

var kindSpecs = map[Kind]kindSpec{
	KindBootstrap:      {nil, nil, shortTimeout},
	KindReparent:       {[]string{"nodes", "to"}, nil, shortTimeout},
	KindSwitchover:     {[]string{"shard"}, []string{"to"}, shortTimeout},
	KindDrain:          {[]string{"target"}, nil, fleetTimeout},
	KindUndrain:        {[]string{"target"}, nil, fleetTimeout},
	KindRebalance:      {nil, []string{"shard"}, fleetTimeout},
	KindAddNode:        {[]string{"node"}, nil, longTimeout},
	KindRemoveNode:     {[]string{"nodes"}, nil, fleetTimeout},
	KindReplaceNode:    {[]string{"nodes", "node"}, nil, longTimeout},
	KindAddHost:        {[]string{"members"}, nil, maxTimeout},
	KindRemoveHost:     {[]string{"host"}, nil, fleetTimeout},
	KindReplaceHost:    {[]string{"host", "members"}, nil, maxTimeout},
	KindReaddress:      {[]string{"members"}, nil, shortTimeout},
	KindSetRole:        {[]string{"nodes", "role"}, nil, fleetTimeout},
	KindSetRule:        {[]string{"shard", "rule"}, nil, shortTimeout},
	KindMoveRegion:     {[]string{"region"}, []string{"shard"}, fleetTimeout},
	KindSetRegionLag:   {[]string{"max_region_lag"}, []string{"shard"}, shortTimeout},
	KindPause:          {[]string{"shard"}, nil, shortTimeout},
	KindResume:         {[]string{"shard"}, nil, shortTimeout},
	KindVerify:         {nil, []string{"shard"}, longTimeout},
	KindRecoverStore:   {nil, []string{"shard", "region", "accept_data_loss", "confirm_stopped", "allow_unshared", "rule"}, fleetTimeout},
	KindFailoverRegion: {[]string{"region"}, []string{"accept_data_loss", "confirm_stopped", "allow_unshared", "rule"}, fleetTimeout},
	KindForceFailover:  {[]string{"shard"}, []string{"to", "accept_data_loss", "confirm_stopped", "allow_unshared", "rule"}, fleetTimeout},
	KindSplitShard:     {nil, []string{"shard", "slots"}, maxTimeout},
	KindReconcile:      {nil, []string{"repair", "accept_unshared"}, fleetTimeout},
}

type field struct {
	name  string
	isSet bool
	value func() any
}

func (r Request) listFields() []field {
	return []field{
		{"shard", r.Shard != nil, func() any { return *r.Shard }},
		{"slots", r.Slots != "", func() any { return r.Slots }},
		{"target", r.Target != "", func() any { return r.Target }},
		{"nodes", len(r.Nodes) > 0, func() any { return strings.Join(r.Nodes, ",") }},
		{"node", r.Node != nil, func() any { return r.Node.ID }},
		{"host", r.Host != "", func() any { return r.Host }},
		{"members", len(r.Members) > 0, func() any { return fmt.Sprintf("%d on %s", len(r.Members), strings.Join(r.listMemberHosts(), ",")) }},
		{"to", r.To != "", func() any { return r.To }},
		{"region", r.Region != "", func() any { return r.Region }},
		{"role", r.Role != "", func() any { return r.Role }},
		{"rule", r.Rule != "", func() any { return r.Rule }},
		{"repair", r.Repair, func() any { return true }},
		{"accept_unshared", r.AcceptUnshared != 0, func() any { return r.AcceptUnshared }},
		{"max_region_lag", r.MaxRegionLag != "", func() any { return r.MaxRegionLag }},
		{"accept_data_loss", r.AcceptDataLoss, func() any { return true }},
		{"allow_unshared", r.AllowUnshared, func() any { return true }},
		{"confirm_stopped", len(r.ConfirmStopped) > 0, func() any { return strings.Join(r.ConfirmStopped, ",") }},
	}
}

// ListMembers returns the nodes that the request adds or moves.
func (r Request) ListMembers() []topology.NodeSpec {
	if r.Node != nil {
		return []topology.NodeSpec{*r.Node}
	}
	return r.Members
}

func (r Request) listMemberHosts() (hosts []string) {
	for _, member := range r.Members {
		hosts = append(hosts, member.Host)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// String returns the kind and the fields that are set, such as "drain target=zone-a".
func (r Request) String() string {
	text := string(r.Kind)
	for _, field := range r.listFields() {
		if field.isSet {
			text += fmt.Sprintf(" %s=%v", field.name, field.value())
		}
	}
	return text
}

// GetTimeout returns how long the operation may run.
func (r Request) GetTimeout() time.Duration {
	if r.TimeoutMs > 0 {
		return time.Duration(r.TimeoutMs) * time.Millisecond
	}
	return kindSpecs[r.Kind].defaultTimeout
}

// Validate checks the request by itself, without the state of the cluster.
func (r Request) Validate() error {
	spec, isKnown := kindSpecs[r.Kind]
	switch {
	case !isKnown:
		return fmt.Errorf("unknown operation kind=%.64q", r.Kind)
	case !namePattern.MatchString(r.ID) && (r.ID != "" || !r.DryRun):
		return fmt.Errorf("id=%.64q: expected a unique name that matches %s", r.ID, namePattern)
	case r.Region != "" && !namePattern.MatchString(r.Region):
		return fmt.Errorf("region=%.64q: expected a name that matches %s", r.Region, namePattern)
	case len(r.Reason) > maxReasonLength:
		return fmt.Errorf("reason has length=%d: expected at most %d", len(r.Reason), maxReasonLength)
	case r.TimeoutMs < 0 || r.TimeoutMs > maxTimeout.Milliseconds():
		return fmt.Errorf("timeout_ms=%d: expected 0 to %d", r.TimeoutMs, maxTimeout.Milliseconds())
	case len(r.Members) > MaxMemberCount:
		return fmt.Errorf("members has length=%d: expected at most %d", len(r.Members), MaxMemberCount)
	case len(r.Slots) > maxSlotsLength:
		return fmt.Errorf("slots has length=%d: one split moves at most %d ranges", len(r.Slots), split.MaxRangeCount)
	case r.AcceptUnshared < 0:
		return fmt.Errorf("accept_unshared=%d: expected a shard that a split has created", r.AcceptUnshared)
	case r.Slots != "" && r.Shard == nil:
		return errors.New("slots need one shard")
	case len(r.ConfirmStopped) > MaxMemberCount:
		return fmt.Errorf("confirm_stopped has length=%d: expected at most %d", len(r.ConfirmStopped), MaxMemberCount)
	case r.Host != "" && slices.Contains(r.listMemberHosts(), r.Host):
		return fmt.Errorf("host=%.64q cannot replace itself; start its nodes with empty data directories instead", r.Host)
	case r.Kind == KindReplaceNode && r.Node != nil && (len(r.Nodes) != 1 || r.Nodes[0] == r.Node.ID):
		return fmt.Errorf("nodes=%v: expected one node other than its replacement node=%s", r.Nodes, r.Node.ID)
	}
	for _, field := range r.listFields() {
		isRequired := slices.Contains(spec.required, field.name)
		if isRequired && !field.isSet {
			return fmt.Errorf("kind=%s needs the field %s", r.Kind, field.name)
		}
		if field.isSet && !isRequired && !slices.Contains(spec.optional, field.name) {
			return fmt.Errorf("kind=%s does not take the field %s", r.Kind, field.name)
		}
	}
	var err error
	if r.Role != "" {
		err = checkRole(r.Role)
	}
	if r.Rule != "" {
		_, err = durability.ParseRule(string(r.Rule))
	}
	if r.Slots != "" {
		_, err = hashslot.ParseRanges(r.Slots)
	}
	if r.MaxRegionLag != "" {
		_, err = ParseRegionLag(r.MaxRegionLag)
	}
	for _, target := range r.ConfirmStopped {
		if !namePattern.MatchString(target) {
			return fmt.Errorf("confirm_stopped=%.64q: expected a node, host, zone or region that matches %s", target, namePattern)
		}
	}
	for _, member := range r.ListMembers() {
		err = cmp.Or(err, checkNode(member))
	}
	return err
}

func checkRole(role shard.Role) error {
	if role != shard.RoleVoter && role != shard.RoleRelay && role != shard.RoleReader {
		return fmt.Errorf("role=%.64q: expected voter, relay or reader", role)
	}
	return nil
}

func checkNode(node topology.NodeSpec) error {
	for _, name := range []string{node.ID, node.Host, node.Zone, node.Region} {
		if !namePattern.MatchString(name) {
			return fmt.Errorf("node id, host, zone and region must match %s, and %.64q does not", namePattern, name)
		}
	}
	for _, address := range []string{node.ClientAddress, node.PeerAddress, node.AdminAddress} {
		host, port, err := net.SplitHostPort(address)
		if err != nil || !namePattern.MatchString(port) || !namePattern.MatchString(host) && net.ParseIP(host) == nil {
			return fmt.Errorf("node=%s has address=%.64q: expected HOST:PORT", node.ID, address)
		}
	}
	if node.Promotable && node.Role != shard.RoleVoter {
		return errors.New("only a node with role=voter can be promotable")
	}
	return checkRole(node.Role)
}
