package network

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"time"
)

const (
	authorityValidity   = 10 * 365 * 24 * time.Hour
	certificateValidity = 365 * 24 * time.Hour
	// maxClockSkew backdates certificates for hosts whose clocks are behind.
	maxClockSkew = time.Hour
)

// Authority issues the certificates of one cluster into its TLS directory.
type Authority struct {
	tlsDirectory string
	signer       tls.Certificate
}

// OpenAuthority loads the authority in tlsDirectory, and creates it first if the
// directory has no ca.crt.
func OpenAuthority(tlsDirectory, clusterID string) (*Authority, error) {
	files := NewFiles(tlsDirectory, authorityIdentity)
	if _, err := os.Stat(files.Certificate); errors.Is(err, fs.ErrNotExist) {
		if err := os.MkdirAll(tlsDirectory, 0o700); err != nil {
			return nil, err
		}
		template := newTemplate("Cascade "+clusterID, authorityValidity)
		template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
		if err := writeCertificate(files, template, nil); err != nil {
			return nil, fmt.Errorf("create certificate authority in %s: %w", tlsDirectory, err)
		}
	}
	signer, err := loadSigner(files)
	if err != nil {
		return nil, fmt.Errorf("load certificate authority from %s: %w", tlsDirectory, err)
	}
	return &Authority{tlsDirectory, signer}, nil
}

// loadSigner returns the authority's key with its certificate. While the authority
// is being replaced, the file holds another one's too, in either order.
func loadSigner(files Files) (signer tls.Certificate, err error) {
	certificates, certificateErr := readAuthorities(files.Certificate)
	key, keyErr := os.ReadFile(files.Key)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return signer, err
	}
	for _, certificate := range certificates {
		if signer, err = tls.X509KeyPair(encodeCertificate(certificate.Raw), key); err == nil {
			break
		}
	}
	return signer, err
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// Issue writes a new key and certificate for identity, valid for the given host
// names and IP addresses, in place of any existing ones. units are its organizational units.
func (a *Authority) Issue(identity string, hosts []string, units ...string) error {
	template := newTemplate(identity, certificateValidity)
	template.Subject.OrganizationalUnit = units
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	if err := writeCertificate(NewFiles(a.tlsDirectory, identity), template, &a.signer); err != nil {
		return fmt.Errorf("issue certificate for id=%s: %w", identity, err)
	}
	return nil
}

// HasIssued reports whether identity has a certificate from this authority that
// is valid for every host at the given time.
func (a *Authority) HasIssued(identity string, hosts []string, validAt time.Time) bool {
	current, err := NewFiles(a.tlsDirectory, identity).parse()
	if err != nil {
		return false
	}
	leaf := current.certificate.Leaf
	isUncovered := func(host string) bool { return leaf.VerifyHostname(host) != nil }
	return leaf.CheckSignatureFrom(a.signer.Leaf) == nil && leaf.NotAfter.After(validAt) && !slices.ContainsFunc(hosts, isUncovered)
}

func newTemplate(commonName string, validity time.Duration) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             time.Now().Add(-maxClockSkew),
		NotAfter:              time.Now().Add(validity),
		BasicConstraintsValid: true,
	}
}

// writeCertificate signs template for a new key. A nil signer self-signs it.
func writeCertificate(files Files, template *x509.Certificate, signer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.WriteFile(files.Key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600); err != nil {
		return err
	}
	return os.WriteFile(files.Certificate, encodeCertificate(certificateDER), 0o644)
}
