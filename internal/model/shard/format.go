package shard

// FormatVersion says which stored formats, messages and command results a shard
// uses. It rises only once every node of the shard supports the new version,
// and never falls. Until then a node writes nothing that the previous release
// cannot read, so it can be rolled back.
type FormatVersion int

const (
	// FormatVersion1 is that of the first release. The zero value means the same.
	FormatVersion1 FormatVersion = 1
	// FormatVersion2 adds elections among the voters, and payments' times and digests.
	FormatVersion2 FormatVersion = 2
	// FormatVersion3 adds numbered sessions and time-ordered payment ids.
	FormatVersion3 FormatVersion = 3
	// FormatVersion4 adds the records, messages and results that docs/formats.md lists for it.
	FormatVersion4 FormatVersion = 4
	// FormatVersion5 adds ATOMIC, and the other records and messages that docs/formats.md lists for it.
	FormatVersion5 FormatVersion = 5
	// FormatVersion6 adds the records, messages and results that docs/formats.md lists for it.
	FormatVersion6 FormatVersion = 6
	// MinFormatVersion is the lowest version at which a shard runs. An older data directory
	// is raised to it when a node opens it, and an older backup when it is restored.
	MinFormatVersion = FormatVersion4
	// MaxFormatVersion is the highest version that this build supports.
	MaxFormatVersion = FormatVersion6
)
