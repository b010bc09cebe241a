package node

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/serving/delivery"
)

// callerRole is what a certificate's identity is to this node.
type callerRole uint8

const (
	callerOther callerRole = iota
	callerController
	callerMember // of this node's shard
	callerChild  // of a shard that follows this one until its fork
	callerVoter  // of another shard
	callerBackup
	callerAdmin
)

// listPermittedCallers returns who may request path on the admin listener.
func listPermittedCallers(path string) []callerRole {
	switch {
	case path == "/v1/route": // Any client may learn as much.
		return []callerRole{callerOther, callerMember, callerChild, callerVoter}
	case path == delivery.Path: // Its handler accepts only the voters of the source shard.
		return []callerRole{callerOther, callerChild, callerVoter}
	case path == nodeapi.JournalPath: // Its handler calls checkJournalCaller.
		return []callerRole{callerChild, callerVoter}
	case path == nodeapi.ChannelsPath:
		return []callerRole{callerController, callerChild, callerVoter}
	case path == nodeapi.ClockPath:
		return []callerRole{callerController, callerMember, callerChild, callerBackup, callerAdmin}
	case path == "/v1/status":
		return []callerRole{callerController, callerMember, callerBackup, callerAdmin}
	case path == nodeapi.ViewPath, path == nodeapi.RouteFeedPath, path == nodeapi.RouteSourcePath: // A member may read as much in the store.
		return []callerRole{callerMember}
	case path == nodeapi.BackupPath: // A report lets payments expire.
		return []callerRole{callerBackup, callerAdmin}
	case path == "/v1/log", strings.HasPrefix(path, "/v1/snapshot/"):
		return []callerRole{callerMember, callerChild, callerBackup, callerAdmin}
	case path == nodeapi.ExcludedPath, path == "/metrics", strings.HasPrefix(path, "/debug/"):
		return []callerRole{callerAdmin}
	}
	return []callerRole{callerController}
}

func (h *Host) getCallerRole(identity string, certificate network.Certificate) callerRole {
	_, isMember := h.getMembers()[identity]
	switch {
	case identity == network.AdminIdentity:
		return callerAdmin
	case identity == network.BackupIdentity:
		return callerBackup
	case slices.Contains(h.Cluster.ListControllerIDs(), identity):
		return callerController
	case isMember && h.view.Load().GetAdmission(identity).Accepts(certificate):
		return callerMember
	case h.isChildNode(identity, certificate):
		return callerChild
	case len(h.listVoterAncestry(identity, certificate)) > 0:
		return callerVoter
	}
	return callerOther
}

// listVoterAncestry returns the shard of which identity is a voter and the shards that it descends from, or nil unless it has slots.
func (h *Host) listVoterAncestry(identity string, certificate network.Certificate) []int {
	routes := h.routes.Load()
	if routes == nil {
		return nil
	}
	shard := slices.IndexFunc(routes.Shards, func(route topology.ShardRoute) bool { return route.AcceptsVoter(identity, certificate) })
	if shard < 0 || len(routes.Slots.ListRanges(shard)) == 0 {
		return nil
	}
	return routes.Slots.ListOwners(routes.Slots.ListRanges(shard)[0].First)
}

// checkJournalCaller accepts the voters of the two shards of the channel id, and of their heirs.
func (h *Host) checkJournalCaller(request *http.Request, id channel.ID) error {
	if request.TLS == nil {
		return nil
	}
	identity := network.GetIdentity(*request.TLS)
	if shards := h.listVoterAncestry(identity, network.GetCertificate(*request.TLS)); !slices.Contains(shards, id.Source) && !slices.Contains(shards, id.Destination) {
		return jsonhttp.Errorf(http.StatusForbidden, "identity=%q is no voter of a shard of channel=%s", identity, id)
	}
	return nil
}

// authorizeAdmin serves next only to the callers that checkCaller accepts.
func (h *Host) authorizeAdmin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := cmp.Or(network.CheckClusterID(request, h.Cluster.ID), h.checkCaller(request)); err != nil {
			writer.Header().Set("Connection", "close") // The caller's next connection presents its newest certificate.
			jsonhttp.WriteError(writer, err)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// checkCaller lets anyone probe health and any operator account read metrics.
// Everything else needs a certificate, which monitoring systems therefore do not hold.
func (h *Host) checkCaller(request *http.Request) error {
	name, password, _ := request.BasicAuth()
	_, hasAccount := h.Cluster.Security.Operators.Authenticate(name, password)
	path := request.URL.Path
	if path == "/healthz" || path == "/readyz" || path == "/metrics" && hasAccount {
		return nil
	}
	if request.TLS == nil {
		return jsonhttp.CheckHost(request, h.spec.Admin.Address)
	}
	identity := network.GetIdentity(*request.TLS)
	if identity == "" {
		return jsonhttp.Errorf(http.StatusUnauthorized, "expected a certificate of this cluster, or an operator account for /metrics")
	}
	if !slices.Contains(listPermittedCallers(path), h.getCallerRole(identity, network.GetCertificate(*request.TLS))) {
		return jsonhttp.Errorf(http.StatusForbidden, "identity=%q may not request path=%.128q from a node of shard=%d", identity, path, h.spec.Shard)
	}
	return nil
}

// getMembers returns the shard's nodes by ID, or nil before the first view.
func (h *Host) getMembers() map[string]topology.NodeSpec {
	if view := h.view.Load(); view != nil {
		return view.Nodes
	}
	return nil
}

// findServers returns the IDs of the members, or else of the other shards' nodes, that may answer at address.
func (h *Host) findServers(address string) []string {
	var ids []string
	for id, member := range h.getMembers() {
		if address == member.PeerAddress || address == member.AdminAddress || address == member.ClientAddress {
			ids = append(ids, id)
		}
	}
	if routes := h.routes.Load(); routes != nil && len(ids) == 0 {
		for shardID, route := range routes.Shards {
			for _, node := range route.Nodes {
				if (address == node.AdminAddress || address == node.PeerAddress) && shardID != h.spec.Shard {
					ids = append(ids, node.ID)
				}
			}
		}
	}
	return ids
}
