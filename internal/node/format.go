package node

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

const (
	// formatVersionHeader holds the donor's format version in its responses.
	formatVersionHeader = "Cascade-Format-Version"
	// outdatedReaderTimeout is several of a backup's default archive intervals.
	outdatedReaderTimeout = 20 * time.Second
)

// FormatVersion implements peer.Format.
func (n *node) FormatVersion() shard.FormatVersion { return n.directory.FormatVersion() }

// RaiseFormatVersion implements peer.Format. It also informs the replica.
func (n *node) RaiseFormatVersion(version shard.FormatVersion) error {
	if version <= n.FormatVersion() {
		return nil
	}
	err := shard.CurrentBuild.CheckFormat("node="+n.NodeID, version)
	if err == nil {
		err = n.directory.RaiseFormatVersion(version)
	}
	if err != nil {
		n.Logger.Error("adopt the format version of a peer", "error", err)
		return err
	}
	if i := n.instance.Load(); i != nil { // A node that starts without storage has none yet.
		i.viewChanged.Notify()
	}
	return nil
}

// outdatedReader remembers the last request for this node's data from an older
// build, such as a backup that activation would stop.
type outdatedReader struct{ latest atomic.Pointer[readerRequest] }

type readerRequest struct {
	build      shard.Build
	receivedAt time.Time
}

// getBuild returns nil unless an older build has read within outdatedReaderTimeout.
func (r *outdatedReader) getBuild() *shard.Build {
	if request := r.latest.Load(); request != nil && time.Since(request.receivedAt) < outdatedReaderTimeout {
		return &request.build
	}
	return nil
}

// checkReaderFormat serves the log and snapshots only to builds that can read them.
func (n *node) checkReaderFormat(next http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		build, active := shard.DecodeBuild(request.URL.Query()), n.FormatVersion()
		if build.MaxFormatVersion < shard.MaxFormatVersion {
			n.outdatedReader.latest.Store(&readerRequest{build, time.Now()})
		}
		if err := build.CheckFormat("the reader of this shard's data", active); err != nil {
			jsonhttp.WriteError(writer, jsonhttp.Errorf(http.StatusUpgradeRequired, "%v", err))
			return
		}
		writer.Header().Set(formatVersionHeader, strconv.Itoa(int(active)))
		next(writer, request)
	}
}

// donorTransport adopts a voter's format version before its data is read. It refuses any other donor that is ahead.
type donorTransport struct {
	node *node
	next http.RoundTripper
}

func (n *node) newDonorClient() *http.Client {
	return &http.Client{Transport: donorTransport{n, n.Network.NewBulkHTTPClient(n.isInOtherRegion).Transport}}
}

func (t donorTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.next.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	version, _ := strconv.Atoi(response.Header.Get(formatVersionHeader)) // The first release sends none.
	isVoter := func(member topology.NodeSpec) bool {
		return member.AdminAddress == request.URL.Host && member.Role == shard.RoleVoter
	}
	if shard.FormatVersion(version) > t.node.FormatVersion() && !slices.ContainsFunc(t.node.listOtherMembers(), isVoter) {
		return nil, errors.Join(fmt.Errorf("donor=%s has format_version=%d, which neither the store nor a voter has confirmed", request.URL.Host, version), response.Body.Close())
	}
	if err := t.node.RaiseFormatVersion(shard.FormatVersion(version)); err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	return response, nil
}
