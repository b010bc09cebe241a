package command_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/command"
)

func TestBlockedAccountStoresNoOutcomeOfADebit(t *testing.T) {
	connection := newConnection()
	expectReply(t, connection, "CASCADE.IMPORT {a}ann EUR KEEP KEEP 50 BLOCK", "*2 ok :0")
	expectReply(t, connection, "ACCOUNT.OPEN {a}bob CURRENCY EUR FLOOR -9", "*2 ok...")
	expectReply(t, connection, "TRANSFER {a}early {a}bob {a}ann 1", "-FROZEN to_key...")
	const atomic = "ATOMIC {a} 1800000000000 request DO 5 TRANSFER {a}new {a}ann {a}bob 5"
	expectRefusals := func(requests ...string) {
		t.Helper()
		for _, request := range requests {
			if reply, err := connection.Execute(strings.Fields(request)...); !errors.Is(err, command.ErrImporting) {
				t.Errorf("request=%q has reply=%q error=%v, expected ErrImporting", request, reply, err)
			}
		}
	}
	expectRefusals("TRANSFER {a}old {a}ann {a}bob 5 MEMO m", "TRANSFER {a}far {a}ann {b}cy 5", "TRANSFER {a}large {a}ann {a}bob 500", "HOLD {a}hold {a}ann 5 TIMEOUT 1000", atomic)
	expectReply(t, connection, "CASCADE.HISTORY {a}ann {a}old {a}ann {a}bob 5 1000 50 m", "+ok")
	expectReply(t, connection, "CASCADE.IMPORT {a}ann EUR KEEP KEEP 50 UNBLOCKCREDITS", "*2 duplicate :1")
	expectRefusals(atomic)
	// An interrupted import leaves no account that has had a payment blocked.
	expectReply(t, connection, "TRANSFER {a}late {a}bob {a}ann 1", "*2 ok...")
	expectReply(t, connection, "TRANSFER {a}old {a}ann {a}bob 5 MEMO m", "*2 duplicate...")
	expectReply(t, connection, atomic, "*3 ok...")
	expectReply(t, connection, "GET {a}ann", "46")
}

func TestVersion5ShardStoresNoBlockedAccount(t *testing.T) {
	connection := newConnection()
	connection.Store.Version = shard.FormatVersion5
	expectReply(t, connection, "CASCADE.IMPORT {a}ann EUR KEEP KEEP 50 BLOCK", "-ERR 'cascade.import' with payments needs format_version=6...")
	expectReply(t, connection, "CASCADE.IMPORT {a}ann EUR 0 none 50", "*2 ok :0")
	expectReply(t, connection, "CASCADE.HISTORY {a}ann {a}old {a}ann {a}bob 5 1000 50 m", "+ok")
}

func TestPaymentBeyondRetentionIsRefusedAndCannotPayAgain(t *testing.T) {
	connection := newConnection()
	connection.Store.Configure(command.Settings{PaymentRetention: time.Hour})
	expectReply(t, connection, "CASCADE.IMPORT {a}ann EUR KEEP KEEP 50 BLOCK", "*2 ok :0")
	expectReply(t, connection, "CASCADE.HISTORY {a}ann {a}old {a}ann {a}bob 5 1799996399999 50 m PREPARE", "-EXPIRED time_ms=1799996399999 is older than payment_retention...")
	expectReply(t, connection, "CASCADE.HISTORY {a}ann {a}new {a}ann {a}bob 5 1799996400000 50 m PREPARE", "+ok")
	expectReply(t, connection, "CASCADE.IMPORT {a}ann EUR KEEP KEEP 50 UNBLOCK", "*2 duplicate :0")
	expectReply(t, connection, "TRANSFER {a}old {a}ann {a}bob 5 MEMO m", "-EXPIRED...")
}

// The payer's side was checked earlier and has stored no digest, so a refusal here would let the retry pay.
func TestPayeeRefusesNoPaymentForItsAge(t *testing.T) {
	connection := newConnection()
	connection.Store.Configure(command.Settings{PaymentRetention: time.Hour})
	expectReply(t, connection, "CASCADE.IMPORT {a}bob EUR KEEP KEEP 50 BLOCK", "*2 ok :0")
	const request = "CASCADE.HISTORY {a}bob {a}old {a}ann {a}bob 5 1799996399999 50 m PREPARE"
	expectReply(t, connection, request, "+ok")
	connection.Store.TimeHorizon = 1799996400000
	expectReply(t, connection, request, "+ok")
}

func TestTransactionOfBlockedAccountStoresNoFailure(t *testing.T) {
	connection := newConnection()
	expectReply(t, connection, "CASCADE.IMPORT {a}ann EUR KEEP KEEP 50 BLOCK", "*2 ok :0")
	expectReply(t, connection, "CASCADE.HISTORY {a}ann {a}first {a}ann {a}bob 5 1000 55 m", "+ok")
	const payment = "DO 7 TRANSFER {a}second {a}ann {a}bob 5 MEMO m"
	requests := []string{
		"ATOMIC {a} 1800000000000 legs DO 7 TRANSFER {a}first {a}ann {a}bob 5 MEMO m " + payment,
		"ATOMIC {a} 1800000000000 condition IFEQ {a}ann 55 " + payment,
		"ATOMIC {a} 1800000000000 release DO 2 RELEASE {a}hold " + payment,
	}
	for _, request := range requests {
		if reply, err := connection.Execute(strings.Fields(request)...); !errors.Is(err, command.ErrImporting) {
			t.Errorf("request=%q has reply=%q error=%v, expected ErrImporting", request, reply, err)
		}
	}
	expectReply(t, connection, "MULTI", "+OK")
	expectReply(t, connection, "RELEASE {a}hold", "+QUEUED")
	expectReply(t, connection, "TRANSFER {a}second {a}ann {a}bob 5 MEMO m", "+QUEUED")
	if reply, err := connection.Execute("EXEC"); !errors.Is(err, command.ErrImporting) {
		t.Errorf("EXEC has reply=%q error=%v, expected ErrImporting", reply, err)
	}
	expectReply(t, connection, "CASCADE.HISTORY {a}ann {a}second {a}ann {a}bob 5 1000 50 m", "+ok")
	expectReply(t, connection, "CASCADE.IMPORT {a}ann EUR KEEP KEEP 50 UNBLOCK", "*2 duplicate :2")
	for _, request := range requests {
		expectReply(t, connection, request, "*3 duplicate...")
	}
}

// The horizon remains from an earlier payment_ids=uuidv7, and refuses no key without a time.
func TestPaymentBeforeTimeHorizonCannotPayAgain(t *testing.T) {
	connection := newConnection()
	connection.Store.TimeHorizon = 2000
	expectReply(t, connection, "CASCADE.IMPORT {a}ann EUR KEEP KEEP 50 BLOCK", "*2 ok :0")
	expectReply(t, connection, "CASCADE.HISTORY {a}ann {a}old {a}ann {a}bob 5 1000 50 m PREPARE", "-EXPIRED time_ms=1000 is before horizon_ms=2000...")
	expectReply(t, connection, "CASCADE.IMPORT {a}ann EUR KEEP KEEP 50 UNBLOCK", "*2 duplicate :0")
	expectReply(t, connection, "TRANSFER {a}old {a}ann {a}bob 5 MEMO m", "-EXPIRED...")
}
