// Package faults holds the long fault suite, which needs the build tag faults.
// Each test runs real processes under load, and ends by checking the clients'
// record against every promise. docs/fault-tests.md lists the tests.
//
//	go test -tags faults ./test/faults
//	go test -tags faults ./test/faults -run TestRandomFaults -seed 7 -round-count 200
//
// TestIncidentN reproduces a kind of failure that was reported for another
// database. Its comment names that report.
package faults
