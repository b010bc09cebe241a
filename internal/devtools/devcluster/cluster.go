// Package devcluster runs a whole cluster on one machine, as separate processes
// on loopback with emulated links and disks, and injects faults into it.
//
// Start runs the supervisor in the calling process. Attach connects to a
// supervisor elsewhere, such as `cascade dev`. Both return a Cluster.
package devcluster

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/emulation"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/model/config"
)

// The contents of a dev cluster's directory, besides the cluster file and data.
const (
	geographyFileName  = "geography.json"
	supervisorFileName = "supervisor.json"
	lockFileName       = "supervisor.lock"
	logDirectoryName   = "logs"
	// EmulationDirectoryName holds the conditions that the processes share.
	EmulationDirectoryName = "emulation"
)

const (
	statusPollInterval    = 50 * time.Millisecond
	maxStatusPollInterval = 2 * time.Second
	supervisorTimeout     = 2 * time.Minute
	maxStartingShardCount = 4
)

// ErrNotRunning means that no supervisor serves the directory.
var ErrNotRunning = errors.New("no dev cluster is running")

// Cluster is a handle on a running dev cluster. It is safe for concurrent use.
type Cluster struct {
	// Directory is absolute.
	Directory string
	// Config holds every process's location, addresses and data directory.
	Config *config.Cluster
	// Admin calls the controllers as an operator, over direct connections.
	Admin *adminapi.Client
	// Network reaches the nodes' admin listeners over direct connections.
	Network *network.Network

	environment      *emulation.Environment
	supervisorURL    string
	supervisorClient *http.Client
	supervisor       *supervisor // Nil after Attach.
}

// Start creates a cluster in options.Directory, or restarts the one there. It
// returns once every shard is healthy, unless options.SkipWait is set. The
// processes run until Close or the death of the calling process; ctx bounds
// only the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	supervisor, err := startSupervisor(options)
	if err != nil {
		return nil, err
	}
	cluster, err := Attach(supervisor.directory)
	if err != nil {
		supervisor.close()
		return nil, err
	}
	cluster.supervisor = supervisor
	if options.SkipWait {
		return cluster, nil
	}
	if err := cluster.waitUntilStarted(ctx); err != nil {
		cluster.Close()
		return nil, fmt.Errorf("start dev cluster in %s: %w", cluster.Directory, err)
	}
	return cluster, nil
}

func (c *Cluster) waitUntilStarted(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.supervisor.firstCrash, func() { cancel(context.Cause(c.supervisor.firstCrash)) })()
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return c.Bootstrap(groupContext) }) // It waits for each shard's nodes.
	if c.supervisor.isStaggered {
		group.Go(func() error { return c.startShards(groupContext) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return c.WaitUntilHealthy(ctx)
}

// startShards starts the nodes shard by shard, a few shards ahead of the last writable one.
func (c *Cluster) startShards(ctx context.Context) error {
	nodeIDs, shards := make(map[int][]string), c.Config.ListShards()
	for _, node := range c.Config.Nodes {
		shard := node.Shard
		if !slices.Contains(shards, shard) { // Spare nodes, and those of later splits, start last.
			shard = shards[len(shards)-1]
		}
		nodeIDs[shard] = append(nodeIDs[shard], node.ID)
	}
	for _, shard := range shards {
		if shard >= maxStartingShardCount && shard < c.Config.ShardCount {
			if _, err := c.WaitForPrimary(ctx, shard-maxStartingShardCount); err != nil {
				return err
			}
		}
		if err := c.StartProcesses(nodeIDs[shard]...); err != nil {
			return err
		}
	}
	return nil
}

// Attach connects to the supervisor of directory. Without one it returns an
// error that wraps ErrNotRunning.
func Attach(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	var contact supervisorContact
	if err := readJSON(filepath.Join(directory, supervisorFileName), &contact); err != nil || !isLocked(directory) {
		return nil, fmt.Errorf("%w in %s; start one with `cascade dev --dir %[2]s`", ErrNotRunning, directory)
	}
	c := &Cluster{
		Directory:     directory,
		supervisorURL: "http://" + contact.Address,
		supervisorClient: &http.Client{
			Transport: network.WithBasicAuth(&http.Transport{DisableKeepAlives: true}, "", contact.Password),
			Timeout:   supervisorTimeout,
		},
	}
	if c.Config, err = config.Load(filepath.Join(directory, config.FileName)); err != nil {
		return nil, err
	}
	if c.environment, err = emulation.Open(filepath.Join(directory, EmulationDirectoryName)); err != nil {
		return nil, err
	}
	if c.Network, err = network.New(network.Options{TLSDirectory: c.Config.Security.TLSDirectory, Identity: network.AdminIdentity}); err != nil {
		return nil, err
	}
	httpTransport := network.WithBasicAuth(c.Network.HTTPClient().Transport, config.DefaultOperator, c.ReadPassword(config.DefaultOperator))
	adminOptions := adminapi.Options{HTTPClient: &http.Client{Transport: httpTransport}}
	for _, controller := range c.Config.ListAllControllers() {
		adminOptions.URLs = append(adminOptions.URLs, c.Network.URL(controller.Admin.Address))
	}
	c.Admin = adminapi.NewClient(adminOptions)
	return c, nil
}

// Close kills the processes if Start returned c, and keeps the directory. After
// Attach it leaves the cluster running.
func (c *Cluster) Close() {
	c.Network.HTTPClient().CloseIdleConnections()
	if c.supervisor != nil {
		c.supervisor.close()
	}
}

// ListClientAddresses returns the RESP address of every node.
func (c *Cluster) ListClientAddresses() []string {
	addresses := make([]string, len(c.Config.Nodes))
	for index, node := range c.Config.Nodes {
		addresses[index] = node.Client.Address
	}
	return addresses
}

// NewClientTLS returns the TLS configuration for clients, or nil unless the
// cluster was created with Options.IsSecure.
func (c *Cluster) NewClientTLS() *tls.Config { return c.Network.NewClientTLS() }

// ReadPassword returns the password of one of config's default accounts, or ""
// unless the cluster was created with Options.IsSecure.
func (c *Cluster) ReadPassword(accountName string) string {
	password, _ := config.ReadPassword(config.GetPasswordPath(c.Directory, accountName))
	return password
}

// NewZoneDialer returns a dialer for a client in zone. Its connections have the
// links and partitions of that zone and its region; plain TCP has none.
func (c *Cluster) NewZoneDialer(zone string) (network.DialFunc, error) {
	for _, process := range c.Config.ListProcesses() {
		if process.Zone == zone {
			client := config.Process{ID: "client@" + zone, Host: "client@" + zone, Zone: zone, Region: process.Region}
			return c.environment.NewDialer(c.Config, client), nil
		}
	}
	return nil, fmt.Errorf("dev cluster in %s has no zone=%q", c.Directory, zone)
}

// ListProcesses returns the state of the controllers, then of the nodes.
func (c *Cluster) ListProcesses() ([]Process, error) {
	return jsonhttp.Call[[]Process](context.Background(), c.supervisorClient, http.MethodGet, c.supervisorURL+"/processes", nil)
}

// GetProcess returns the state of the node or controller with the given id.
func (c *Cluster) GetProcess(id string) (Process, error) {
	processes, err := c.ListProcesses()
	if err != nil {
		return Process{}, err
	}
	for _, process := range processes {
		if process.ID == id {
			return process, nil
		}
	}
	return Process{}, fmt.Errorf("dev cluster in %s has no process with id=%q", c.Directory, id)
}

// Bootstrap creates the shards that the store does not have yet. Start calls it
// unless Options.SkipWait is set.
func (c *Cluster) Bootstrap(ctx context.Context) error {
	request := adminapi.Request{Kind: adminapi.KindBootstrap}
	if slices.ContainsFunc(c.Config.Nodes, isRestored) {
		request.Kind, request.AcceptDataLoss = adminapi.KindRecoverStore, true
	}
	return c.ExecuteUntilDone(ctx, request)
}

// ExecuteUntilDone repeats an operator's request while it fails or is refused.
func (c *Cluster) ExecuteUntilDone(ctx context.Context, request adminapi.Request) error {
	return retry(ctx, func() error {
		_, err := c.Admin.Execute(ctx, request, nil)
		return err
	})
}

// isRestored reports whether `cascade restore` filled the node's data
// directory, and no store has adopted the node since.
func isRestored(node config.Node) bool {
	state, err := datadir.Layout{FS: vfs.Default, Path: node.DataDirectory}.ReadState()
	return err == nil && state.PromisedEpoch > 0 && state.StoreID == ""
}

// WaitUntilHealthy waits until every shard is writable, with all of its nodes
// current. If ctx ends first, the error says what was missing.
func (c *Cluster) WaitUntilHealthy(ctx context.Context) error {
	return retry(ctx, func() error {
		status, err := c.Admin.GetStatus(ctx)
		if err != nil {
			return err
		}
		if len(status.Shards) < len(c.Config.ListShards()) {
			return fmt.Errorf("status has %d of %d shards", len(status.Shards), len(c.Config.ListShards()))
		}
		for _, shard := range status.Shards {
			if !shard.Converged && !shard.Healthy { // The upgrade tests start the first release, which reports only Healthy.
				return fmt.Errorf("shard=%d is not healthy: %q", shard.ID, shard.Warnings)
			}
		}
		return nil
	})
}

// WaitForShard waits until isExpected accepts the shard's status, and returns that status.
func (c *Cluster) WaitForShard(ctx context.Context, shard int, isExpected func(adminapi.ShardStatus) bool) (status adminapi.ShardStatus, err error) {
	err = retry(ctx, func() (err error) {
		if status, err = c.Admin.GetShardStatus(ctx, shard); err == nil && !isExpected(status) {
			err = fmt.Errorf("shard=%d has primary=%s epoch=%d ack_set=%v warnings=%q", shard, status.Primary, status.Epoch, status.AckSet, status.Warnings)
		}
		return err
	})
	return status, err
}

// WaitForPrimary waits until the shard is writable and returns its primary.
func (c *Cluster) WaitForPrimary(ctx context.Context, shard int) (config.Node, error) {
	status, err := c.WaitForShard(ctx, shard, func(status adminapi.ShardStatus) bool { return status.Writable })
	if err != nil {
		return config.Node{}, err
	}
	primary, err := c.Config.FindNode(status.Primary)
	primary.Shard = shard // The cluster file names none for a spare node.
	return primary, err
}

// retry calls attempt until it succeeds or ctx ends. It waits longer after a slow
// attempt, because a large cluster's status is costly.
func retry(ctx context.Context, attempt func() error) error {
	var lastError error
	for {
		startTime := time.Now()
		err := attempt()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || lastError == nil {
			lastError = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w; last attempt: %w", context.Cause(ctx), lastError)
		case <-time.After(min(max(statusPollInterval, 2*time.Since(startTime)), maxStatusPollInterval)):
		}
	}
}

func readJSON(path string, value any) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(contents, value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, value any) error {
	contents, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return os.WriteFile(path, contents, 0o600)
}
