// Package channels tests payments between shards on clusters of real processes.
package channels
