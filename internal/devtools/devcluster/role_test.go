package devcluster

import (
	"cmp"
	"strings"
	"testing"

	"example.com/cascade/internal/model/config"
)

func TestRoleAppliesToNewAndExistingClusters(t *testing.T) {
	for _, isSecure := range []bool{false, true} {
		directory := t.TempDir()
		for _, step := range []struct{ option, expected config.AccountRole }{
			{"", config.RolePayments}, {config.RoleReadWrite, config.RoleReadWrite}, {"", config.RoleReadWrite}, {config.RolePayments, config.RolePayments},
		} {
			cluster, err := Prepare(Options{Directory: directory, IsSecure: isSecure, Role: step.option})
			if err != nil {
				t.Fatal(err)
			}
			actual := cmp.Or(cluster.Security.AnonymousRole, config.RolePayments)
			if isSecure {
				actual = cluster.Security.Users[0].Role
			}
			if actual != step.expected {
				t.Errorf("is_secure=%t option=%q: role=%s; expected %s", isSecure, step.option, actual, step.expected)
			}
		}
	}
	if _, err := Prepare(Options{Directory: t.TempDir(), Role: "root"}); err == nil || !strings.Contains(err.Error(), `role="root"`) {
		t.Errorf("Prepare with an unknown role returned %v", err)
	}
}
