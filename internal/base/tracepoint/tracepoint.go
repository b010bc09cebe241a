// Package tracepoint records when sampled payments pass each point of their path, for bench/phases.
//
// Every process samples the same sequences, so their records join without any identifier in a message.
// It is off unless DirectoryVariable is set, because the files grow without a bound. Turn it on to find
// the cause of late payments (journal/where-the-time-goes.md). While it is off, a point costs one load.
package tracepoint

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
)

const (
	// DirectoryVariable names the environment variable with the output directory, which should be a tmpfs.
	DirectoryVariable = "CASCADE_TRACE_DIRECTORY"
	// SampleInterval is the distance between sampled sequences. It is prime, so that no batch size aliases with it.
	SampleInterval = 397
)

// Point is a step on the path of a payment.
type Point string

// The points, in the order of the path.
const (
	Scheduled       Point = "scheduled"
	ClientSent      Point = "client_sent"
	GatewayReceived Point = "gateway_received"
	FirstSent       Point = "first_sent"
	LastSent        Point = "last_sent"
	Submitted       Point = "submitted"
	Executed        Point = "executed"
	Sealed          Point = "sealed"
	FrameReceived   Point = "frame_received"
	SyncStarted     Point = "sync_started"
	FramesSynced    Point = "frames_synced"
	SealSynced      Point = "seal_synced"
	// Acknowledged has the voter's ID as its detail.
	Acknowledged Point = "acknowledged"
	Committed    Point = "committed"
	Released     Point = "released"
	// Decided is the final reply of a payment to another shard, after the ChannelPoints of its entries.
	Decided        Point = "decided"
	ReplyReceived  Point = "reply_received"
	GatewayReplied Point = "gateway_replied"
	Completed      Point = "completed"
	// Event is a protocol event, with an epoch as its sequence and its kind as the detail, or an injected fault.
	Event Point = "event"
)

// PrimaryHeard is the detail of the Event for the last heartbeat of the previous primary.
const PrimaryHeard = "primary_heard"

type output struct {
	file  *os.File
	shard int
}

var current atomic.Pointer[output]

// Start begins the file SOURCE.PID.csv if DirectoryVariable is set. The processes of one source share a clock.
// shard is that of RecordRange.
func Start(source string, shard int) error {
	directory := os.Getenv(DirectoryVariable)
	if directory == "" {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(directory, fmt.Sprintf("%s.%d.csv", source, os.Getpid())), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("start the trace in %s=%s: %w", DirectoryVariable, directory, err)
	}
	current.Store(&output{file, shard})
	return nil
}

// StartClient is Start for a gateway or a load generator, whose source is its machine.
func StartClient() error {
	hostName, _ := os.Hostname() // The source "client-" also works.
	return Start("client-"+hostName, 0)
}

// IsEnabled reports whether points are recorded.
func IsEnabled() bool { return current.Load() != nil }

// IsSampled reports whether the points of sequence are recorded.
func IsSampled[S ~uint64](sequence S) bool { return IsEnabled() && sequence%SampleInterval == 0 }

// Record writes one line, unbuffered so that it survives a kill: shard, sequence, point, Unix microseconds and detail.
func Record[S ~uint64](point Point, shard int, sequence S, at time.Time, detail string) {
	if o := current.Load(); o != nil {
		_, _ = fmt.Fprintf(o.file, "%d,%d,%s,%d,%s\n", shard, sequence, point, at.UnixMicro(), detail) // A failure loses only a sample.
	}
}

// RecordRange records the sampled sequences in (after, last] of the node's shard. A zero time means the present.
func RecordRange[S ~uint64](point Point, after, last S, at time.Time, detail string) {
	o := current.Load()
	if o == nil || !hasSample(after, last) {
		return
	}
	if at.IsZero() {
		at = time.Now()
	}
	recordSamples(point, o.shard, after, last, at, detail)
}

func hasSample[S ~uint64](after, last S) bool { return last/SampleInterval > after/SampleInterval }

func recordSamples[S ~uint64](point Point, shard int, after, last S, at time.Time, detail string) {
	const maxSampleCount = 256 // A range from a node's start or catch-up has no waiting payments at its beginning.
	end := last / SampleInterval
	for index := end - min(end-after/SampleInterval, maxSampleCount) + 1; index <= end; index++ {
		Record(point, shard, index*SampleInterval, at, detail)
	}
}

// RecordNow is RecordRange at the present, without a detail.
func RecordNow[S ~uint64](point Point, after, last S) {
	RecordRange(point, after, last, time.Time{}, "")
}
