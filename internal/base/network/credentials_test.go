package network

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"testing"
	"time"
)

func TestExpiryCoversIntermediateCertificate(t *testing.T) {
	root := createAuthority(t)
	intermediateFiles, template := NewFiles(t.TempDir(), "intermediate"), newTemplate("intermediate", time.Hour)
	template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
	requireNoError(t, writeCertificate(intermediateFiles, template, &root.signer))
	intermediate, err := tls.LoadX509KeyPair(intermediateFiles.Certificate, intermediateFiles.Key)
	requireNoError(t, err)
	requireNoError(t, (&Authority{root.tlsDirectory, intermediate}).Issue("node", loopbackHosts))
	files := NewFiles(root.tlsDirectory, "node")
	leaf, err := os.ReadFile(files.Certificate)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(files.Certificate, append(leaf, encodeCertificate(intermediate.Leaf.Raw)...), 0o600))

	actual, err := files.parse()
	requireNoError(t, err)
	if expected := (Expiry{intermediate.Leaf.NotAfter, root.signer.Leaf.NotAfter}); actual.expiry != expected {
		t.Errorf("expiry=%+v, expected %+v", actual.expiry, expected)
	}
}

func TestAdmissionIgnoresStartTimeOnceItNamesKeys(t *testing.T) {
	admission := Admission{KeyIDs: []string{"admitted"}, MinNotBefore: 10}
	for notBefore := int64(9); notBefore <= 11; notBefore++ {
		if !admission.Accepts(Certificate{"admitted", notBefore}) || admission.Accepts(Certificate{"revoked", notBefore}) {
			t.Errorf("with not_before=%d, expected that only the admitted key is accepted", notBefore)
		}
		if actual := (Admission{MinNotBefore: 10}).Accepts(Certificate{"any", notBefore}); actual != (notBefore >= 10) {
			t.Errorf("without keys, not_before=%d has is_accepted=%t", notBefore, actual)
		}
	}
}
