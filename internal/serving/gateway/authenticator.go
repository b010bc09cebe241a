package gateway

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"example.com/cascade/internal/serving/routing"
)

// acceptanceLifetime is how long a node's acceptance of credentials is remembered.
const acceptanceLifetime = time.Minute

// authenticator lets a whole pool of clients authenticate with one connection to a node. Its
// answer grants no access to data: a node checks the credentials again for each stream.
type authenticator struct {
	ctx     context.Context
	cluster *routing.Cluster
	timeout time.Duration
	queries singleflight.Group
	// acceptedAt maps the digest of accepted credentials to a time.Time.
	acceptedAt sync.Map
}

func newAuthenticator(ctx context.Context, cluster *routing.Cluster, timeout time.Duration) *authenticator {
	return &authenticator{ctx: ctx, cluster: cluster, timeout: timeout}
}

// verifyCredentials has the errors of routing.Cluster.Authenticate.
func (a *authenticator) verifyCredentials(user, password string) error {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q%q", user, password))
	if acceptedAt, found := a.acceptedAt.Load(digest); found && time.Since(acceptedAt.(time.Time)) < acceptanceLifetime {
		return nil
	}
	_, err, _ := a.queries.Do(string(digest[:]), func() (any, error) {
		ctx, cancel := context.WithTimeout(a.ctx, a.timeout)
		defer cancel()
		err := a.cluster.Authenticate(ctx, routing.Identity{User: user, Password: password})
		if err == nil {
			a.acceptedAt.Store(digest, time.Now())
		}
		return nil, err
	})
	return err
}
