// Package faulttest runs a dev cluster under recorded load for one test, and
// ends the test by checking the record against every promise. Its methods fail
// the test instead of returning errors, so call them from the test's goroutine.
package faulttest

import (
	"cmp"
	"context"
	"path/filepath"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/checker"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

const (
	// RecoveryTimeout is the time within which P4 promises that writes resume.
	RecoveryTimeout = 30 * time.Second
	// convergenceTimeout bounds each wait for something that has no promised time.
	convergenceTimeout = 2 * time.Minute
)

// The ids of the distant nodes in the small topology.
const (
	Relay       = "s0-relay1"
	Reader      = "s0-reader1"
	OtherReader = "s0-reader2"
)

// Options configures Start. The zero value gives the small topology with default settings.
type Options struct {
	// Cluster.Role defaults to config.RoleReadWrite, under which the recorder sends ATOMIC, MULTI, WATCH and plain writes.
	Cluster devcluster.Options
	// Rate, MemoSize and Seed are those of history.Options.
	Rate, MemoSize int
	Seed           uint64
	// SpareIDs are the spare nodes that get requests too, from before they are members.
	SpareIDs []string
	// CoreCount is the number of cores that the cluster has to itself.
	CoreCount int
	// IsSerial runs the test alone, before the parallel ones. A test that checks P5 needs
	// that: all clusters share one disk, so the writes of another can stall every voter's fsync.
	IsSerial bool
}

// Run is a cluster whose shard 0 is under recorded load.
type Run struct {
	*devcluster.Cluster
	*checker.Recorder
	// Limits are those that Finish enforces.
	Limits checker.Limits
	// NodeAPI reaches every node directly, whatever partitions exist.
	NodeAPI *nodeapi.Client

	t            *testing.T
	restoreLinks []func()
}

// Start makes t parallel, waits for free cores, and returns once writes reach the last replica.
func Start(t *testing.T, options Options) *Run {
	t.Helper()
	if !options.IsSerial {
		t.Parallel()
	}
	r := &Run{t: t, Limits: checker.DefaultLimits}
	options.Cluster.Role = cmp.Or(options.Cluster.Role, config.RoleReadWrite)
	options.Cluster.Binary = devtest.BuildBinary(t)
	options.Cluster.Cores = reserveCores(t, cmp.Or(options.CoreCount, defaultCoreCount))
	r.Cluster = devtest.Start(t, options.Cluster)
	r.NodeAPI = nodeapi.NewClient(r.Network.HTTPClient(), r.Network.URL)
	recorderOptions := checker.Options{ShardCount: r.Config.ShardCount, Rate: options.Rate, MemoSize: options.MemoSize, Seed: options.Seed}
	for _, node := range r.ListNodes() {
		recorderOptions.Nodes = append(recorderOptions.Nodes, checker.Node{ID: node.ID, Address: node.Client.Address})
	}
	for _, id := range options.SpareIDs {
		recorderOptions.Nodes = append(recorderOptions.Nodes, checker.Node{ID: id, Address: r.GetNode(id).Client.Address})
	}
	var err error
	r.Recorder, err = checker.StartRecorder(r.NewContext(RecoveryTimeout), recorderOptions)
	r.Require(err)
	t.Cleanup(r.StopLoad)
	r.WaitForOutcome(r.ListNodes()[len(r.ListNodes())-1].ID, checker.KindTokenRead, checker.OutcomeOK)
	r.WaitForPrimary()
	return r
}

// Require fails the test if err is not nil.
func (r *Run) Require(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// NewContext returns a context that ends after timeout, or with the test.
func (r *Run) NewContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(r.t.Context(), timeout)
	r.t.Cleanup(cancel)
	return ctx
}

// ListNodes returns the nodes of shard 0.
func (r *Run) ListNodes() (nodes []config.Node) {
	for _, node := range r.Config.Nodes {
		if node.Shard == 0 {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// GetNode returns the configuration of a node.
func (r *Run) GetNode(id string) config.Node {
	r.t.Helper()
	node, err := r.Config.FindNode(id)
	r.Require(err)
	return node
}

// Execute runs an operator's request to its end.
func (r *Run) Execute(request adminapi.Request) (adminapi.Operation, error) {
	return r.Admin.Execute(r.NewContext(convergenceTimeout), request, nil)
}

// Reparent moves a node and checks P5 for the time that the move takes.
func (r *Run) Reparent(id, parent string) (err error) {
	r.MarkReparent(func() {
		_, err = r.Execute(adminapi.Request{Kind: adminapi.KindReparent, Nodes: []string{id}, To: parent})
	})
	return err
}

// Finish ends all faults, stops the load, and fails the test unless all promises
// held and all nodes have the same data. It logs the report.
func (r *Run) Finish() (*checker.Record, *checker.Report) {
	r.t.Helper()
	r.Recover()
	record, err := r.Recorder.Finish(r.NewContext(2*convergenceTimeout), convergenceTimeout)
	r.Require(err)
	report := checker.Check(record, r.Limits)
	r.t.Log(report)
	if len(report.Violations) > 0 || len(report.UnverifiedNodes) > 0 {
		path := filepath.Join(r.Directory, "record.json.gz")
		r.t.Errorf("the promises did not hold; set %s=1 to keep %s", devtest.KeepVariable, path)
		r.Require(checker.SaveRecords(path, []*checker.Record{record}))
	}
	operation, err := r.Execute(adminapi.Request{Kind: adminapi.KindVerify, Shard: new(0)})
	r.Require(err)
	if verification := operation.Steps[0].Verification; len(verification.Matching) != len(r.ListNodes()) {
		r.t.Errorf("verification=%+v; expected every node to match", verification)
	}
	return record, report
}
