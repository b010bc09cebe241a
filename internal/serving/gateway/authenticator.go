package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"example.com/cascade/internal/serving/routing"
)

// revalidationInterval is how often a node checks accepted credentials again while they are in use.
const revalidationInterval = 10 * time.Second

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

// verifyCredentials has the errors of routing.Cluster.Authenticate. It calls beforeWait if it has to
// block. Known credentials never wait, since pools grow just when a node has become silent.
func (a *authenticator) verifyCredentials(user, password string, beforeWait func()) error {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q%q", user, password))
	acceptedAt, isKnown := a.acceptedAt.Load(digest)
	if isKnown && time.Since(acceptedAt.(time.Time)) < revalidationInterval {
		return nil
	}
	results := a.queries.DoChan(string(digest[:]), func() (any, error) {
		ctx, cancel := context.WithTimeout(a.ctx, a.timeout)
		defer cancel()
		err := a.cluster.Authenticate(ctx, routing.Identity{User: user, Password: password})
		if err == nil {
			a.acceptedAt.Store(digest, time.Now())
		} else if errors.As(err, new(*routing.RejectionError)) {
			a.acceptedAt.Delete(digest)
		}
		return nil, err
	})
	if isKnown {
		return nil
	}
	beforeWait()
	return (<-results).Err
}
