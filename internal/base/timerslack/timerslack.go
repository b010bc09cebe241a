// Package timerslack makes the monitor thread of Go's runtime poll less often.
//
// After each blocking system call, such as the fsync of a frame, that thread polls every 20
// microseconds. Linux may delay a thread's timers by its timer slack, but only a privileged process
// can set that of another thread. So the whole process starts with a large slack, and each thread
// that runs the caller's timers then resets its own. The monitor runs no goroutine, and keeps it.
package timerslack
