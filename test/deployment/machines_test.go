//go:build faults

package deployment_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/config"
)

// chooseSubnet returns the first three bytes of loopback addresses that no other test uses.
func chooseSubnet() string { return fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256)) }

// deployMachines runs `cascade init` with flags, in which @ stands for subnet, and starts the cluster.
func deployMachines(t *testing.T, subnet, flags string) *deployment {
	d := &deployment{directory: t.TempDir(), processes: make(map[string]backgroundProcess)}
	expectSuccess(t, "", append([]string{"init", "--by-host", "--base-port", "4000", "--dir", d.directory}, strings.Fields(strings.ReplaceAll(flags, "@", subnet))...)...)
	d.editFile(t, "memory_budget: 4GiB", "memory_budget: 64MiB")
	d.startMatching(t, "")
	d.run(t, "bootstrap", "")
	return d
}

// editFile replaces pairs of texts in the cluster file, and issues the missing certificates.
func (d *deployment) editFile(t *testing.T, replacements ...string) {
	contents, err := os.ReadFile(d.getConfigPath())
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(d.getConfigPath(), []byte(strings.NewReplacer(replacements...).Replace(string(contents))), 0o600))
	d.run(t, "init", "")
	d.cluster, err = config.Load(d.getConfigPath())
	requireNoError(t, err)
}

func (d *deployment) run(t *testing.T, commandLine, expected string) string {
	t.Helper()
	return expectSuccess(t, expected, append(strings.Fields(commandLine), "--dir", d.directory)...)
}

// listMatching returns the processes whose id, host or region starts with one of prefixes.
func (d *deployment) listMatching(prefixes []string) (ids []string) {
	for _, process := range d.cluster.ListProcesses() {
		if slices.ContainsFunc(prefixes, func(prefix string) bool {
			return strings.HasPrefix(process.ID, prefix) || strings.HasPrefix(process.Host, prefix) || strings.HasPrefix(process.Region, prefix)
		}) {
			ids = append(ids, process.ID)
		}
	}
	return ids
}

func (d *deployment) startMatching(t *testing.T, prefixes ...string) {
	for _, id := range d.listMatching(prefixes) {
		if slices.Contains(d.cluster.ListControllerIDs(), id) {
			d.startProcess(t, "controller", id)
		} else {
			d.startProcess(t, "node", id)
		}
	}
}

func (d *deployment) killMatching(t *testing.T, prefixes ...string) {
	for _, id := range d.listMatching(prefixes) {
		requireNoError(t, d.processes[id].Process.Kill())
		_ = d.processes[id].Wait()
	}
}

func (d *deployment) connect(t *testing.T) *client.Client {
	access, err := network.New(network.Options{TLSDirectory: d.cluster.Security.TLSDirectory, Identity: network.AdminIdentity})
	requireNoError(t, err)
	options := client.Options{TLS: access.NewClientTLS(), Username: config.DefaultUser, Password: d.readPassword(t, config.DefaultUser)}
	for _, node := range d.cluster.Nodes {
		options.Addresses = append(options.Addresses, node.Client.Address)
	}
	connected, err := client.Connect(t.Context(), options)
	requireNoError(t, err)
	return connected
}

// createKey writes key, and checks that the keys created before exist.
func (d *deployment) createKey(t *testing.T, key string, earlierKeys ...string) {
	t.Helper()
	connected := d.connect(t)
	defer connected.Close()
	reply, _ := connected.Write(t.Context(), "SET", key, "1", "NX")
	requireNoError(t, reply.Error())
	for _, earlierKey := range earlierKeys {
		if count, err := connected.Read(t.Context(), "EXISTS", earlierKey).AsInt64(); count != 1 || err != nil {
			t.Errorf("EXISTS %s = %d, %v; expected 1", earlierKey, count, err)
		}
	}
}

func (d *deployment) readURL(t *testing.T, url string) string {
	access, err := network.New(network.Options{TLSDirectory: d.cluster.Security.TLSDirectory, Identity: network.AdminIdentity})
	requireNoError(t, err)
	httpClient := &http.Client{Transport: network.WithBasicAuth(access.HTTPClient().Transport, config.DefaultViewer, d.readPassword(t, config.DefaultViewer))}
	defer httpClient.CloseIdleConnections()
	response, err := httpClient.Get("https://" + url)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

func TestMachinesAreReaddressedAddedAndReplaced(t *testing.T) {
	t.Parallel()
	oldSubnet, newSubnet := chooseSubnet(), chooseSubnet()
	d := deployMachines(t, oldSubnet, "--shards 2 --voter r/a/db1=@11,r/b/db2=@12,r/c/db3=@13 --controller r/a/k1=@21,r/b/k2=@22,r/c/k3=@23")
	d.createKey(t, "a")
	d.createKey(t, "b")
	metrics := d.readURL(t, d.cluster.Controllers[0].Admin.Address+"/metrics")
	for _, name := range []string{
		"etcd_mvcc_db_total_size_in_bytes", "etcd_server_quota_backend_bytes",
		"cascade_controller_certificate_expiry_timestamp_seconds", "cascade_controller_authority_expiry_timestamp_seconds",
	} {
		if !strings.Contains(metrics, "\n"+name+" ") || strings.Contains(metrics, "\n"+name+" 0\n") {
			t.Errorf("metric=%s, which an alert needs, is absent or zero", name)
		}
	}

	d.editFile(t, oldSubnet+"1", newSubnet+"1", oldSubnet+"23", newSubnet+"23")
	expectRefusal(t, "still runs at its old addresses", "readdress", "--dir", d.directory)
	d.killMatching(t, "db", "k3")
	d.startMatching(t, "db", "k3")
	d.run(t, "readdress", "readdress s1-voter1, s1-voter2, s1-voter3")
	d.createKey(t, "c", "a", "b")

	d.editFile(t, "\nhosts:\n", fmt.Sprintf(`
hosts:
  - {host: db4, zone: a, region: r, role: voter, address: %[1]s14}
  - {host: read1, zone: a, region: r, role: reader, address: %[1]s15}
`, newSubnet))
	d.killMatching(t, "db1")
	d.startMatching(t, "db4", "read1")
	d.run(t, "replace-host db1 db4", "remove s1-voter1")
	d.run(t, "add-host read1", "add s1-read1 as reader")
	expectRefusal(t, `no node on host="db1"`, "remove-host", "db1", "--dir", d.directory)

	// The moved controller is needed for a quorum from here on.
	waitUntil(t, "the moved controller has joined", func() bool { return d.readURL(t, d.cluster.Controllers[2].Admin.Address+"/readyz") == "\"ok\"\n" })
	d.killMatching(t, "k1")
	d.run(t, "remove-host read1", "remove s0-read1")
	d.createKey(t, "d", "a", "b", "c")
	d.run(t, "verify", "all 6 replicas match")
}
