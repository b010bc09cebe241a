package controller

import (
	"context"
	"net/http"
	"slices"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/config"
)

type identityKey struct{}

// authenticate serves next only to viewers and operators.
func (c *controller) authenticate(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity, err := c.identify(request)
		if err != nil {
			writer.Header().Set("WWW-Authenticate", `Basic realm="cascade", charset="UTF-8"`)
			jsonhttp.WriteError(writer, err)
			return
		}
		writer.Header().Set("X-Frame-Options", "DENY")
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), identityKey{}, identity)))
	})
}

func (c *controller) identify(request *http.Request) (adminapi.Identity, error) {
	if err := network.CheckClusterID(request, c.Cluster.ID); err != nil {
		return adminapi.Identity{}, err
	}
	operators := c.Cluster.Security.Operators
	if len(operators) == 0 {
		if err := jsonhttp.CheckHost(request, c.self.Admin.Address); err != nil {
			return adminapi.Identity{}, err
		}
		return adminapi.Identity{Name: "anonymous", Operator: true}, nil
	}
	if token, hasToken := getToken(request); hasToken {
		return c.sessions.findIdentity(token)
	}
	name, password, _ := request.BasicAuth()
	account, isValid := operators.Authenticate(name, password)
	if !isValid {
		return adminapi.Identity{}, jsonhttp.Errorf(http.StatusUnauthorized, "the operator name or password is missing or wrong")
	}
	return adminapi.Identity{Name: account.Name, Operator: account.Role == config.RoleOperator}, nil
}

// getIdentity returns the caller of a request that passed authenticate.
func getIdentity(request *http.Request) adminapi.Identity {
	identity, _ := request.Context().Value(identityKey{}).(adminapi.Identity)
	return identity
}

func requireOperator(request *http.Request) error {
	if identity := getIdentity(request); !identity.Operator {
		return jsonhttp.Errorf(http.StatusForbidden, "account=%s has role=%s, which allows only reads and dry runs", identity.Name, config.RoleViewer)
	}
	return nil
}

// findServers returns the IDs of the processes that may answer at address.
// An old copy of the store and the cluster file can name different nodes there.
func (c *controller) findServers(address string) []string {
	for _, other := range c.Cluster.ListAllControllers() {
		if address == other.StorePeer.Address || address == other.Admin.Address {
			return []string{other.ID}
		}
	}
	for _, spare := range c.Cluster.SpareNodes {
		if address == spare.Admin.Address {
			return []string{spare.ID}
		}
	}
	ids := []string{c.observer.findNodeID(address), c.unlistedObserver.findNodeID(address)}
	return slices.DeleteFunc(ids, func(id string) bool { return id == "" })
}
