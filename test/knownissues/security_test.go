//go:build knownissues

package knownissues

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
)

func TestFailedLoginsAreLimitedAcrossConnections(t *testing.T) {
	const attemptCount = 200
	f := startConfiguredFixture(t, devcluster.Options{IsSecure: true})
	address := f.getPrimary().Client.Address
	sendLogin := func(password string) string {
		return f.dialAddress(address, redis.DialUseTLS(true), redis.DialTLSConfig(f.NewClientTLS())).sendCommand("AUTH " + config.DefaultUser + " " + password)
	}
	failureCount := 0
	for failureCount < attemptCount && strings.HasPrefix(sendLogin(fmt.Sprint("wrong", failureCount)), "WRONGPASS ") {
		failureCount++
	}
	reply := sendLogin(f.ReadPassword(config.DefaultUser))
	expectFailure(t, failureCount == attemptCount && reply == "OK", "a login after failure_count=%d from one address got reply=%q", failureCount, reply)
}
