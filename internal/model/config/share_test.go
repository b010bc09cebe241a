package config

import (
	"errors"
	"strings"
	"testing"
)

func TestInvalidSharesAreNamed(t *testing.T) {
	for expected, security := range map[string]Security{
		"users[0].priority":   {Users: Accounts{{Name: "a", Priority: MaxPriority + 1}}},
		"users[0].rate_limit": {Users: Accounts{{Name: "a", RateLimit: -1}}},
		"the same priority":   {Users: Accounts{{Name: "a", Priority: 2}, {Name: "a"}}},
		"only users":          {Operators: Accounts{{Name: "a", RateLimit: 1}}},
	} {
		var v validator
		v.checkShares("users", security.Users, true)
		v.checkShares("operators", security.Operators, false)
		if err := errors.Join(v.errors...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected %q in it", err, expected)
		}
	}
}
