// Package release names the build that is running.
package release

import "runtime/debug"

// version is set by packaging/build. Other builds report their commit.
var version string

// GetVersion returns the text that `cascade --version` prints.
func GetVersion() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
