package config

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// Security holds the cluster's certificates and accounts.
type Security struct {
	// TLSDirectory holds ca.crt and, for each process, ID.crt and ID.key.
	// Setting it turns on TLS for every listener, mutual between processes.
	TLSDirectory string `yaml:"tls_directory,omitempty"`
	// Users may connect to client listeners. Without any, AUTH is not required.
	Users Accounts `yaml:"users,omitempty"`
	// AnonymousRole is the role of every client if there are no Users. The default is RolePayments.
	AnonymousRole AccountRole `yaml:"anonymous_role,omitempty"`
	// Operators may use the admin API and web page. Without any, every
	// request has RoleOperator.
	Operators Accounts `yaml:"operators,omitempty"`
	// AllowInsecure lets listeners off loopback run without TLS or accounts.
	AllowInsecure bool `yaml:"allow_insecure,omitempty"`
}

// IsZero reports whether no key of the section is set.
func (s Security) IsZero() bool {
	return s.TLSDirectory == "" && len(s.Users) == 0 && len(s.Operators) == 0 && s.AnonymousRole == "" && !s.AllowInsecure
}

// AccountRole is the set of permissions of an account.
type AccountRole string

// Users have one of the first three roles, and operators one of the last two.
const (
	RoleReadOnly  AccountRole = "read_only"
	RolePayments  AccountRole = "payments"
	RoleReadWrite AccountRole = "read_write"
	RoleViewer    AccountRole = "viewer"
	RoleOperator  AccountRole = "operator"
)

// Account is a user or an operator.
type Account struct {
	Name string      `yaml:"name"`
	Role AccountRole `yaml:"role"`
	// PasswordSHA256 is in hexadecimal. A fast hash suffices for the random
	// passwords that `cascade init` generates, and keeps reconnects cheap.
	PasswordSHA256 string `yaml:"password_sha256"`
	// Priority is a user's weight when several saturate a node, from 1 to MaxPriority. The default is 1.
	Priority int `yaml:"priority,omitempty"`
	// RateLimit bounds a user's requests per second on each node. It protects other users even from short bursts. It is off by default, because
	// it also refuses requests that an idle node could serve. Set it for an account whose peak is known (journal/fair-shares.md).
	RateLimit int `yaml:"rate_limit,omitempty"`
}

// MaxPriority bounds Account.Priority.
const MaxPriority = 10

// checkShares validates the priorities and rate limits of accounts, which are users if isAllowed.
func (v *validator) checkShares(listKey string, accounts Accounts, isAllowed bool) {
	for index, account := range accounts {
		key := fmt.Sprintf("%s[%d]", listKey, index)
		first := accounts[slices.IndexFunc(accounts, func(other Account) bool { return other.Name == account.Name })]
		v.check(account.Priority >= 0 && account.Priority <= MaxPriority, key+".priority", account.Priority, "expected 1 to %d", MaxPriority)
		v.check(account.RateLimit >= 0, key+".rate_limit", account.RateLimit, "expected a positive number of requests per second")
		v.check(isAllowed || account.Priority == 0 && account.RateLimit == 0, key+".name", account.Name, "only users have a priority or rate_limit")
		v.check(account.Priority == first.Priority && account.RateLimit == first.RateLimit, key+".name", account.Name, "expected the same priority and rate_limit in each entry of this name")
	}
}

// Accounts is a list of accounts. A name may appear twice, with two passwords,
// while a password is rotated.
type Accounts []Account

// HashPassword returns the value of Account.PasswordSHA256 for password.
func HashPassword(password string) string {
	hash := sha256.Sum256([]byte(password))
	return hex.EncodeToString(hash[:])
}

// Authenticate returns the account that has name and password.
func (a Accounts) Authenticate(name, password string) (Account, bool) {
	hash := []byte(HashPassword(password))
	for _, account := range a {
		if subtle.ConstantTimeCompare(hash, []byte(strings.ToLower(account.PasswordSHA256))) == 1 && account.Name == name {
			return account, true
		}
	}
	return Account{}, false
}

// CheckExposure returns an error if the process with the given id would listen
// off loopback without TLS, or without the accounts that its listener needs.
func (c *Cluster) CheckExposure(id string) error {
	if c.Security.AllowInsecure {
		return nil
	}
	for _, listener := range c.listListeners() {
		if listener.process.ID != id || IsLoopback(listener.endpoint.Listen) {
			continue
		}
		missingKey := listener.missingAccountsKey
		if c.Security.TLSDirectory == "" {
			missingKey = "security.tls_directory"
		}
		if missingKey != "" {
			return fmt.Errorf("%s=%q is not a loopback address and %s is not set; "+
				"run `cascade init`, or set security.allow_insecure to true",
				listener.key, listener.endpoint.Listen, missingKey)
		}
	}
	return nil
}

// listener is an endpoint with its position in the cluster file.
type listener struct {
	key      string
	process  *Process
	endpoint *Endpoint
	// missingAccountsKey names the empty account list that this listener needs, if any.
	missingAccountsKey string
}

func (c *Cluster) listListeners() []listener {
	var missingUsers, missingOperators string
	if len(c.Security.Users) == 0 {
		missingUsers = "security.users"
	}
	if len(c.Security.Operators) == 0 {
		missingOperators = "security.operators"
	}
	var listeners []listener
	addController := func(key string, controller *Controller) {
		listeners = append(listeners, listener{key + ".admin", &controller.Process, &controller.Admin, missingOperators})
		if len(c.ExternalStore) == 0 {
			listeners = append(listeners,
				listener{key + ".store_client", &controller.Process, &controller.StoreClient, ""},
				listener{key + ".store_peer", &controller.Process, &controller.StorePeer, ""})
		}
	}
	for index := range c.Controllers {
		addController(fmt.Sprintf("controllers[%d]", index), &c.Controllers[index])
	}
	for index := range c.StandbyControllers {
		addController(fmt.Sprintf("standby_controllers[%d]", index), &c.StandbyControllers[index])
	}
	addNode := func(key string, process *Process, client, peer, admin *Endpoint) {
		listeners = append(listeners,
			listener{key + ".client", process, client, missingUsers}, listener{key + ".peer", process, peer, ""}, listener{key + ".admin", process, admin, ""})
	}
	for index := range c.Nodes {
		node := &c.Nodes[index]
		addNode(c.getNodeKey(index), &node.Process, &node.Client, &node.Peer, &node.Admin)
	}
	for index := range c.SpareNodes {
		spare := &c.SpareNodes[index]
		addNode(c.getSpareKey(index), &spare.Process, &spare.Client, &spare.Peer, &spare.Admin)
	}
	return listeners
}

// MapAddresses returns the process behind each advertised address.
func (c *Cluster) MapAddresses() map[string]*Process {
	processes := make(map[string]*Process)
	for _, listener := range c.listListeners() {
		processes[listener.endpoint.Address] = listener.process
	}
	return processes
}
