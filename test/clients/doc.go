// Package clients tests, on real processes, that clients can find and use a
// primary, and that they cannot harm it. It needs the build tag "faults".
package clients
