package metadata

import (
	"net/url"
	"strconv"
	"strings"
)

// The key prefixes and the names below them, as the package comment lists them.
const (
	shardsPrefix     = "shards/"
	routesPrefix     = "routes/"
	bootPrefix       = "boot/"
	watermarksPrefix = "watermarks/"
	controlPrefix    = "control/"

	clusterKey         = routesPrefix + "cluster"
	identityName       = "identity"
	recordName         = "record"
	layoutName         = "layout"
	signedLayoutName   = "signed_layout"
	signedRecoveryName = "signed_recovery"
	primaryName        = "primary"
	nodesName          = "nodes"
	unavailableName    = "unavailable"
	slotsName          = "slots"
	sourceName         = "source"
)

// keySpace is the part of the store that belongs to one cluster.
type keySpace struct{ prefix string }

func newKeySpace(clusterID string) keySpace {
	return keySpace{"/cascade/v1/" + url.PathEscape(clusterID) + "/"}
}

// formatKey returns the key of one of a shard's records. With an empty name it
// is the prefix of them all.
func (s keySpace) formatKey(prefix string, shard int, name string) string {
	return s.prefix + prefix + strconv.Itoa(shard) + "/" + name
}

// parseKey is the inverse of formatKey.
func (s keySpace) parseKey(prefix string, key []byte) (shard int, name string, ok bool) {
	shardText, name, _ := strings.Cut(strings.TrimPrefix(string(key), s.prefix+prefix), "/")
	shard, err := strconv.Atoi(shardText)
	return shard, name, err == nil && shard >= 0
}
