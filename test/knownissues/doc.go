// Package knownissues has an expected-failure test for the bugs under "Known issues" in README.md.
// The tests need the build tag knownissues. A bug's fix replaces its test with a regression test.
package knownissues
