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
func (h *Host) FormatVersion() shard.FormatVersion { return h.directory.FormatVersion() }

// RaiseFormatVersion implements peer.Format. It also informs the replica.
func (h *Host) RaiseFormatVersion(version shard.FormatVersion) error {
	if version <= h.FormatVersion() {
		return nil
	}
	err := shard.CurrentBuild.CheckFormat("node="+h.NodeID, version)
	if err == nil {
		err = h.directory.RaiseFormatVersion(version)
	}
	if err != nil {
		h.Logger.Error("adopt the format version of a peer", "error", err)
		return err
	}
	if r := h.runtime.Load(); r != nil { // A node that starts without storage has none yet.
		r.viewChanged.Notify()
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
func (h *Host) checkReaderFormat(next http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		build, active := shard.DecodeBuild(request.URL.Query()), h.FormatVersion()
		if build.MaxFormatVersion < shard.MaxFormatVersion {
			h.outdatedReader.latest.Store(&readerRequest{build, time.Now()})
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
	node *Host
	next http.RoundTripper
}

func (h *Host) newDonorClient() *http.Client {
	return &http.Client{Transport: donorTransport{h, h.Network.NewBulkHTTPClient(h.isInOtherRegion).Transport}}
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
