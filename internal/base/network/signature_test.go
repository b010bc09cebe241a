package network

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"testing"
	"time"
)

// newSigningAuthority returns an authority, and a function that opens the Network of an identity with a certificate from it.
func newSigningAuthority(t *testing.T) (*Authority, func(identity string) *Network) {
	t.Helper()
	authority, err := OpenAuthority(t.TempDir(), "test")
	if err != nil {
		t.Fatal(err)
	}
	return authority, func(identity string) *Network {
		if _, err := os.Stat(NewFiles(authority.tlsDirectory, identity).Key); err != nil {
			if err := authority.Issue(identity, nil); err != nil {
				t.Fatal(err)
			}
		}
		network, err := New(Options{TLSDirectory: authority.tlsDirectory, Identity: identity})
		if err != nil {
			t.Fatal(err)
		}
		return network
	}
}

func TestVerifyAcceptsOnlyStatementsOfNamedSigners(t *testing.T) {
	authority, open := newSigningAuthority(t)
	_, openForeign := newSigningAuthority(t)
	issue := func(identity string, key crypto.Signer, validity time.Duration) *Network {
		files := NewFiles(authority.tlsDirectory, identity)
		certificate, certificateErr := x509.CreateCertificate(rand.Reader, newTemplate(identity, validity), authority.signer.Leaf, key.Public(), authority.signer.PrivateKey)
		encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
		if err := errors.Join(certificateErr, keyErr, os.WriteFile(files.Certificate, encodeCertificate(certificate), 0o600),
			os.WriteFile(files.Key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600)); err != nil {
			t.Fatal(err)
		}
		return open(identity)
	}
	rsaKey, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		t.Fatal(err)
	}
	edwardsKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	if err := authority.Issue("c9", nil, ControllerUnit); err != nil {
		t.Fatal(err)
	}
	statement, verifier, signers := []byte("epoch=7"), open("voter"), Signers{[]string{"c1", "rsa", "ed25519", "expired"}, ControllerUnit}
	if signed, err := open("c9").Sign(statement); err != nil {
		t.Fatal(err)
	} else if _, err := verifier.Verify(signed, Signers{Identities: signers.Identities}); err == nil {
		t.Error("Verify() accepts an unknown controller without Signers.Unit")
	}
	for name, testCase := range map[string]struct {
		signer     *Network
		isAccepted bool
	}{
		"controller":          {open("c1"), true},
		"unknown controller":  {open("c9"), true},
		"RSA key":             {issue("rsa", rsaKey, time.Hour), true},
		"Ed25519 key":         {issue("ed25519", edwardsKey, time.Hour), true},
		"expired certificate": {issue("expired", edwardsKey, -time.Minute), false},
		"node":                {open("reader"), false},
		"other authority":     {openForeign("c1"), false},
		"no TLS":              {new(Network), false},
	} {
		signed, err := testCase.signer.Sign(statement)
		if err != nil {
			t.Fatal(err)
		}
		if verified, err := verifier.Verify(signed, signers); (err == nil) != testCase.isAccepted || err == nil && !bytes.Equal(verified, statement) {
			t.Errorf("%s: Verify() = %q, %v; expected is_accepted=%t", name, verified, err, testCase.isAccepted)
		}
		for _, changed := range [][]byte{bytes.Replace(signed, statement, []byte("epoch=8"), 1), signed[:len(signed)-1], nil} {
			if _, err := verifier.Verify(changed, signers); err == nil {
				t.Errorf("%s: Verify() accepts a changed statement of size=%d", name, len(changed))
			}
		}
		if verified, err := new(Network).Verify(signed, Signers{}); err != nil || !bytes.Equal(verified, statement) {
			t.Errorf("%s: without TLS, Verify() = %q, %v; expected the statement", name, verified, err)
		}
	}
}

func TestRenewedSignatureOutlivesAuthority(t *testing.T) {
	_, openOld := newSigningAuthority(t)
	_, open := newSigningAuthority(t)
	signed, err := openOld("c1").Sign([]byte("epoch=7"))
	if err != nil {
		t.Fatal(err)
	}
	renewed, renewErr := open("c2").RenewSignature(signed)
	if statement, err := open("voter").Verify(renewed, Signers{Identities: []string{"c2"}}); string(statement) != "epoch=7" {
		t.Errorf("the renewed statement=%q has error=%v; expected the original", statement, errors.Join(renewErr, err))
	}
	if again, err := open("c3").RenewSignature(renewed); again != nil || err != nil {
		t.Errorf("RenewSignature() has length=%d and error=%v under the same authority; expected nil", len(again), err)
	}
}
