package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/cascade/internal/devtools/emulation"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/replication/hostmark"
)

const (
	stopTimeout      = 30 * time.Second
	powerLossTimeout = 30 * time.Second
	// maxLogSize is the size above which a start rotates a process's log.
	maxLogSize = 32 << 20
	// crowdedNiceness is the nice value of a crowded cluster's nodes.
	crowdedNiceness = 10
)

// Kind is the subcommand that a process runs.
type Kind string

// The kinds of processes.
const (
	KindController Kind = "controller"
	KindNode       Kind = "node"
)

// State is the state of a process.
type State string

// The states. The supervisor never restarts a process by itself.
const (
	StateRunning   State = "running"
	StatePaused    State = "paused"
	StatePowerLost State = "power_lost"
	// StateStopped follows a signal or a clean exit.
	StateStopped State = "stopped"
	// StateCrashed follows an exit with a nonzero code.
	StateCrashed State = "crashed"
)

// Process describes a node or controller.
type Process struct {
	ID    string `json:"id"`
	Kind  Kind   `json:"kind"`
	State State  `json:"state"`
	// PID is zero unless the process is running or paused.
	PID           int    `json:"pid,omitempty"`
	DataDirectory string `json:"data_directory"`
	LogPath       string `json:"log_path"`
}

// ReadLogTail returns the last lineCount lines of the process's log.
func (p Process) ReadLogTail(lineCount int) string {
	contents, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(contents)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

// execution is one run of a child.
type execution struct {
	// process is nil before the first run.
	process *os.Process
	exited  chan struct{}

	mutex sync.Mutex
	state State
	// isEnding is set once the supervisor has asked for the exit.
	isEnding atomic.Bool
}

func (e *execution) getState() State {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.state
}

// transition changes the state to next if it is one of previous.
func (e *execution) transition(next State, previous ...State) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isAllowed := slices.Contains(previous, e.state)
	if isAllowed {
		e.state = next
	}
	return isAllowed
}

func (e *execution) signal(signal syscall.Signal) {
	_ = e.process.Signal(signal) // It fails only if the process has exited.
}

func (e *execution) kill() {
	e.isEnding.Store(true)
	if e.process != nil {
		e.signal(syscall.SIGKILL)
	}
	<-e.exited
}

// child is a node or controller across its restarts.
type child struct {
	supervisor *supervisor
	process    config.Process
	kind       Kind
	logPath    string

	// actionMutex serializes the actions other than kill, which may interrupt them.
	actionMutex sync.Mutex
	isRetired   atomic.Bool
	current     atomic.Pointer[execution]
}

func (s *supervisor) newChild(process config.Process, kind Kind) *child {
	c := &child{supervisor: s, process: process, kind: kind, logPath: filepath.Join(s.directory, logDirectoryName, process.ID+".log")}
	notStarted := &execution{exited: make(chan struct{}), state: StateStopped}
	close(notStarted.exited)
	c.current.Store(notStarted)
	return c
}

func (c *child) describe() Process {
	current := c.current.Load()
	description := Process{ID: c.process.ID, Kind: c.kind, State: current.getState(), DataDirectory: c.process.DataDirectory, LogPath: c.logPath}
	if description.State == StateRunning || description.State == StatePaused {
		description.PID = current.process.Pid
	}
	return description
}

func (c *child) start() error {
	c.actionMutex.Lock()
	defer c.actionMutex.Unlock()
	previous := c.current.Load()
	if state := previous.getState(); state == StateRunning || state == StatePaused {
		return nil
	}
	previous.kill()
	if c.isRetired.Load() {
		return errors.New("the dev cluster is stopping")
	}
	if info, err := os.Stat(c.logPath); err == nil && info.Size() > maxLogSize {
		_ = os.Rename(c.logPath, c.logPath+".1")
	}
	logFile, err := os.OpenFile(c.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := c.buildCommand()
	command.Stdout, command.Stderr = logFile, logFile
	started := make(chan error)
	go c.run(command, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s=%s: %w", c.kind, c.process.ID, err)
	}
	return nil
}

func (c *child) buildCommand() *exec.Cmd {
	s := c.supervisor
	var arguments []string
	if s.options.CommandPrefix != nil {
		arguments = s.options.CommandPrefix(c.process)
	}
	arguments = slices.Concat(arguments, []string{
		s.options.Binary, string(c.kind), "--id", c.process.ID,
		"--config", filepath.Join(s.directory, config.FileName),
	})
	if !s.isUnemulated {
		arguments = append(arguments, "--emulation-dir", filepath.Join(s.directory, EmulationDirectoryName))
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	// Later entries win: the caller's GOMAXPROCS overrides this one.
	maxProcs := 8
	if c.isCrowded() {
		maxProcs = 1
	}
	var defaults []string
	if maxProcs < cmp.Or(len(s.options.Cores), runtime.GOMAXPROCS(0)) {
		defaults = []string{fmt.Sprint("GOMAXPROCS=", maxProcs)}
	}
	command.Env = slices.Concat(defaults, os.Environ(), s.options.Environment)
	command.SysProcAttr = newProcessAttributes()
	return command
}

func (c *child) isCrowded() bool { return c.kind == KindNode && c.supervisor.isCrowded }

// run starts command, reports the outcome on started, and waits for the exit.
func (c *child) run(command *exec.Cmd, started chan<- error) {
	// The parent-death signal is tied to the thread that forked, so that thread
	// must live as long as the process. It then exits, as its affinity has changed.
	runtime.LockOSThread()
	if err := startOnCores(command, c.supervisor.options.Cores); err != nil {
		started <- err
		return
	}
	if c.isCrowded() {
		_ = syscall.Setpriority(syscall.PRIO_PGRP, command.Process.Pid, crowdedNiceness) // It fails if the supervisor's is higher already.
	}
	current := &execution{process: command.Process, exited: make(chan struct{}), state: StateRunning}
	c.current.Store(current)
	started <- nil

	_ = command.Wait()
	finalState := StateStopped
	if command.ProcessState.ExitCode() > 0 {
		finalState = StateCrashed
	}
	current.transition(finalState, StateRunning, StatePaused, StatePowerLost)
	close(current.exited)
	if !current.isEnding.Load() {
		c.supervisor.options.Logger.Warn("process exited", "id", c.process.ID, "status", command.ProcessState.String(), "log", c.logPath)
		c.supervisor.reportCrash(fmt.Errorf("%s=%s ended with %s; the end of %s:\n%s",
			c.kind, c.process.ID, command.ProcessState, c.logPath, c.describe().ReadLogTail(10)))
	}
}

func (c *child) kill() error {
	c.current.Load().kill()
	return nil
}

// retire kills the process and refuses later starts.
func (c *child) retire() error {
	c.isRetired.Store(true)
	_ = c.kill() // It ends an action in progress.
	c.actionMutex.Lock()
	defer c.actionMutex.Unlock()
	return c.kill()
}

func (c *child) stop() error {
	c.actionMutex.Lock()
	defer c.actionMutex.Unlock()
	current := c.current.Load()
	defer current.kill()
	if !current.transition(StateRunning, StateRunning, StatePaused) {
		return nil
	}
	current.isEnding.Store(true)
	current.signal(syscall.SIGTERM)
	current.signal(syscall.SIGCONT)
	select {
	case <-current.exited:
		return nil
	case <-time.After(stopTimeout):
		return fmt.Errorf("%s=%s was killed, as it had not exited %s after SIGTERM", c.kind, c.process.ID, stopTimeout)
	}
}

func (c *child) pause() error {
	c.actionMutex.Lock()
	defer c.actionMutex.Unlock()
	if current := c.current.Load(); current.transition(StatePaused, StateRunning) {
		current.signal(syscall.SIGSTOP)
	}
	return nil
}

func (c *child) resume() error {
	c.actionMutex.Lock()
	defer c.actionMutex.Unlock()
	if current := c.current.Load(); current.transition(StateRunning, StateRunning, StatePaused) {
		current.signal(syscall.SIGCONT)
	}
	return nil
}

// cutPower leaves the process stopped, holding its sockets, until start kills it.
func (c *child) cutPower() error {
	c.actionMutex.Lock()
	defer c.actionMutex.Unlock()
	current := c.current.Load()
	if !current.transition(StatePowerLost, StateRunning, StatePaused) {
		return nil
	}
	defer c.removeHostMark()
	defer current.signal(syscall.SIGSTOP)
	if c.kind == KindController || c.supervisor.isUnemulated {
		return nil // The process does not write through the emulated filesystem.
	}
	isConfirmed := func() bool { return c.supervisor.environment.TakePowerLossConfirmation(c.process.ID) }
	isConfirmed() // Discard the confirmation of an interrupted attempt.
	current.signal(emulation.PowerLossSignal)
	current.signal(syscall.SIGCONT)
	for deadline := time.Now().Add(powerLossTimeout); !isConfirmed(); {
		select {
		case <-current.exited:
			return nil
		case <-time.After(time.Millisecond):
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("node=%s did not drop its unsynced writes within %s", c.process.ID, powerLossTimeout)
		}
		current.signal(emulation.PowerLossSignal) // A starting process may have had no handler yet.
	}
	return nil
}

// removeHostMark clears the memory of the child's machine.
func (c *child) removeHostMark() {
	_ = os.Remove(hostmark.GetPath(c.supervisor.cluster.ID, c.process.ID)) // A controller has none.
}
