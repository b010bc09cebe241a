//go:build faults

package ledger_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

func TestLargeWritesBesidePaymentsSurviveAFailover(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true, Role: config.RoleReadWrite})
	runScript(t, cluster, "MSET {a}from 1000000 {a}to 0 -> OK")
	payer, writer := connectClient(t, cluster), connectClient(t, cluster)
	var goroutines sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	goroutines.Go(func() {
		for wakeup.Sleep(ctx, 5*time.Millisecond) {
			if _, err := payer.Transfer(t.Context(), client.Payment{Key: "{a}" + client.NewPaymentID(), From: "{a}from", To: "{a}to", Amount: 1}); err != nil {
				t.Error(err)
			}
		}
	})
	var written []string
	started := make(chan struct{})
	goroutines.Go(func() {
		defer cancel()
		for index := range 8 {
			if written = append(written, strings.Repeat(fmt.Sprint(index, "ab"), 300_000)); index == 2 {
				close(started)
			}
			if reply, _ := writer.Write(ctx, "SET", "{a}large", written[index]); reply.Error() != nil {
				t.Error(reply.Error())
			}
		}
	})
	<-started
	killPrimary(t, cluster)
	goroutines.Wait()

	var listed []string
	var last client.Token
	for change, err := range writer.Changes(t.Context(), 0, client.ChangeOptions{}) {
		requireNoError(t, err)
		if last = change.Token; len(change.Writes) == 1 && change.Writes[0].Key == "{a}large" {
			listed = append(listed, change.Writes[0].Value)
		}
	}
	stored, err := writer.ReadAfter(t.Context(), last, "GET", "{a}large").ToString()
	if !slices.Equal(listed, written) || stored != written[len(written)-1] {
		t.Errorf("the feed has values=%.3q, and a replica value=%.3q with error=%v; expected %.3q", listed, stored, err, written)
	}
}
