package lifecycle

import "example.com/cascade/internal/disk/datadir"

// RestartUnchanged returns a restart that only reopens the data.
func RestartUnchanged(reason string) error {
	return &RestartError{reason, func(*datadir.Directory) error { return nil }}
}
