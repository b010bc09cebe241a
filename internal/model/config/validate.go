package config

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
)

const (
	// MaxShardCount is the number of Redis Cluster slots.
	MaxShardCount = hashslot.Count
	// maxReportedErrors keeps the message short when one mistake repeats on every node.
	maxReportedErrors = 10
)

var (
	// Names become file names, store keys and certificate subjects.
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)
	// The last label of a host name is not a number, which tells it from a mistyped IP address.
	hostNamePattern = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[A-Za-z_-][\w-]*\.?$`)
	sha256Pattern   = regexp.MustCompile(`^[0-9a-fA-F]{64}$`)
)

// validator collects the problems of one cluster file.
type validator struct {
	path   string
	lines  map[string]int
	errors []error
	// reportedKeys keeps a host's mistake from being repeated for each of its nodes.
	reportedKeys []string
	// firstKeys maps each value that must be unique to the key that has it.
	firstKeys map[string]string
}

func (c *Cluster) validate(path string, lines map[string]int) error {
	v := &validator{path: path, lines: lines, firstKeys: make(map[string]string)}
	v.check(c.Version == FormatVersion, "version", c.Version, "this release reads version %d", FormatVersion)
	v.checkName("cluster_id", c.ID)
	v.check(c.ShardCount >= 1 && c.ShardCount <= MaxShardCount, "shard_count", c.ShardCount, "expected 1 to %d", MaxShardCount)
	v.checkSplitShards(c)
	_, err := durability.ParseRule(string(c.Rule))
	v.check(err == nil, "rule", c.Rule, "expected majority, cross_zone, cross_region, all or region_majority")
	v.checkSettings(c.Settings)
	v.checkAccounts("security.users", c.Security.Users, RoleReadOnly, RolePayments, RoleReadWrite)
	if role := c.Security.AnonymousRole; role != "" {
		v.check(slices.Contains([]AccountRole{RoleReadOnly, RolePayments, RoleReadWrite}, role), "security.anonymous_role", role,
			"expected read_only, payments or read_write")
		v.check(len(c.Security.Users) == 0, "security.anonymous_role", role, "every client must authenticate if security.users is set; remove one of the two")
	}
	v.checkAccounts("security.operators", c.Security.Operators, RoleViewer, RoleOperator)
	v.checkShares("security.users", c.Security.Users, true)
	v.checkShares("security.operators", c.Security.Operators, false)
	for index, address := range c.ExternalStore {
		v.checkAddress(fmt.Sprintf("external_store[%d]", index), address)
	}
	v.check(len(c.Controllers) > 0, "controllers", "", "expected at least one controller")
	for index, controller := range c.Controllers {
		v.checkProcess(fmt.Sprintf("controllers[%d]", index), controller.Process)
	}
	v.checkStandbyControllers(c)
	for index, node := range c.Nodes {
		v.checkNode(c.getNodeKey(index), node, c)
	}
	v.checkSpares(c)
	v.checkRebalance(c.Settings)
	for _, listener := range c.listListeners() {
		v.checkEndpoint(listener.key, *listener.endpoint)
	}
	if len(v.errors) == 0 {
		v.checkShards(c)
	}
	return errors.Join(v.errors...)
}

func (v *validator) check(isValid bool, key string, value any, format string, arguments ...any) {
	if isValid || len(v.errors) == maxReportedErrors || slices.Contains(v.reportedKeys, key) {
		return
	}
	v.reportedKeys = append(v.reportedKeys, key)
	// A missing key is reported at the line of its nearest present ancestor.
	presentKey := key
	for presentKey != "" && v.lines[presentKey] == 0 {
		presentKey = presentKey[:max(strings.LastIndexAny(presentKey, ".["), 0)]
	}
	problem := fmt.Sprintf(format, arguments...)
	if presentKey != key && value == "" {
		problem = "the key is missing; " + problem
	}
	v.errors = append(v.errors, &keyError{v.path, v.lines[presentKey], key, fmt.Sprint(value), problem})
}

func (v *validator) checkUnique(scope, key, value string) {
	firstKey, isDuplicate := v.firstKeys[scope+"\x00"+value]
	v.check(!isDuplicate || value == "", key, value, "%s has the same value", firstKey)
	v.firstKeys[scope+"\x00"+value] = key
}

func (v *validator) checkName(key, name string) {
	v.check(namePattern.MatchString(name), key, name, "expected a name of letters, digits, '.', '_' and '-'")
}

func (v *validator) checkSettings(s Settings) {
	v.check(s.MemoryBudget >= 16*MiB, "settings.memory_budget", s.MemoryBudget, "expected at least 16MiB")
	v.check(s.LogRetention >= MiB, "settings.log_retention", s.LogRetention, "expected at least 1MiB")
	v.check(s.CatchUpBandwidth >= 64*KiB, "settings.catch_up_bandwidth", s.CatchUpBandwidth, "expected at least 64KiB")
	v.check(s.MaxStaleness > 0, "settings.max_staleness", s.MaxStaleness, "expected a positive duration")
	v.check(s.FailureTimeout == 0 || s.FailureTimeout >= 10*time.Millisecond, "settings.failure_timeout", s.FailureTimeout, "expected at least 10ms")
	v.check(s.MaxRegionLag == 0 || s.MaxRegionLag >= shard.MinRegionLag, "settings.max_region_lag", s.MaxRegionLag, "expected 0, or at least %s", shard.MinRegionLag)
	v.check(s.MinAckSetSize >= 2, "settings.min_ack_set_size", s.MinAckSetSize, "expected at least 2")
	v.check(s.MaxConnections >= 1, "settings.max_connections", s.MaxConnections, "expected at least 1")
	v.check(s.ClientBufferSize >= 16*MiB, "settings.client_buffer_size", s.ClientBufferSize, "expected at least 16MiB")
	v.check(s.FrameInterval > 0 && s.FrameInterval <= 100*time.Millisecond, "settings.frame_interval", s.FrameInterval, "expected 1ns to 100ms")
	v.check(s.PaymentIDs == "" || s.PaymentIDs == PaymentIDsAny || s.PaymentIDs == PaymentIDsUUIDv7, "settings.payment_ids", s.PaymentIDs, "expected any or uuidv7")
	v.check(s.PaymentRetention == 0 || s.PaymentRetention >= Retention(time.Second), "settings.payment_retention", s.PaymentRetention, "expected 0, or at least 1s")
	v.check(s.StoreElectionTimeout >= 100*time.Millisecond && s.StoreElectionTimeout <= 50*time.Second,
		"settings.store_election_timeout", s.StoreElectionTimeout, "expected 100ms to 50s")
}

func (v *validator) checkAccounts(listKey string, accounts Accounts, roles ...AccountRole) {
	for index, account := range accounts {
		key := fmt.Sprintf("%s[%d]", listKey, index)
		v.checkName(key+".name", account.Name)
		v.check(slices.Contains(roles, account.Role), key+".role", account.Role, "expected one of %v", roles)
		v.check(sha256Pattern.MatchString(account.PasswordSHA256), key+".password_sha256", "", "expected 64 hexadecimal digits")
	}
}

func (v *validator) checkProcess(key string, process Process) {
	v.checkName(key+".id", process.ID)
	v.check(!slices.Contains([]string{"ca", "admin", "backup"}, process.ID), key+".id", process.ID, "the id is reserved for a certificate")
	v.checkUnique("id", key+".id", process.ID)
	v.checkName(key+".host", process.Host)
	v.checkName(key+".zone", process.Zone)
	v.checkName(key+".region", process.Region)
	v.checkUnique("directory on "+process.Host, key+".data_directory", process.DataDirectory)
}

func (v *validator) checkNode(key string, node Node, c *Cluster) {
	v.checkProcess(key, node.Process)
	mayBeChild := len(c.SpareNodes) > 0 && node.Shard >= 0 && node.Shard < MaxShardCount // A split needs spare nodes.
	v.check(c.hasShard(node.Shard) || mayBeChild, key+".shard", node.Shard, "expected 0 to %d, as shard_count=%d", c.ShardCount-1, c.ShardCount)
	isKnownRole := node.Role == shard.RoleVoter || node.Role == shard.RoleRelay || node.Role == shard.RoleReader
	v.check(isKnownRole, key+".role", node.Role, "expected voter, relay or reader")
}

func (v *validator) checkEndpoint(key string, endpoint Endpoint) {
	if host, isValid := v.checkAddress(key, endpoint.Address); isValid {
		v.check(host != "" && !net.ParseIP(host).IsUnspecified(), key, endpoint.Address,
			"other processes cannot connect to a wildcard; use {address: HOST:PORT, listen: %s}", endpoint.Address)
	}
	v.checkUnique("address", key, endpoint.Address)
	if endpoint.Listen != endpoint.Address {
		v.checkAddress(key+".listen", endpoint.Listen)
	}
}

func (v *validator) checkAddress(key, address string) (host string, isValid bool) {
	host, portText, splitErr := net.SplitHostPort(address)
	port, parseErr := strconv.ParseUint(portText, 10, 16)
	isValid = splitErr == nil && parseErr == nil && port != 0 && !strings.ContainsAny(host, " /")
	v.check(isValid, key, address, "expected HOST:PORT with a port from 1 to 65535")
	_, ipErr := netip.ParseAddr(host)
	isValidHost := host == "" || ipErr == nil || hostNamePattern.MatchString(host)
	v.check(isValidHost, key, address, "host=%q is neither an IP address nor a host name without a port", host)
	return host, isValid && isValidHost
}

// checkShards refuses a shard that could never commit.
func (v *validator) checkShards(c *Cluster) {
	voters := make(map[int][]durability.Member)
	candidates := make(map[int]string)
	for _, node := range c.Nodes {
		if node.Role != shard.RoleVoter {
			continue
		}
		voters[node.Shard] = append(voters[node.Shard], durability.Member{ID: node.ID, Zone: node.Zone, Region: node.Region})
		if !node.NeverPrimary {
			candidates[node.Shard] = node.ID
		}
	}
	for _, shard := range c.ListShards() {
		ackSet := voters[shard]
		if candidates[shard] == "" {
			v.check(false, "shard_count", c.ShardCount, "shard %d has no voter that can become primary", shard)
			continue
		}
		v.check(len(ackSet) >= c.Settings.MinAckSetSize, "settings.min_ack_set_size", c.Settings.MinAckSetSize,
			"shard %d has only %d voters", shard, len(ackSet))
		v.check(c.Settings.PrimaryRegion == "" || slices.Contains(c.listPromotableRegions(shard), c.Settings.PrimaryRegion),
			"settings.primary_region", c.Settings.PrimaryRegion, "shard %d has no voter there that can become primary", shard)
		v.check(c.Settings.MaxRegionLag == 0 || c.spansRegions(shard), "settings.max_region_lag", c.Settings.MaxRegionLag, "shard %d has nodes in only one region", shard)
		configuration := durability.Configuration{Primary: candidates[shard], AckSet: ackSet, Rule: c.Rule}
		v.check(configuration.IsSatisfiable(), "rule", c.Rule, "the voters of shard %d span too few zones or regions", shard)
		err := configuration.CheckRegions(c.listPromotableRegions(shard))
		v.check(err == nil, "rule", c.Rule, "in shard %d, %v", shard, err)
	}
}
