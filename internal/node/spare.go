package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"sync"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/discovery"
)

// directoryProbeInterval is how often a waiting spare node checks that it can write.
const directoryProbeInterval = 5 * time.Second

// spare runs a spare node: it waits for a shard, runs as an ordinary node of it, and after a release erases its data and waits again.
type spare struct {
	options   Options
	spec      config.Node
	directory datadir.Layout
	startedAt time.Time

	mutex      sync.Mutex
	assignment *datadir.Assignment
	// directoryError is nodeapi.SpareStatus.DirectoryError.
	directoryError string
	// endPhase ends the present wait or run.
	endPhase context.CancelFunc
}

func runSpare(ctx context.Context, options Options, spec config.Node) error {
	s := &spare{options: options, spec: spec, directory: datadir.Layout{FS: options.FS, Path: spec.DataDirectory}, startedAt: time.Now()}
	for ctx.Err() == nil {
		if err := s.runPhase(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *spare) runPhase(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.mutex.Lock()
	assignment, err := s.directory.ReadAssignment()
	s.assignment, s.endPhase = assignment, cancel
	s.mutex.Unlock()
	switch {
	case err != nil:
		return err
	case assignment == nil:
		return s.waitForAssignment(ctx)
	case assignment.IsReleased:
		return s.eraseData(*assignment)
	}
	s.options.Logger.Info("running as a node of the assigned shard", "shard", assignment.Shard)
	spec := s.spec
	spec.Shard = assignment.Shard
	if s.options.LoadCluster != nil { // The node may have waited through many changes of the settings and the accounts.
		if s.options.Cluster, err = s.options.LoadCluster(); err != nil {
			return err
		}
	}
	return runHost(ctx, s.options, spec, s)
}

func (s *spare) probeDirectory() {
	err := s.directory.CheckWritable()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.directoryError = ""; err != nil {
		s.directoryError = err.Error()
	}
}

// waitForAssignment opens only the admin listener, and no connection.
func (s *spare) waitForAssignment(ctx context.Context) error {
	listener, err := s.options.Network.ListenAdmin(s.spec.Admin.Listen)
	if err != nil {
		return fmt.Errorf("listen for admin requests: %w", err)
	}
	s.options.Logger.Info("waiting for a controller to assign a shard")
	s.probeDirectory()
	var probes sync.WaitGroup
	defer probes.Wait()
	probes.Go(func() {
		for wakeup.Sleep(ctx, directoryProbeInterval) {
			s.probeDirectory()
		}
	})
	h, mux := &Host{Options: s.options, spec: s.spec, routes: discovery.NewTable(s.options.Cluster.ID, s.spec.Shard, nil)}, http.NewServeMux()
	s.registerRoutes(mux, h)
	mux.HandleFunc("GET /healthz", serveHealth)
	mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		jsonhttp.WriteError(writer, jsonhttp.Errorf(http.StatusServiceUnavailable, "spare node=%s has not been assigned its shard yet", s.spec.ID))
	})
	h.serveAdminRoutes(ctx, listener, mux)
	return nil
}

func (s *spare) eraseData(assignment datadir.Assignment) error {
	s.options.Logger.Info("erasing the data of a withdrawn replacement or a canceled split", "shard", assignment.Shard)
	if err := os.Remove(s.options.HostMarkPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.directory.EraseAssignment(viewFileName, routesFileName, recoveryFileName)
}

func (s *spare) registerRoutes(mux *http.ServeMux, h *Host) {
	mux.Handle("GET "+nodeapi.SparePath, jsonhttp.Handle(func(*http.Request) (nodeapi.SpareStatus, error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		status := nodeapi.SpareStatus{
			ID: s.spec.ID, Build: shard.CurrentBuild, StartedAt: s.startedAt, DirectoryError: s.directoryError,
			Role: h.getRole(), Promotable: h.getMembers()[s.spec.ID].Promotable,
		}
		if s.assignment != nil {
			status.Assignment = &nodeapi.Assignment{
				Shard: s.assignment.Shard, ID: s.assignment.ID, SplitID: s.assignment.SplitID, ControllerGroup: s.assignment.ControllerGroup,
			}
			status.MayHaveFork = h.mayHaveFork()
		}
		return status, nil
	}))
	mux.Handle("POST "+nodeapi.SpareAssignPath, s.handleChange(func(requested datadir.Assignment) (datadir.Assignment, bool) {
		return requested, s.assignment == nil && requested.Shard >= 0 && requested.Shard < config.MaxShardCount
	}))
	mux.Handle("POST "+nodeapi.SpareReleasePath, s.handleChange(func(requested datadir.Assignment) (datadir.Assignment, bool) {
		isCurrent := s.assignment != nil && *s.assignment == requested
		requested.IsReleased = true
		return requested, isCurrent && (requested.SplitID == "" || !h.mayHaveFork()) // The controller's poll may be seconds old.
	}))
}

// handleChange saves the assignment that change returns, if it is allowed, and starts the next phase after the reply.
func (s *spare) handleChange(change func(requested datadir.Assignment) (next datadir.Assignment, isAllowed bool)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		requested, err := jsonhttp.Decode[nodeapi.Assignment](request)
		if err != nil {
			jsonhttp.WriteError(writer, err)
			return
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		next, isAllowed := change(datadir.Assignment{Shard: requested.Shard, ID: requested.ID, SplitID: requested.SplitID, ControllerGroup: requested.ControllerGroup})
		if !isAllowed {
			err = jsonhttp.Errorf(http.StatusConflict, "spare node=%s has assignment=%+v, and refuses the request for shard=%d", s.spec.ID, s.assignment, requested.Shard)
		} else {
			err = s.directory.WriteAssignment(next)
		}
		if err != nil {
			jsonhttp.WriteError(writer, err)
			return
		}
		writer.Header().Set("Content-Length", "2")
		_, _ = writer.Write([]byte("{}")) // A controller that misses the reply sees the result in its next poll.
		_ = http.NewResponseController(writer).Flush()
		s.assignment = &next
		s.endPhase()
	}
}

// getControllerGroup returns that of the assignment. s may be nil.
func (s *spare) getControllerGroup() string {
	if s == nil {
		return ""
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.assignment.ControllerGroup
}

// mayHaveFork is nodeapi.SpareStatus.MayHaveFork. A node without storage has nothing to lose.
func (h *Host) mayHaveFork() bool {
	if h.directory == nil || h.directory.IsStorageRemoved() {
		return false
	}
	status := h.GetStatus()
	return status.Detail == nodeapi.OpeningDetail || status.Ownership.FindFork(h.spec.Shard) != nil
}
