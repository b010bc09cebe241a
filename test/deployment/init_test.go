package deployment_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/model/config"
)

func TestInitWritesAClusterFromMachines(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, config.FileName)
	expectRefusal(t, `machine="db1": expected REGION/ZONE/HOST`, "init", "--dir", directory, "--voter", "db1", "--controller", "r/a/db1")
	expectRefusal(t, "span too few zones", "init", "--dir", directory, "--voter", "r/a/db1,r/a/db2", "--controller", "r/a/db1")
	expectSuccess(t, "issued 9 certificates", "init", "--dir", directory, "--shards", "2", "--data-dir", "/var/lib/cascade",
		"--voter", "r/a/db1.test,r/b/db2=192.0.2.2", "--reader", "s/c/read1.test", "--controller", "r/a/db1.test")
	expectSuccess(t, "issued 0 certificates", "init", "--dir", directory)
	requireNoError(t, os.Remove(filepath.Join(directory, "tls", "c1.crt")))
	expectSuccess(t, "install the new .crt and .key of: c1\n", "init", "--dir", directory)
	expectRefusal(t, "--shards applies only to a new cluster", "init", "--dir", directory, "--shards", "3")

	cluster, err := config.Load(path)
	requireNoError(t, err)
	node, err := cluster.FindNode("s1-voter1")
	expectedClient := config.Endpoint{Address: "db1.test:7001", Listen: "0.0.0.0:7001"}
	if err != nil || node.Client != expectedClient || node.DataDirectory != "/var/lib/cascade/s1-voter1" {
		t.Errorf("node is %+v with error %v; expected client=%v", node, err, expectedClient)
	}
	for _, secret := range []string{"tls/ca.key", "tls/s1-voter1.key", "passwords/admin"} {
		if info, err := os.Stat(filepath.Join(directory, secret)); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s has info=%v, error %v; expected mode 0600", secret, info, err)
		}
	}

	contents, err := os.ReadFile(path)
	requireNoError(t, err)
	withoutSecurity, _, _ := strings.Cut(string(contents), "security:")
	requireNoError(t, os.WriteFile(path, []byte(withoutSecurity), 0o600))
	expectRefusal(t, `nodes[0].client="0.0.0.0:7000" is not a loopback address`, "node", "--config", path, "--id", "s0-voter1")
	expectRefusal(t, `controllers[0].admin="0.0.0.0:10000" is not a loopback address`, "controller", "--config", path, "--id", "c1")
	expectRefusal(t, `no node or controller with id="s7-voter1"`, "node", "--config", path, "--id", "s7-voter1")
}

func TestInitRefusesMisleadingPlacement(t *testing.T) {
	const spread = "r/a/db1,r/b/db2,r/c/db3"
	for _, testCase := range []struct{ voters, controllers, expected string }{
		{"r/a/db1,r/b/db1", "r/a/db1", `host="db1" is in two zones`},
		{spread, "r/b/db1", `host="db1" is in two zones`},
		{"r/a/db1=192.0.2.1,r/b/db2=192.0.2.1", "r/a/control1", `address="192.0.2.1" is in two zones`},
		{"r/a/db1,r/A/db2", "r/a/db1", "differ only in case"},
		{"r/a/db1,R/a/db2", "r/a/db1", "differ only in case"},
		{"r/a/db1,r/b/db2", "r/a/control1,r/a/control2,r/a/control3", "its loss would stop the store"},
		{spread, "r/a/control1,r/a/control2,r/b/control3", "its loss would stop the store"},
	} {
		directory := t.TempDir()
		expectRefusal(t, testCase.expected, "init", "--dir", directory, "--voter", testCase.voters, "--controller", testCase.controllers)
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			t.Errorf("the refused command left files=%v", entries)
		}
	}
}

func TestInitIssuesWhileTwoAuthoritiesAreTrusted(t *testing.T) {
	directory, other := t.TempDir(), t.TempDir()
	readAuthority := func(directory string) []byte {
		expectSuccess(t, "", "init", "--dir", directory)
		contents, err := os.ReadFile(filepath.Join(directory, "tls", "ca.crt"))
		requireNoError(t, err)
		return contents
	}
	current, replaced := readAuthority(directory), readAuthority(other)
	for _, bundle := range [][]byte{slices.Concat(current, replaced), slices.Concat(replaced, current)} {
		requireNoError(t, os.WriteFile(filepath.Join(directory, "tls", "ca.crt"), bundle, 0o600))
		expectSuccess(t, "issued 10 certificates", "init", "--dir", directory, "--renew")
	}
}

func TestInitForARestoreKeepsTheAccounts(t *testing.T) {
	originalDirectory, directory := t.TempDir(), t.TempDir()
	expectSuccess(t, "cascade bootstrap", "init", "--dir", originalDirectory)
	originalPath := filepath.Join(originalDirectory, config.FileName)
	contents, err := os.ReadFile(originalPath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(originalPath, []byte(strings.Replace(string(contents), "role: payments", "role: read_write", 1)), 0o600))

	expectSuccess(t, "cascade recover-store", "init", "--dir", directory, "--restore-of", originalDirectory)
	cluster, err := config.Load(filepath.Join(directory, config.FileName))
	requireNoError(t, err)
	if account := cluster.Security.Users[0]; account.Name != config.DefaultUser || account.Role != config.RoleReadWrite {
		t.Errorf("account=%s has role=%s; expected the original's read_write", account.Name, account.Role)
	}
	expected, err := config.ReadPassword(config.GetPasswordPath(originalDirectory, config.DefaultOperator))
	requireNoError(t, err)
	if actual, err := config.ReadPassword(config.GetPasswordPath(directory, config.DefaultOperator)); actual != expected {
		t.Errorf("the operator's password differs from the original's, with error %v", err)
	}
}

func TestInitForARestoreKeepsTheRule(t *testing.T) {
	originalDirectory := t.TempDir()
	twoRegionFlags := []string{"--voter", "home/a/db1,home/b/db2,east/c/db3", "--controller", "home/a/k1"}
	expectSuccess(t, "", append([]string{"init", "--dir", originalDirectory}, twoRegionFlags...)...)
	originalPath := filepath.Join(originalDirectory, config.FileName)
	contents, err := os.ReadFile(originalPath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(originalPath, []byte(strings.Replace(string(contents), "rule: majority", "rule: cross_region", 1)), 0o600))

	directory := t.TempDir()
	expectSuccess(t, "", append([]string{"init", "--dir", directory, "--restore-of", originalDirectory}, twoRegionFlags...)...)
	cluster, err := config.Load(filepath.Join(directory, config.FileName))
	requireNoError(t, err)
	if cluster.Rule != "cross_region" {
		t.Errorf("rule=%s; expected the original's cross_region", cluster.Rule)
	}
	expectSuccess(t, "warning: using rule=majority", "init", "--dir", t.TempDir(), "--restore-of", originalDirectory)
}
