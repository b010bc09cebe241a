package emulation

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// timerFile keeps the descriptor because os.File.Fd would make it blocking.
type timerFile struct {
	*os.File
	descriptor int
}

// timerFiles holds idle timers. The garbage collector closes those it evicts.
var timerFiles sync.Pool

// SleepPrecisely waits on a timerfd through the network poller. time.Sleep
// rounds up to a whole millisecond in an idle process, which would double the
// round trip between zones (journal/link-emulation.md).
func SleepPrecisely(duration time.Duration) {
	if duration <= 0 {
		return
	}
	timer, isPooled := timerFiles.Get().(*timerFile)
	if !isPooled {
		descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			time.Sleep(duration)
			return
		}
		timer = &timerFile{os.NewFile(uintptr(descriptor), "timerfd"), descriptor}
	}
	defer timerFiles.Put(timer)
	if unix.TimerfdSettime(timer.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil) == nil {
		var expirationCount [8]byte
		_, _ = timer.Read(expirationCount[:])
	}
}
