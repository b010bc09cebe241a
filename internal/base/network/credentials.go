package network

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

const (
	// BackupIdentity names the certificate that reads nodes' snapshots and logs.
	BackupIdentity = "backup"
	// AdminIdentity names the certificate that also reads their profiles and excluded transactions.
	AdminIdentity = "admin"
	// authorityIdentity names the certificate and key of the cluster's authority.
	authorityIdentity = "ca"
)

// Files are the paths of one identity's PEM files.
type Files struct {
	Authority   string
	Certificate string
	Key         string
}

// NewFiles returns the paths of identity's files in tlsDirectory.
func NewFiles(tlsDirectory, identity string) Files {
	return Files{
		Authority:   filepath.Join(tlsDirectory, authorityIdentity+".crt"),
		Certificate: filepath.Join(tlsDirectory, identity+".crt"),
		Key:         filepath.Join(tlsDirectory, identity+".key"),
	}
}

// readAuthorities returns the certificates in the PEM file at path, at least one.
func readAuthorities(path string) (certificates []*x509.Certificate, err error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("load certificate authority: %w", err)
	}
	for block, rest := pem.Decode(contents); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			certificates = append(certificates, certificate)
		}
	}
	if len(certificates) == 0 {
		return nil, fmt.Errorf("load certificate authority: %s holds no PEM certificate", path)
	}
	return certificates, nil
}

// LoadAuthorities reads the trusted certificates in the PEM file at path.
func LoadAuthorities(path string) (*x509.CertPool, error) {
	certificates, err := readAuthorities(path)
	return newPool(certificates), err
}

func newPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

type credentials struct {
	certificate tls.Certificate
	authorities *x509.CertPool
	expiry      Expiry
}

// fileVersion changes whenever a file is rewritten.
type fileVersion struct{ modifiedAt, size int64 }

// credentialStore caches the parsed files, and reloads them at the first
// handshake after one of them has changed.
type credentialStore struct {
	files  Files
	logger *slog.Logger

	mutex sync.Mutex
	// versions are those of current, and failedVersions those of the last logged failure.
	versions, failedVersions [3]fileVersion
	current                  *credentials
}

func newCredentialStore(files Files, logger *slog.Logger) (*credentialStore, error) {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	store := &credentialStore{files: files, logger: logger, versions: files.readVersions()}
	var err error
	store.current, err = files.parse()
	return store, err
}

// load returns the newest valid credentials. Invalid files, such as a new
// certificate whose key has not arrived yet, leave the previous ones in use.
func (s *credentialStore) load() *credentials {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	versions := s.files.readVersions()
	if versions == s.versions {
		return s.current
	}
	// A failure is retried, because its cause, such as a permission, can end without a new version.
	reloaded, err := s.files.parse()
	if err != nil {
		if versions != s.failedVersions {
			s.logger.Warn("keeping the previous certificate", "error", err)
		}
		s.failedVersions = versions
		return s.current
	}
	s.versions, s.current = versions, reloaded
	s.logger.Info("reloaded certificate", "path", s.files.Certificate, "not_after", reloaded.certificate.Leaf.NotAfter)
	return s.current
}

func (f Files) readVersions() (versions [3]fileVersion) {
	for index, path := range []string{f.Authority, f.Certificate, f.Key} {
		if info, err := os.Stat(path); err == nil {
			versions[index] = fileVersion{info.ModTime().UnixNano(), info.Size()}
		}
	}
	return versions
}

func (f Files) parse() (*credentials, error) {
	authorities, err := readAuthorities(f.Authority)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.LoadX509KeyPair(f.Certificate, f.Key)
	if err != nil {
		return nil, fmt.Errorf("load certificate=%s with key=%s: %w", f.Certificate, f.Key, err)
	}
	identity := strings.TrimSuffix(filepath.Base(f.Certificate), ".crt")
	if name := certificate.Leaf.Subject.CommonName; name != identity {
		return nil, fmt.Errorf("certificate=%s has common_name=%q; expected %q, from which other processes derive its permissions", f.Certificate, name, identity)
	}
	expiry, err := findExpiry(certificate, authorities)
	if err != nil {
		return nil, fmt.Errorf("load certificate=%s: %w", f.Certificate, err)
	}
	return &credentials{certificate, newPool(authorities), expiry}, nil
}

// findExpiry covers every certificate that the other end verifies: those of the chain, and the one of authorities that signed it.
// If none did, it takes the one that expires first.
func findExpiry(chain tls.Certificate, authorities []*x509.Certificate) (Expiry, error) {
	expiry := Expiry{Certificate: chain.Leaf.NotAfter}
	for _, encoded := range chain.Certificate {
		certificate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return Expiry{}, err
		}
		if certificate.NotAfter.Before(expiry.Certificate) {
			expiry.Certificate = certificate.NotAfter
		}
		for _, authority := range authorities {
			if certificate.CheckSignatureFrom(authority) == nil && authority.NotAfter.After(expiry.Authority) {
				expiry.Authority = authority.NotAfter
			}
		}
	}
	if expiry.Authority.IsZero() {
		expiry.Authority = slices.MinFunc(authorities, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	}
	return expiry, nil
}
