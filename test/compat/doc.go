// Package compat tests Cascade against other programs: replies against a real
// valkey-server, and failovers through stock client libraries.
//
// The tests have the build tag compat. Run test/compat/run, which installs those programs first.
package compat
