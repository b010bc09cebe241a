package deployment_test

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

// deployment is a cluster from `cascade init` whose processes run without a
// supervisor or emulation. They advertise a host name and bind an IP address.
type deployment struct {
	directory string
	cluster   *config.Cluster
	processes map[string]backgroundProcess
	// anonymousTLS trusts the cluster, and has no certificate of its own.
	anonymousTLS *tls.Config
}

func startDeployment(t *testing.T) deployment {
	// A dev cluster's file supplies free ports and small budgets.
	cluster, err := devcluster.Prepare(devcluster.Options{Directory: t.TempDir(), Configure: func(cluster *config.Cluster) {
		cluster.Nodes = cluster.Nodes[2:5]
	}})
	requireNoError(t, err)
	useHostName := func(endpoints ...*config.Endpoint) {
		for _, endpoint := range endpoints {
			endpoint.Address = strings.Replace(endpoint.Listen, "127.0.0.1", "localhost", 1)
		}
	}
	for index := range cluster.Controllers {
		controller := &cluster.Controllers[index]
		useHostName(&controller.Admin, &controller.StoreClient, &controller.StorePeer)
	}
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		useHostName(&node.Client, &node.Peer, &node.Admin)
	}
	d := deployment{directory: t.TempDir(), processes: make(map[string]backgroundProcess)}
	requireNoError(t, cluster.Create(d.getConfigPath()))
	expectSuccess(t, "created account admin", "init", "--dir", d.directory)
	d.cluster, err = config.Load(d.getConfigPath())
	requireNoError(t, err)
	authorities, err := network.LoadAuthorities(network.NewFiles(d.cluster.Security.TLSDirectory, "").Authority)
	requireNoError(t, err)
	d.anonymousTLS = &tls.Config{RootCAs: authorities}

	for _, controller := range cluster.Controllers {
		d.startProcess(t, "controller", controller.ID)
	}
	for _, node := range cluster.Nodes {
		d.startProcess(t, "node", node.ID)
	}
	output := expectSuccess(t, "", "bootstrap", "--dir", d.directory)
	if status := readShardStatus(t, d.directory); status.Primary == "" && !strings.Contains(output, "not ready yet") {
		t.Errorf("bootstrap returned before the first election, without a warning:\n%s", output)
	}
	d.waitUntilHealthy(t)
	return d
}

func (d deployment) getConfigPath() string { return filepath.Join(d.directory, config.FileName) }

func (d deployment) startProcess(t *testing.T, kind, id string) {
	d.processes[id] = startCascade(t, kind, "--config", d.getConfigPath(), "--id", id, "--log-level", "debug")
}

func (d deployment) waitUntilHealthy(t *testing.T) {
	waitUntil(t, "the shard is healthy", func() bool { return readShardStatus(t, d.directory).Converged })
}

func (d deployment) readPassword(t *testing.T, account string) string {
	password, err := config.ReadPassword(config.GetPasswordPath(d.directory, account))
	requireNoError(t, err)
	return password
}

// sendCommands returns the first line of the reply to the last command. Each
// command is a space-separated list of arguments.
func (d deployment) sendCommands(t *testing.T, address string, commands ...string) string {
	reply, err := d.tryCommands(address, commands...)
	requireNoError(t, err)
	return reply
}

// tryCommands is sendCommands that returns the error of a failed connection.
func (d deployment) tryCommands(address string, commands ...string) (reply string, err error) {
	connection, err := tls.Dial("tcp", address, d.anonymousTLS)
	if err != nil {
		return "", err
	}
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(commandTimeout)); err != nil {
		return "", err
	}
	reader := bufio.NewReader(connection)
	for _, command := range commands {
		arguments := strings.Fields(command)
		request := fmt.Sprintf("*%d\r\n", len(arguments))
		for _, argument := range arguments {
			request += fmt.Sprintf("$%d\r\n%s\r\n", len(argument), argument)
		}
		if _, err = connection.Write([]byte(request)); err != nil {
			return "", err
		}
		if reply, err = reader.ReadString('\n'); err != nil {
			return "", err
		}
	}
	return reply, nil
}

func (d deployment) findPrimary(t *testing.T) config.Node {
	primary, err := d.cluster.FindNode(readShardStatus(t, d.directory).Primary)
	requireNoError(t, err)
	return primary
}

// sendToPrimary is sendCommands for the current primary. It repeats commands after a failover.
func (d deployment) sendToPrimary(t *testing.T, commands ...string) (reply string) {
	waitUntil(t, "the primary answers", func() bool {
		reply = d.sendCommands(t, d.findPrimary(t).Client.Address, commands...)
		return !devtest.IsFailoverError(strings.TrimPrefix(reply, "-"))
	})
	return reply
}

// getStatusCode returns 0 if the request fails without a response.
func (d deployment) getStatusCode(t *testing.T, url, account string) int {
	var roundTripper http.RoundTripper = &http.Transport{TLSClientConfig: d.anonymousTLS, DisableKeepAlives: true}
	if account != "" {
		roundTripper = network.WithBasicAuth(roundTripper, account, d.readPassword(t, account))
	}
	response, err := (&http.Client{Transport: roundTripper, Timeout: commandTimeout}).Get(url)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func (d deployment) readSerialNumber(t *testing.T, address string) string {
	connection, err := tls.Dial("tcp", address, d.anonymousTLS)
	requireNoError(t, err)
	defer connection.Close()
	return connection.ConnectionState().PeerCertificates[0].SerialNumber.String()
}

func TestSecureDeployment(t *testing.T) {
	d := startDeployment(t)
	controller, primary := d.cluster.Controllers[0], d.findPrimary(t)
	const secretValue = "confidential-memo"

	t.Run("users", func(t *testing.T) {
		authenticate := func(account string) string { return "AUTH " + account + " " + d.readPassword(t, account) }
		for _, testCase := range []struct{ authentication, command, expected string }{
			{"PING", "GET key", "-NOAUTH"},
			{"AUTH application wrong", "GET key", "-NOAUTH"},
			{authenticate(config.DefaultOperator), "GET key", "-NOAUTH"},
			{authenticate(config.DefaultReadOnlyUser), "SET key other", "-NOPERM"},
			{authenticate(config.DefaultUser), "SET key " + secretValue, "+OK"},
			{authenticate(config.DefaultReadOnlyUser), "EXISTS key", ":1"},
		} {
			if reply := d.sendToPrimary(t, testCase.authentication, testCase.command); !strings.HasPrefix(reply, testCase.expected) {
				t.Errorf("%q returned %q; expected %s", testCase.command, reply, testCase.expected)
			}
		}
	})

	t.Run("HTTP listeners without a certificate", func(t *testing.T) {
		for _, testCase := range []struct {
			url, account string
			expected     int
		}{
			{controller.Admin.Address + "/healthz", "", http.StatusOK},
			{controller.Admin.Address + "/", "", http.StatusOK}, // The sign-in form.
			{controller.Admin.Address + "/v1/status", "", http.StatusUnauthorized},
			{controller.Admin.Address + "/metrics", "", http.StatusUnauthorized},
			{controller.Admin.Address + "/v1/status", config.DefaultUser, http.StatusUnauthorized},
			{controller.Admin.Address + "/v1/status", config.DefaultViewer, http.StatusOK},
			{controller.StoreClient.Address + "/version", "", 0},
			{controller.StorePeer.Address + "/version", "", 0},
			{primary.Admin.Address + "/readyz", "", http.StatusOK},
			{primary.Admin.Address + "/metrics", "", http.StatusUnauthorized},
			{primary.Admin.Address + "/metrics", config.DefaultViewer, http.StatusOK},
			{primary.Admin.Address + "/v1/log", config.DefaultOperator, http.StatusUnauthorized},
		} {
			if actual := d.getStatusCode(t, "https://"+testCase.url, testCase.account); actual != testCase.expected {
				t.Errorf("GET %s as %q returned status=%d; expected %d", testCase.url, testCase.account, actual, testCase.expected)
			}
		}
		expectRefusal(t, "role=viewer", "switchover", "0", "--dir", d.directory, "--operator", config.DefaultViewer)
	})

	t.Run("renewed certificates need no restart", func(t *testing.T) {
		previous := make(map[string]string)
		for _, address := range []string{primary.Client.Address, primary.Admin.Address, controller.Admin.Address, controller.StoreClient.Address} {
			previous[address] = d.readSerialNumber(t, address)
		}
		expectSuccess(t, "issued 8 certificates", "init", "--dir", d.directory, "--renew")
		for address, serialNumber := range previous {
			if d.readSerialNumber(t, address) == serialNumber {
				t.Errorf("address=%s still presents its old certificate", address)
			}
		}
	})

	// The handover and the rejoin open new connections, with the renewed certificates.
	before := readShardStatus(t, d.directory)
	stopped := d.processes[before.Primary]
	requireNoError(t, stopped.Process.Signal(syscall.SIGTERM))
	requireNoError(t, stopped.Wait())
	logs := stopped.readOutput()
	d.startProcess(t, "node", before.Primary)
	// Unlike status, the event outlasts a successor that a stall of the host deposes.
	waitUntil(t, "another voter is promoted", func() bool {
		var list adminapi.EventList
		requireNoError(t, json.Unmarshal([]byte(expectSuccess(t, "", "events", "--dir", d.directory, "--kind", "switchover,failover", "--json")), &list))
		return slices.ContainsFunc(list.Events, func(event adminapi.Event) bool { return event.Actor != before.Primary && event.Epoch > before.Epoch })
	})
	d.waitUntilHealthy(t)
	expectSuccess(t, "", "verify", "--dir", d.directory)

	for _, process := range d.processes {
		logs += process.readOutput()
	}
	for _, secret := range []string{secretValue, d.readPassword(t, config.DefaultUser), d.readPassword(t, config.DefaultOperator)} {
		if strings.Contains(logs, secret) {
			t.Errorf("a log holds the secret %q", secret)
		}
	}
}
