package network

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"fmt"
	"slices"
	"time"
)

// signatureContext precedes every signed message, so that no TLS handshake can yield its signature.
const signatureContext = "Cascade signed statement 1\x00"

// ControllerUnit is the organizational unit in a controller's certificate.
const ControllerUnit = "controller"

// Signers says whose signature counts.
type Signers struct {
	Identities []string
	// Unit, unless empty, admits each certificate with that organizational unit too.
	Unit string
}

// signedStatement is encoded in DER. Without TLS it has neither Chain nor Signature.
type signedStatement struct {
	Content statementContent
	// Chain holds the signer's certificate, and then any intermediate ones.
	Chain     [][]byte
	Signature []byte
}

type statementContent struct {
	// SignedAt is a Unix time.
	SignedAt  int64
	Statement []byte
}

// signatureAlgorithms gives the algorithm for each kind of key.
var signatureAlgorithms = map[x509.PublicKeyAlgorithm]struct {
	algorithm x509.SignatureAlgorithm
	hash      crypto.Hash
}{
	x509.ECDSA:   {x509.ECDSAWithSHA256, crypto.SHA256},
	x509.RSA:     {x509.SHA256WithRSA, crypto.SHA256},
	x509.Ed25519: {x509.PureEd25519, 0},
}

func (c statementContent) buildMessage() []byte {
	return append(fmt.Appendf(nil, "%s%d\x00", signatureContext, c.SignedAt), c.Statement...)
}

// Sign returns statement with this process's certificate and signature, so that any other process can pass it on.
func (n *Network) Sign(statement []byte) (signed []byte, err error) {
	envelope := signedStatement{Content: statementContent{time.Now().Unix(), statement}}
	if n.credentials != nil {
		certificate := n.credentials.load().certificate
		hash := signatureAlgorithms[certificate.Leaf.PublicKeyAlgorithm].hash
		envelope.Chain = certificate.Certificate
		if envelope.Signature, err = crypto.SignMessage(certificate.PrivateKey.(crypto.Signer), rand.Reader, envelope.Content.buildMessage(), hash); err != nil {
			return nil, fmt.Errorf("sign a statement with the key of identity=%s: %w", certificate.Leaf.Subject.CommonName, err)
		}
	}
	return asn1.Marshal(envelope)
}

// RenewSignature returns the statement in signed with this process's signature, or nil if the same authority has issued both
// certificates. It does not verify signed, which must come from where only a controller can write.
func (n *Network) RenewSignature(signed []byte) ([]byte, error) {
	if n.credentials == nil || len(signed) == 0 {
		return nil, nil
	}
	envelope, err := decodeStatement(signed)
	if err != nil {
		return nil, err
	}
	if own := n.credentials.load().certificate.Leaf; len(envelope.Chain) > 0 {
		signer, err := x509.ParseCertificate(envelope.Chain[0])
		if err == nil && bytes.Equal(signer.RawIssuer, own.RawIssuer) && bytes.Equal(signer.AuthorityKeyId, own.AuthorityKeyId) {
			return nil, nil
		}
	}
	return n.Sign(envelope.Content.Statement)
}

func decodeStatement(signed []byte) (envelope signedStatement, err error) {
	if _, err := asn1.Unmarshal(signed, &envelope); err != nil {
		return envelope, fmt.Errorf("decode a signed statement: %w", err)
	}
	return envelope, nil
}

// Verify returns the statement in a result of Sign if one of signers has signed it, with a certificate
// that was valid then. Without TLS no process has an identity, and Verify accepts every statement.
func (n *Network) Verify(signed []byte, signers Signers) (statement []byte, err error) {
	envelope, err := decodeStatement(signed)
	if err != nil {
		return nil, err
	}
	if n.credentials != nil {
		if err := envelope.verify(n.credentials.load().authorities, signers); err != nil {
			return nil, fmt.Errorf("verify a signed statement: %w", err)
		}
	}
	return envelope.Content.Statement, nil
}

func (s signedStatement) verify(authorities *x509.CertPool, signers Signers) error {
	chain, err := x509.ParseCertificates(bytes.Join(s.Chain, nil))
	if err != nil {
		return err
	} else if len(chain) == 0 {
		return errors.New("it has no certificate")
	}
	leaf := chain[0]
	isInUnit := signers.Unit != "" && slices.Contains(leaf.Subject.OrganizationalUnit, signers.Unit)
	if identity := leaf.Subject.CommonName; !isInUnit && !slices.Contains(signers.Identities, identity) {
		return fmt.Errorf("it has the certificate of identity=%.128q; expected one of %q", identity, signers.Identities)
	}
	if _, err := leaf.Verify(x509.VerifyOptions{Roots: authorities, Intermediates: newPool(chain[1:]), CurrentTime: time.Unix(s.Content.SignedAt, 0)}); err != nil {
		return err
	}
	return leaf.CheckSignature(signatureAlgorithms[leaf.PublicKeyAlgorithm].algorithm, s.Content.buildMessage(), s.Signature)
}
