package client

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
)

func TestTransferAtomicDuringUpgrade(t *testing.T) {
	const (
		atomicReply = "*3\r\n+ok\r\n+0:1:7\r\n*2\r\n" + okReply + okReply
		execReply   = "*2\r\n" + okReply + okReply
		oldBuild    = "-ERR unknown command 'ATOMIC', with args beginning with: 'p{a}'\r\n"
		oldFormat   = "-ERR ATOMIC needs format_version=5, and this shard has format_version=4\r\n"
		noMulti     = "-NOPERM MULTI cannot write\r\n"
	)
	for name, testCase := range map[string]struct {
		replies       []string
		expectedNames string
	}{
		"version 5":             {[]string{atomicReply}, "ATOMIC"},
		"previous release":      {[]string{oldBuild, execReply}, "ATOMIC EXEC"},
		"version 4":             {[]string{oldFormat, execReply}, "ATOMIC EXEC"},
		"activation in between": {[]string{oldFormat, noMulti, atomicReply}, "ATOMIC EXEC ATOMIC"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				handle, listRequests := replyInOrder(testCase.replies...)
				client, _ := connectToFake(t, Options{}, func(address string, command []string) string {
					if command[0] == "MULTI" || command[0] == "TRANSFER" {
						return "+OK\r\n"
					}
					return handle(address, command[:1])
				})
				receipts, err := client.TransferAtomic(t.Context(), testPayment, testPayment)
				names := strings.ReplaceAll(strings.Join(listRequests(), " "), "voter1:1 ", "")
				if err != nil || len(receipts) != 2 || receipts[1].Token.Sequence != 7 || names != testCase.expectedNames {
					t.Errorf("receipts=%+v error=%v after requests=%q, expected %q", receipts, err, names, testCase.expectedNames)
				}
			})
		})
	}
}

func TestExecuteAtomicErrors(t *testing.T) {
	for reply, expected := range map[string]error{
		"-UNCERTAIN cause=diskfull this attempt did nothing":                  ErrUncertain,
		"-UNCERTAIN cause=oom this attempt did nothing":                       ErrUncertain,
		"-UNCERTAIN cause=ioerr this attempt did nothing":                     ErrUncertain,
		"-EXECABORT index=0 code=EXPIRED":                                     ErrUncertain,
		"*3\r\n+ok\r\n+0:1:7\r\n*0":                                           ErrUncertain,
		"-CONDITION index=0 key=a; the decline is final for this payment_key": ErrConditionFailed,
		"-ERR ATOMIC needs format_version=5":                                  ErrAtomicUnsupported,
	} {
		synctest.Test(t, func(t *testing.T) {
			handle, _ := replyInOrder(reply + "\r\n")
			client, _ := connectToFake(t, Options{}, handle)
			_, err := client.ExecuteAtomic(t.Context(), Atomic{Commands: [][]string{testPayment.Command()}})
			if !errors.Is(err, expected) || errors.Is(err, ErrDeclined) {
				t.Errorf("reply=%q: error=%v, expected %v", reply, err, expected)
			}
		})
	}
}
