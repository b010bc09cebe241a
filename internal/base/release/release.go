// Package release names the build that is running.
package release

import (
	"fmt"
	"runtime/debug"
)

// number is that of the changelog's first section.
const number = "0.6.0"

// version is set by packaging/build.
var version string

// GetVersion returns the text that `cascade --version` prints: the packaged version,
// or else the release's number with the commit, if the build has recorded one.
func GetVersion() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s+%.7s", number, setting.Value)
			}
		}
	}
	return number
}
