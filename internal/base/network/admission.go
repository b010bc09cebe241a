package network

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"math"
	"net"
	"slices"
)

// Certificate holds what an Admission judges. The zero value stands for no certificate.
type Certificate struct {
	// KeyID is a digest of the public key.
	KeyID string `json:"certificate_key_id,omitempty"`
	// NotBefore is the Unix time from which the certificate is valid. An authority may give all its certificates the same one.
	NotBefore int64 `json:"certificate_issue_time,omitempty"`
}

// Admission says which certificates of one identity are valid. The zero value accepts all.
type Admission struct {
	// KeyIDs, unless empty, lists the only valid keys.
	KeyIDs []string
	// MinNotBefore decides if KeyIDs is empty, as in a layout that format version 4 wrote.
	MinNotBefore int64
}

// Accepts reports whether certificate is valid.
func (a Admission) Accepts(certificate Certificate) bool {
	if len(a.KeyIDs) > 0 && certificate.KeyID != "" {
		return slices.Contains(a.KeyIDs, certificate.KeyID)
	}
	return certificate.NotBefore >= a.MinNotBefore
}

func describeCertificate(leaf *x509.Certificate) Certificate {
	digest := sha256.Sum256(leaf.RawSubjectPublicKeyInfo)
	return Certificate{hex.EncodeToString(digest[:16]), leaf.NotBefore.Unix()}
}

// GetCertificate describes the other end's verified certificate.
func GetCertificate(state tls.ConnectionState) Certificate {
	if len(state.VerifiedChains) == 0 {
		return Certificate{}
	}
	return describeCertificate(state.VerifiedChains[0][0])
}

// GetPeerCertificate is GetCertificate for a connection whose handshake is complete.
// Without TLS nothing can be revoked, and every Admission accepts the result.
func GetPeerCertificate(connection net.Conn) Certificate {
	if secured, hasTLS := connection.(interface{ ConnectionState() tls.ConnectionState }); hasTLS {
		return GetCertificate(secured.ConnectionState())
	}
	return Certificate{NotBefore: math.MaxInt64}
}

// GetOwnCertificate returns what GetCertificate gives other processes for a new connection of this one.
func (n *Network) GetOwnCertificate() Certificate {
	if n.credentials == nil {
		return Certificate{}
	}
	return describeCertificate(n.credentials.load().certificate.Leaf)
}
