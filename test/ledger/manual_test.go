package ledger_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

func TestExamplesOfLedgerDesign(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/ledger-design.md")
	requireNoError(t, err)
	var lines []string
	for _, example := range regexp.MustCompile(`(?m)^> (.*)\n(.*)`).FindAllStringSubmatch(string(page), -1) {
		lines = append(lines, example[1]+" -> "+example[2])
	}
	script := strings.ReplaceAll(strings.Join(lines, "\n"), "NOW", fmt.Sprint(time.Now().UnixMilli()))
	for index := 20; index > 0; index-- {
		script = strings.ReplaceAll(script, fmt.Sprint("ID", index), client.NewPaymentID())
	}
	runScript(t, devtest.Start(t, devcluster.Options{IsSecure: true, HasNoDelay: true, Configure: func(cluster *config.Cluster) {
		cluster.Settings.PaymentIDs = config.PaymentIDsUUIDv7
	}}), script)
}
