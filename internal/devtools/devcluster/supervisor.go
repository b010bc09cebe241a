package devcluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/devtools/emulation"
	"example.com/cascade/internal/model/config"
)

// A cluster is crowded if it exceeds both of these.
const (
	maxNodesPerCore     = 4
	minCrowdedNodeCount = 32
)

// supervisorContact is the contents of the supervisor file. Only users who can
// read that file can inject faults.
type supervisorContact struct {
	Address  string `json:"address"`
	Password string `json:"password"`
}

// supervisor is the parent of a cluster's processes, and the only writer of its conditions.
type supervisor struct {
	options     Options
	directory   string
	cluster     *config.Cluster
	environment *emulation.Environment
	lockFile    *os.File
	servers     []*http.Server
	children    []*child
	// isCrowded is set if each core has many nodes. They then get one P each,
	// because idle Ps spin at every wakeup, and a lower priority than the
	// controllers, which would otherwise starve the store.
	isCrowded bool
	// isUnemulated is set if the processes use the real disk and network.
	isUnemulated bool
	// isStaggered is set if start leaves the nodes to Cluster.startShards.
	isStaggered bool

	// firstCrash ends, with a cause, when a process first exits unasked.
	firstCrash  context.Context
	reportCrash context.CancelCauseFunc

	conditionsMutex sync.Mutex
	conditions      emulation.Conditions

	closeOnce sync.Once
}

func newSupervisor(options Options) (_ *supervisor, err error) {
	s := &supervisor{options: options}
	s.options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s.firstCrash, s.reportCrash = context.WithCancelCause(context.Background())
	if s.options.Binary == "" {
		if s.options.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	s.directory, err = filepath.Abs(options.Directory)
	return s, err
}

func startSupervisor(options Options) (*supervisor, error) {
	s, err := newSupervisor(options)
	if err != nil {
		return nil, err
	}
	if s.cluster, err = Prepare(options); err != nil {
		return nil, err
	}
	if s.lockFile, err = lockDirectory(s.directory); err != nil {
		return nil, err
	}
	if err = lockAssignedPorts(s.cluster); err == nil {
		err = s.start()
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// prepareDirectory creates what the processes need, and publishes the first conditions.
func (s *supervisor) prepareDirectory() (err error) {
	if err := os.MkdirAll(filepath.Join(s.directory, logDirectoryName), 0o700); err != nil {
		return err
	}
	s.conditions.Disks = make(map[string]Disk)
	if s.environment, err = emulation.Open(filepath.Join(s.directory, EmulationDirectoryName)); err != nil {
		return err
	}
	return s.environment.Publish(s.conditions)
}

func (s *supervisor) start() error {
	if err := readJSON(filepath.Join(s.directory, geographyFileName), &s.conditions.Geography); err != nil {
		return err
	}
	if err := s.prepareDirectory(); err != nil {
		return err
	}
	for _, controller := range s.cluster.ListAllControllers() {
		s.children = append(s.children, s.newChild(controller.Process, KindController))
		if controller.StorePeer.Address != controller.StorePeer.Listen {
			if err := s.startStoreProxy(controller); err != nil {
				return err
			}
		}
	}
	for _, process := range s.cluster.ListNodeProcesses() {
		s.children = append(s.children, s.newChild(process, KindNode))
	}
	s.isCrowded = len(s.cluster.Nodes) > max(maxNodesPerCore*runtime.GOMAXPROCS(0), minCrowdedNodeCount)
	s.isStaggered = s.isCrowded && !s.options.SkipWait && !slices.ContainsFunc(s.cluster.Nodes, isRestored)
	for _, child := range s.children {
		if s.isStaggered && slices.ContainsFunc(s.cluster.Nodes, func(node config.Node) bool { return node.ID == child.process.ID }) {
			continue
		}
		if err := child.start(); err != nil {
			return err
		}
	}
	return s.startControlServer()
}

func (s *supervisor) startControlServer() error {
	listener, err := net.Listen("tcp", formatAddress(0))
	if err != nil {
		return err
	}
	contact := supervisorContact{Address: listener.Addr().String(), Password: rand.Text()}
	accounts := config.Accounts{{PasswordSHA256: config.HashPassword(contact.Password)}}
	routes := http.NewServeMux()
	routes.Handle("GET /processes", jsonhttp.Handle(func(*http.Request) ([]Process, error) {
		processes := make([]Process, len(s.children))
		for index, child := range s.children {
			processes[index] = child.describe()
		}
		return processes, nil
	}))
	routes.Handle("POST /faults", jsonhttp.Handle(func(request *http.Request) ([]string, error) {
		fault, err := jsonhttp.Decode[Fault](request)
		if err != nil {
			return nil, err
		}
		return s.applyFault(fault)
	}))
	s.serveHTTP(listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name, password, _ := request.BasicAuth()
		if _, isAuthentic := accounts.Authenticate(name, password); !isAuthentic {
			jsonhttp.WriteError(writer, jsonhttp.Errorf(http.StatusUnauthorized, "expected the password in %s", supervisorFileName))
			return
		}
		routes.ServeHTTP(writer, request)
	}))
	return writeJSON(filepath.Join(s.directory, supervisorFileName), contact)
}

// serveHTTP serves handler until close.
func (s *supervisor) serveHTTP(listener net.Listener, handler http.Handler) {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0)}
	s.servers = append(s.servers, server)
	go func() { _ = server.Serve(listener) }()
}

// close kills every process. A graceful stop would make each primary hand its
// role to a voter that is stopping too, and every process must survive a kill anyway.
func (s *supervisor) close() {
	s.closeOnce.Do(func() {
		for _, server := range s.servers {
			_ = server.Close()
		}
		_ = runOnAll(s.children, (*child).retire)
		for _, child := range s.children {
			child.removeHostMark()
		}
		_ = os.Remove(filepath.Join(s.directory, supervisorFileName))
		unlockDirectory(s.lockFile)
	})
}

// runOnAll runs action on all children at once.
func runOnAll(children []*child, action func(*child) error) error {
	var group sync.WaitGroup
	failures := make([]error, len(children))
	for index, child := range children {
		group.Go(func() { failures[index] = action(child) })
	}
	group.Wait()
	return errors.Join(failures...)
}

// lockDirectory takes the lock that a supervisor holds for its lifetime.
func lockDirectory(directory string) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("a dev cluster is already running in %s: %w", directory, err)
	}
	return file, nil
}

// unlockDirectory does not rely on Close, as a concurrent fork may hold a copy of the descriptor.
func unlockDirectory(file *os.File) {
	_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN)
	_ = file.Close()
}

// isLocked tells a running supervisor from the files of one that was killed.
func isLocked(directory string) bool {
	file, err := lockDirectory(directory)
	if err == nil {
		unlockDirectory(file)
	}
	return errors.Is(err, syscall.EWOULDBLOCK)
}
