// Package operations tests the operator commands end to end: the real binary
// against a cluster of real processes that commits payments throughout.
package operations
