//go:build race

package simulator

// One goroutine runs at a time in a simulation, so the race detector has little
// to find, and makes it 15 times slower. Flags still override these counts.
func init() { *seedCount, *scenarioSeedCount = 10, 1 }
