//go:build compat

package compat

import (
	"regexp"
	"strings"
	"testing"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

func TestLibrariesUseAccounts(t *testing.T) {
	// A library can repeat a write, which then replies duplicate.
	const accepted = `^(ok|duplicate) `
	steps := []struct{ request, pattern string }{
		{"FCALL account.open 1 {ann} CURRENCY EUR FLOOR -100", accepted},
		{"FCALL account.open 1 {bob} CURRENCY EUR", accepted},
		{"FCALL account.open 1 {bob}:usd CURRENCY USD", accepted},
		{"FCALL transfer 2 {ann}:p1 {ann} {bob} 30 MEMO rent", accepted},
		{"FCALL transfer 2 {ann}:p2 {ann} {bob}:usd 5", `(?i)currenc.*the decline is final`},
		{"FCALL hold 2 {ann}:h1 {ann} 60 TIMEOUT 3600000", accepted},
		{"FCALL transfer 2 {ann}:p3 {ann} {bob} 11", `the decline is final`},
		{"FCALL_RO account.get 1 {ann}", `available\W+-90\b`},
		{"FCALL capture 2 {ann}:p4 {ann}:h1 {bob} 61", `the decline is final`},
		{"FCALL capture 2 {ann}:p5 {ann}:h1 {bob} 40 MEMO hotel", accepted},
		{"FCALL hold 2 {ann}:h2 {ann} 30 TIMEOUT 3600000", accepted},
		{"FCALL release 1 {ann}:h2", accepted},
		{"HGET {ann}:h2 status", `^released$`},
		{"FCALL_RO account.get 1 {ann}", `available\W+-70\b`},
		{"FCALL_RO statement 1 {bob}", `^0 {ann}:p5 {ann} 40 70 \d+ hotel {ann}:p1 {ann} 30 30 \d+ rent$`},
		{"FCALL_RO balance 1 {bob} AT 1", `^0$`},
	}
	cluster := devtest.Start(t, devcluster.Options{ShardCount: 2, HasNoDelay: true})
	for _, c := range connectCrossShardClients(t, cluster) {
		t.Run(c.name, func(t *testing.T) {
			for _, step := range steps {
				reply := strings.Join(c.sendUntilFinal(t, batchingNone, step.request), " ")
				if reply = strings.ReplaceAll(reply, "}"+c.name, "}"); !regexp.MustCompile(step.pattern).MatchString(reply) {
					t.Errorf("request=%q has reply=%q, expected pattern=%q", step.request, reply, step.pattern)
				}
			}
			c.expectBalances(t, "-70 70")
		})
	}
}
