package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

const samplePath = "testdata/cluster.yaml"

func loadSample(t *testing.T) *Cluster {
	t.Helper()
	cluster, err := Load(samplePath)
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

func readSample(t testing.TB) string {
	t.Helper()
	contents, err := os.ReadFile(samplePath)
	if err != nil {
		t.Fatal(err)
	}
	return string(contents)
}

func TestLoadAppliesDefaultsAndMerges(t *testing.T) {
	cluster := loadSample(t)
	expectedSettings := NewCluster().Settings
	expectedSettings.MemoryBudget, expectedSettings.FailureTimeout = 512*MiB, 500*time.Millisecond
	if cluster.Settings != expectedSettings {
		t.Errorf("settings = %+v; expected %+v", cluster.Settings, expectedSettings)
	}
	expectedNode := Node{
		Process: Process{ID: "v2", Host: "db2", Zone: "b", Region: "home", DataDirectory: "/var/lib/cascade/v2"},
		Role:    "voter", Client: NewEndpoint("127.0.0.1:7001"), Peer: NewEndpoint("127.0.0.1:8001"), Admin: NewEndpoint("127.0.0.1:9001"),
	}
	if difference := cmp.Diff(expectedNode, cluster.Nodes[1], cmp.AllowUnexported(Node{})); difference != "" {
		t.Error(difference)
	}
	if expected, _ := filepath.Abs("testdata/data/v1"); cluster.Nodes[0].DataDirectory != expected {
		t.Errorf("default data_directory=%s; expected %s", cluster.Nodes[0].DataDirectory, expected)
	}
}

func TestDocumentedExampleIsValid(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(manual), "```yaml\n")
	example, _, _ = strings.Cut(example, "```")
	if _, err := parse(FileName, []byte(example)); err != nil {
		t.Error(err)
	}
}

func TestCreateRoundTrips(t *testing.T) {
	expected, path := loadSample(t), filepath.Join(t.TempDir(), FileName)
	if err := expected.Create(path); err != nil {
		t.Fatal(err)
	}
	expected.Security.Users = Accounts{{Name: "shop", Role: RoleReadWrite, PasswordSHA256: HashPassword("secret")}}
	if err := AppendSecurity(path, expected.Security); err != nil {
		t.Fatal(err)
	}
	actual, err := Load(path)
	if difference := cmp.Diff(expected, actual, cmp.AllowUnexported(Node{})); difference != "" || err != nil {
		t.Error(err, difference)
	}
}

func TestErrorsNameFileKeyAndValue(t *testing.T) {
	testCases := []struct{ original, replacement, expected string }{
		{"memory_budget", "memory_buget", `:6: settings.memory_buget="512MiB": unknown key; expected one of catch_up_bandwidth,`},
		{"512MiB", "1,5GB", `:6: settings.memory_budget="1,5GB": expected a size`},
		{"512MiB", "512", `:6: settings.memory_budget="512B": expected at least 16MiB`},
		{"512MiB", "", `:6: settings.memory_budget="": the key has no value`},
		{"500ms", "500", `:7: settings.failure_timeout="500": expected a duration`},
		{"shard_count: 1", "shard_count: 1.5", `:3: shard_count="1.5": expected an integer`},
		{"shard_count: 1", "shard_count: 010", `:3: shard_count="010": expected an integer`},
		{"shard_count: 1", "shard_count: 2", `:3: shard_count="2": shard 1 has no voter`},
		{"shard_count: 1", `shard_count: ""`, `:3: shard_count="": expected an integer`},
		{"  memory_budget", "\tmemory_budget", `line 6: found character that cannot start any token (YAML allows only plain spaces`},
		{"version: 1", "version: 2", `:1: version="2": this release reads version 1`},
		{"majority", "quorum", `:4: rule="quorum": expected majority,`},
		{"majority", "cross_region", `:4: rule="cross_region": the voters of shard 0 span too few`},
		{"id: v2", "id: ../v2", `:28: nodes[1].id="../v2": expected a name`},
		{"id: v2", "id: c1", `:28: nodes[1].id="c1": controllers[0].id has the same value`},
		{"role: voter", "role: primary", `:20: nodes[0].role="primary": expected voter, relay or reader`},
		{"127.0.0.1:8001", "127.0.0.1:8000", `:33: nodes[1].peer="127.0.0.1:8000": nodes[0].peer has the same value`},
		{"127.0.0.1:8001", "0.0.0.0:8001", `:33: nodes[1].peer="0.0.0.0:8001": other processes cannot connect to a wildcard`},
		{"127.0.0.1:8001", "db2", `:33: nodes[1].peer="db2": expected HOST:PORT`},
		{"    store_peer: 127.0.0.1:10002\n", "", `:9: controllers[0].store_peer="": the key is missing; expected HOST:PORT`},
		{"rule: majority", "rule: all\nrule: all", `mapping key "rule" already defined`},
		{"rule: majority", "---", `expected one YAML document`},
		{"rule: majority", "security: {users: [{password: hunter2}]}", `:4: security.users[0].password="<redacted>": unknown key`},
	}
	for _, testCase := range testCases {
		_, err := parse("edited.yaml", []byte(strings.Replace(readSample(t), testCase.original, testCase.replacement, 1)))
		if err == nil || !strings.HasPrefix(err.Error(), "edited.yaml") || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("replacing %q by %q gave error %v; expected %s", testCase.original, testCase.replacement, err, testCase.expected)
		}
	}
}

func TestCheckExposure(t *testing.T) {
	users := Accounts{{Name: "shop"}}
	testCases := []struct {
		name, id      string
		security      Security
		expectedError string
	}{
		{"loopback needs nothing", "v2", Security{}, ""},
		{"no TLS", "v1", Security{Users: users}, `nodes[0].client="0.0.0.0:7000" is not a loopback address and security.tls_directory is not set`},
		{"no users", "v1", Security{TLSDirectory: "tls"}, "security.users is not set"},
		{"TLS and users", "v1", Security{TLSDirectory: "tls", Users: users}, ""},
		{"explicit consent", "v1", Security{AllowInsecure: true}, ""},
	}
	cluster := loadSample(t)
	for _, testCase := range testCases {
		cluster.Security = testCase.security
		err := cluster.CheckExposure(testCase.id)
		if (err == nil) != (testCase.expectedError == "") || err != nil && !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("%s: CheckExposure = %v; expected %q", testCase.name, err, testCase.expectedError)
		}
	}
}

func TestAuthenticate(t *testing.T) {
	accounts := Accounts{{Name: "shop", Role: RoleReadWrite, PasswordSHA256: HashPassword("old")}, {Name: "shop", Role: RoleReadWrite, PasswordSHA256: HashPassword("new")}, {Name: "audit", Role: RoleReadOnly, PasswordSHA256: HashPassword("other")}}
	testCases := []struct {
		name, password string
		expected       AccountRole
	}{{"shop", "old", RoleReadWrite}, {"shop", "new", RoleReadWrite}, {"audit", "other", RoleReadOnly}, {"shop", "other", ""}, {"shop", "", ""}, {"", "", ""}}
	for _, testCase := range testCases {
		if account, ok := accounts.Authenticate(testCase.name, testCase.password); account.Role != testCase.expected || ok != (testCase.expected != "") {
			t.Errorf("Authenticate(%q, %q) = role %q, %t; expected %q", testCase.name, testCase.password, account.Role, ok, testCase.expected)
		}
	}
}

// FuzzParse checks that whatever parses is written back as the same cluster.
func FuzzParse(f *testing.F) {
	f.Add(readSample(f))
	f.Fuzz(func(t *testing.T, contents string) {
		expected, err := parse(FileName, []byte(contents))
		if err != nil {
			return
		}
		encoded, err := encode(expected)
		if err != nil {
			t.Fatal(err)
		}
		actual, err := parse(FileName, encoded)
		if difference := cmp.Diff(expected, actual, cmp.AllowUnexported(Node{}), cmpopts.EquateEmpty()); difference != "" || err != nil {
			t.Error(err, difference)
		}
	})
}
