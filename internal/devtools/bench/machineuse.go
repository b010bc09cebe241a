package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// machineTimes holds a machine's counters of time, in seconds.
type machineTimes struct {
	processors procfs.Stat
	// runQueue is the time for which threads were runnable without a processor, and disk that for which the busiest disk had requests.
	runQueue, disk float64
	processes      map[int]processTime // By process ID.
}

type processTime struct {
	name    string
	seconds float64
}

// readMachineTimes leaves out the counters that the kernel lacks, except those of the processors.
func readMachineTimes() (times machineTimes, err error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return times, err
	}
	if pressure, err := files.PSIStatsForResource("cpu"); err == nil && pressure.Some != nil {
		times.runQueue = float64(pressure.Some.Total) / 1e6
	}
	if devices, err := blockdevice.NewDefaultFS(); err == nil {
		disks, _ := devices.ProcDiskstats()
		for _, disk := range disks {
			times.disk = max(times.disk, float64(disk.IOsTotalTicks)/1e3)
		}
	}
	times.processes = map[int]processTime{}
	processes, _ := files.AllProcs()
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil {
			name := stat.Comm
			if arguments, _ := process.CmdLine(); strings.HasPrefix(name, "cascade") && len(arguments) > 1 {
				name = arguments[1]
			}
			times.processes[process.PID] = processTime{name, stat.CPUTime()}
		}
	}
	times.processors, err = files.Stat()
	return times, err
}

// describeSince returns how the machine spent the seconds since first.
func (t machineTimes) describeSince(first machineTimes, seconds float64) string {
	before, after := first.processors.CPUTotal, t.processors.CPUTotal
	percent := 100 / seconds / float64(len(t.processors.CPU))
	idle, stolen := (after.Idle+after.Iowait-before.Idle-before.Iowait)*percent, (after.Steal-before.Steal)*percent
	text := fmt.Sprintf("processor: %.1f%% used, %.1f%% withheld by the host; %.1f%% user, %.1f%% kernel, %.1f%% interrupts, %.1f%% idle, %.1f%% idle for a disk; "+
		"a thread waited for a processor %.1f%% of the time, and the disk was busy %.1f%%; cores:",
		100-idle-stolen, stolen, (after.User+after.Nice-before.User-before.Nice)*percent, (after.System-before.System)*percent,
		(after.IRQ+after.SoftIRQ-before.IRQ-before.SoftIRQ)*percent, (after.Idle-before.Idle)*percent, (after.Iowait-before.Iowait)*percent,
		100*(t.runQueue-first.runQueue)/seconds, 100*(t.disk-first.disk)/seconds)
	// A process that has exited meanwhile is missing.
	coresByName := map[string]float64{}
	for id, process := range t.processes {
		coresByName[process.name] += (process.seconds - first.processes[id].seconds) / seconds
	}
	const minListedCores = 0.02
	for _, name := range slices.Sorted(maps.Keys(coresByName)) {
		if coresByName[name] >= minListedCores {
			text += fmt.Sprintf(" %s %.2f", name, coresByName[name])
		}
	}
	return text
}

// LogProcessorUse writes, at the end of schedule, how this machine has spent its time.
func LogProcessorUse(ctx context.Context, log io.Writer, schedule Schedule) {
	readAt := func(deadline time.Time) (machineTimes, error) {
		if !sleepUntil(ctx, deadline) {
			return machineTimes{}, ctx.Err()
		}
		return readMachineTimes()
	}
	first, firstErr := readAt(schedule.Start)
	last, lastErr := readAt(schedule.Start.Add(schedule.Duration))
	if err := cmp.Or(firstErr, lastErr); err != nil {
		_, _ = fmt.Fprintf(log, "processor: not measured: %v\n", err)
		return
	}
	_, _ = fmt.Fprintln(log, last.describeSince(first, schedule.Duration.Seconds()))
}
