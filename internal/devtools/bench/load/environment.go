package load

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"time"
)

// Environment describes the load generator's machine.
type Environment struct {
	Processor string `json:"processor"`
	// CoreCount counts the cores that the load generator may use.
	CoreCount int    `json:"cores"`
	GoVersion string `json:"go_version"`
	// Fsync is the time to append 4 KiB to a file and fsync it.
	Fsync Latency `json:"fsync,omitzero"`
}

var processorPattern = regexp.MustCompile(`model name\s*: (.*)`)

// MeasureEnvironment describes this machine. It times fsync in directory
// unless that is empty.
func MeasureEnvironment(directory string) (Environment, error) {
	environment := Environment{Processor: runtime.GOARCH, CoreCount: runtime.NumCPU(), GoVersion: runtime.Version()}
	cpuInfo, _ := os.ReadFile("/proc/cpuinfo") // Absent except on Linux.
	if match := processorPattern.FindSubmatch(cpuInfo); match != nil {
		environment.Processor = string(match[1])
	}
	if directory == "" {
		return environment, nil
	}
	fsync, err := measureFsync(directory)
	if err != nil {
		return environment, fmt.Errorf("measure fsync in directory=%s: %w", directory, err)
	}
	environment.Fsync = fsync
	return environment, nil
}

func measureFsync(directory string) (Latency, error) {
	const sampleCount, blockSize = 100, 4096
	file, err := os.CreateTemp(directory, "fsync-probe-")
	if err != nil {
		return Latency{}, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	histogram, block := newHistogram(), make([]byte, blockSize)
	for range sampleCount {
		start := time.Now()
		if _, err := file.Write(block); err != nil {
			return Latency{}, err
		}
		if err := file.Sync(); err != nil {
			return Latency{}, err
		}
		recordLatency(histogram, time.Since(start))
	}
	return summarize(histogram), nil
}

// ReduceGarbageCollection trades memory for fewer collections until restore is
// called. A generator's heap is small, so by default it would be collected many
// times a second, and each collection would be measured as latency.
func ReduceGarbageCollection() (restore func()) {
	previous := debug.SetGCPercent(800)
	return func() { debug.SetGCPercent(previous) }
}
