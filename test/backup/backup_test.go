// Package backup_test runs the backup, restore and inspect commands against
// clusters of real processes.
package backup_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/objectstore/s3test"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/tools/backup"
)

const (
	fromKey, toKey = "{bank}:from", "{bank}:to"
	archiveTimeout = time.Minute
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func runCommand(t *testing.T, arguments ...string) ([]byte, error) {
	var stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), devtest.BuildBinary(t), arguments...)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("cascade %s: %w: %s", strings.Join(arguments, " "), err, &stderr)
	}
	return output, nil
}

func requireCommand(t *testing.T, arguments ...string) []byte {
	t.Helper()
	output, err := runCommand(t, arguments...)
	requireNoError(t, err)
	return output
}

func connect(t *testing.T, cluster *devcluster.Cluster) *client.Client {
	options := client.Options{Addresses: cluster.ListClientAddresses(), TLS: cluster.NewClientTLS()}
	if options.TLS != nil {
		options.Username, options.Password = config.DefaultReadWriteUser, cluster.ReadPassword(config.DefaultReadWriteUser)
	}
	connected, err := client.Connect(t.Context(), options)
	requireNoError(t, err)
	t.Cleanup(connected.Close)
	return connected
}

// sendPayments sends the payments with indexes in [first, end), of 1 each.
func sendPayments(t *testing.T, connected *client.Client, first, end int) []client.TransferResult {
	t.Helper()
	var payments []client.Payment
	for index := first; index < end; index++ {
		payments = append(payments, client.Payment{Key: fmt.Sprint("{bank}:payment:", index), From: fromKey, To: toKey, Amount: 1})
	}
	results := connected.TransferBatch(t.Context(), payments)
	for _, result := range results {
		requireNoError(t, result.Err)
	}
	return results
}

func waitUntilArchived(t *testing.T, location string, token client.Token) {
	t.Helper()
	for deadline, ticks := time.Now().Add(archiveTimeout), time.Tick(100*time.Millisecond); ; <-ticks {
		var listing struct{ Backups []backup.Window }
		output, err := runCommand(t, "backup", "list", "--from", location, "--json")
		if err == nil && json.Unmarshal(output, &listing) == nil && len(listing.Backups) == 1 && listing.Backups[0].LastGTID.Sequence >= token.Sequence {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("token=%s is not archived in one generation: output=%s error=%v", token, output, err)
		}
	}
}

// A continuous backup of a cluster with TLS follows the deaths of the primary
// and of its own donor, and a restore then undoes a mistaken delete.
func TestRestoreBeforeMistakenDelete(t *testing.T) {
	source, location := devtest.Start(t, devcluster.Options{IsSecure: true, HasNoDelay: true}), s3test.Start(t)
	connected := connect(t, source)
	reply, token := connected.Write(t.Context(), "MSET", fromKey, "1000", toKey, "0")
	requireNoError(t, reply.Error())
	archiver := exec.CommandContext(t.Context(), devtest.BuildBinary(t),
		"backup", "--dir", source.Directory, "--to", location, "--follow", "--archive-interval", "100ms")
	archiver.Stderr = t.Output()
	requireNoError(t, archiver.Start())
	waitUntilArchived(t, location, token)

	sendPayments(t, connected, 0, 100)
	primary, err := source.WaitForPrimary(t.Context(), 0)
	requireNoError(t, err)
	status, err := source.Admin.GetShardStatus(t.Context(), 0)
	requireNoError(t, err)
	donorAddress := backup.RankDonors(status.Nodes)[0].AdminAddress
	for _, node := range status.Nodes {
		if node.AdminAddress == donorAddress {
			requireNoError(t, source.Kill(primary.ID, node.ID))
		}
	}
	kept := sendPayments(t, connected, 100, 200)
	reply, deleteToken := connected.Write(t.Context(), "DEL", "{bank}:payment:150")
	requireNoError(t, reply.Error())
	lastToken := sendPayments(t, connected, 200, 300)[99].Token
	waitUntilArchived(t, location, lastToken)
	requireNoError(t, archiver.Process.Signal(os.Interrupt))
	requireNoError(t, archiver.Wait())

	primary, err = source.WaitForPrimary(t.Context(), 0)
	requireNoError(t, err)
	listing := string(requireCommand(t, "inspect", "--dir", source.Directory, primary.ID, "--key", "payment:150"))
	for _, expected := range []string{
		`put_record "{bank}:payment:150" from="{bank}:from" to="{bank}:to" amount="1"`, `put "{bank}:to" string="`,
		fmt.Sprintf("log %s ", deleteToken.GTID), `expire_record "{bank}:payment:150"`,
	} {
		if !strings.Contains(listing, expected) {
			t.Fatalf("inspect does not show %s:\n%s", expected, listing)
		}
	}
	if _, err := runCommand(t, "restore", "--from", location, "--dir", source.Directory); err == nil {
		t.Fatal("restore into the source cluster succeeded")
	}
	source.Close()

	directory := t.TempDir()
	requireCommand(t, "dev", "--dir", directory, "--prepare")
	requireCommand(t, "restore", "--from", location, "--dir", directory, "--before", deleteToken.String())
	connected = connect(t, devtest.Start(t, devcluster.Options{Directory: directory}))
	requireCommand(t, "verify", "--dir", directory)
	if balance, err := connected.ReadAfter(t.Context(), kept[99].Token, "GET", toKey).AsInt64(); balance != 200 {
		t.Fatalf("restored balance=%d with error %v, expected 200", balance, err)
	}
	for index, result := range sendPayments(t, connected, 100, 400) {
		if isKept := index < len(kept); result.Duplicate != isKept || isKept && result.Token != kept[index].Token {
			t.Fatalf("repeating payment index=%d gave %+v", 100+index, result)
		}
	}
	if reply := connected.ReadAfter(t.Context(), lastToken, "GET", toKey); reply.Error() == nil {
		t.Fatalf("token=%s of a payment that was left out is accepted", lastToken)
	}
}
