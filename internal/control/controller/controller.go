// Package controller runs the control plane: an etcd member, the admin API, and,
// on one elected controller, tree repair and operators' operations.
//
// No commit or failover depends on this code, only on the store. A controller
// keeps nothing that it cannot read again from the store and the nodes, and
// changes the store only by compare-and-swap, so two controllers that both
// believe themselves the leader waste work but do no harm.
package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/etcdmember"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/config"
)

// Options configures Run.
type Options struct {
	Cluster      *config.Cluster
	ControllerID string
	Network      *network.Network
	// Page, unless nil, serves the paths outside the API, without authentication.
	Page   http.Handler
	Logger *slog.Logger
}

type controller struct {
	Options
	// attempts maps each task that is within an attempt to a runningAttempt.
	attempts sync.Map

	// group is this controller's group in clusterFile. Cluster has that group selected.
	group       string
	clusterFile *config.Cluster
	// groupInCharge is nil until the nodes have been polled.
	groupInCharge atomic.Pointer[string]

	self       config.Controller
	createdAt  time.Time
	store      *metadata.Store
	member     *etcdmember.Member // nil with an external store
	nodes      *nodeapi.Client
	fleet      *fleetReader
	observer   *observer
	election   *election
	operations *operationStore
	audit      *auditLog
	metrics    *metrics
	sessions   *sessionStore
	spares     *spareMemory

	// unlistedObserver polls, for recoveries, the nodes of the cluster file that the store lacks.
	unlistedObserver *observer

	controlPlane atomic.Pointer[controlPlane]
}

// Run serves until ctx ends or the etcd member or the listener fails.
func Run(ctx context.Context, options Options) error {
	self, err := options.Cluster.FindController(options.ControllerID)
	if err != nil {
		return err
	}
	if err := options.Cluster.CheckExposure(self.ID); err != nil {
		return err
	}
	clusterFile, ownGroup := options.Cluster, options.Cluster.FindControllerGroup(self.ID)
	options.Cluster = clusterFile.SelectControllerGroup(ownGroup)
	listener, err := options.Network.ListenClients(self.Admin.Listen)
	if err != nil {
		return fmt.Errorf("listen for the admin API of controller=%s: %w", self.ID, err)
	}
	defer listener.Close()

	group, ctx := errgroup.WithContext(ctx)
	var member *etcdmember.Member
	if len(options.Cluster.ExternalStore) == 0 {
		member, err = etcdmember.Start(ctx, etcdmember.Options{
			Cluster: options.Cluster, Self: self, Network: options.Network, Logger: options.Logger,
		})
		if err != nil {
			return err
		}
		defer member.Close() // Last, so that the leader can resign through it.
	}
	store, err := metadata.Connect(ctx, metadata.Options{
		Endpoints: options.Cluster.ListStoreAddresses(), ClusterID: options.Cluster.ID,
		Dial: options.Network.DialWithoutTLS, TLS: options.Network.NewClientTLS(options.Cluster.ListStoreIdentities()...), Logger: options.Logger,
		Sign: options.Network.Sign,
	})
	if err != nil {
		return err
	}
	defer store.Close()

	if member != nil {
		group.Go(func() error { return member.Run(ctx) })
	}
	c := newController(options, self, store)
	c.member, c.group, c.clusterFile = member, ownGroup, clusterFile
	options.Network.ExpectServers(c.findServers)
	group.Go(func() error { return c.serve(ctx, listener) })
	for _, run := range []func(context.Context){
		c.operations.watch,
		c.monitor,
		c.pollControlPlane,
		c.watchSpares,
		c.watchSignatures,
		func(ctx context.Context) { c.election.run(ctx, c.runOperations) },
	} {
		group.Go(func() error { run(ctx); return nil })
	}
	options.Logger.Info("controller started", "admin_address", self.Admin.Address)
	return group.Wait()
}

func newController(options Options, self config.Controller, store *metadata.Store) *controller {
	nodes := nodeapi.NewClient(options.Network.HTTPClient(), options.Network.URL)
	c := &controller{
		Options: options, clusterFile: options.Cluster, self: self, createdAt: time.Now(), store: store, nodes: nodes,
		fleet:      newFleetReader(store, options.Cluster),
		observer:   newObserver(nodes, options.Cluster.ID, options.Cluster.Settings.MinAckSetSize),
		election:   &election{store: store, id: self.ID, logger: options.Logger},
		operations: newOperationStore(store),
		audit:      &auditLog{store: store},
		sessions:   newSessionStore(),
		spares:     newSpareMemory(options.Cluster),
	}
	c.unlistedObserver = newObserver(nodes, options.Cluster.ID, options.Cluster.Settings.MinAckSetSize)
	c.observer.hasStandbyStores = len(options.Cluster.StandbyControllers) > 0
	c.observer.setUnreachableSpares(c.spares.getView().ListUnreachableSpares())
	c.metrics = newMetrics(c)
	return c
}

func (c *controller) serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		Handler:           c.buildHandler(),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       30 * time.Second,
		WriteTimeout:      time.Minute,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(c.Logger.Handler(), slog.LevelDebug),
	}
	// Clients repeat a request on another controller, so none needs to finish here.
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve the admin API on address=%s: %w", listener.Addr(), err)
	}
	return nil
}
