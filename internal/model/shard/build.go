package shard

import (
	"cmp"
	"fmt"
	"net/url"
	"strconv"

	"example.com/cascade/internal/base/release"
)

// Build describes the binary that a process runs. The first release reports
// nothing about itself, so the zero value stands for it.
type Build struct {
	Version          string        `json:"version"`
	MaxFormatVersion FormatVersion `json:"max_format_version"`
}

// CurrentBuild describes this binary.
var CurrentBuild = Build{release.GetVersion(), MaxFormatVersion}

// ApplyDefaults returns b with the first release's values in place of zeros.
func (b Build) ApplyDefaults() Build {
	return Build{cmp.Or(b.Version, "first-release"), max(b.MaxFormatVersion, FormatVersion1)}
}

// CheckFormat returns an error that names both versions unless the build
// supports active. process names what runs the build, such as "node=s0-voter1".
func (b Build) CheckFormat(process string, active FormatVersion) error {
	if b = b.ApplyDefaults(); b.MaxFormatVersion < active {
		return fmt.Errorf("%s runs version=%.64s, which supports format_version=%d but not format_version=%d; upgrade it",
			process, b.Version, b.MaxFormatVersion, active)
	}
	return nil
}

// Encode adds the build to the parameters of an HTTP request or response.
func (b Build) Encode(parameters url.Values) {
	parameters.Set("build", b.Version)
	parameters.Set("max_format_version", strconv.Itoa(int(b.MaxFormatVersion)))
}

// DecodeBuild is the inverse of Encode. Absent parameters mean the first release.
func DecodeBuild(parameters url.Values) Build {
	version, _ := strconv.Atoi(parameters.Get("max_format_version"))
	return Build{parameters.Get("build"), FormatVersion(version)}.ApplyDefaults()
}
