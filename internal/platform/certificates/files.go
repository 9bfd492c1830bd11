package certificates

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"
)

const (
	maxFileBytes         = 1 << 20
	certificateBlockType = "CERTIFICATE"
	byteOrderMark        = "\ufeff"
)

// Files names the PEM files of one node or client. The zero value means no TLS.
type Files struct {
	// CAFile holds the certificates of all trusted authorities.
	CAFile string
	// CertFile holds the certificate, followed by any intermediate ones.
	CertFile string
	KeyFile  string
}

// IsSet reports whether f names any file.
func (f Files) IsSet() bool { return f != Files{} }

// fileContents holds the contents of Files.
type fileContents struct{ authorities, certificate, key string }

func (f Files) readContents() (contents fileContents, err error) {
	if f.CAFile == "" || f.CertFile == "" || f.KeyFile == "" {
		return contents, fmt.Errorf("TLS needs three files, but the authority is %q, the certificate %q and the key %q", f.CAFile, f.CertFile, f.KeyFile)
	}
	var errs [3]error
	contents.authorities, errs[0] = readFile(f.CAFile)
	contents.certificate, errs[1] = readFile(f.CertFile)
	contents.key, errs[2] = readFile(f.KeyFile)
	return contents, errors.Join(errs[:]...)
}

func readFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	content, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if len(content) > maxFileBytes {
		err = fmt.Errorf("%s has more than %d bytes", path, maxFileBytes)
	}
	return string(bytes.TrimPrefix(content, []byte(byteOrderMark))), errors.Join(err, file.Close())
}

// parseCertificates rejects a file that is cut off within a certificate, which package pem skips.
func parseCertificates(path, content string) ([]*x509.Certificate, error) {
	var certificates []*x509.Certificate
	block, rest := pem.Decode([]byte(content))
	for ; block != nil; block, rest = pem.Decode(rest) {
		if block.Type != certificateBlockType {
			continue
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		certificates = append(certificates, certificate)
	}
	if len(certificates) == 0 {
		return nil, fmt.Errorf("%s has no complete certificate in PEM format, as ASCII or UTF-8 text", path)
	}
	if bytes.HasPrefix(bytes.TrimSpace(rest), []byte("-")) || bytes.Contains(rest, []byte("-----")) {
		return nil, fmt.Errorf("%s ends within a PEM block", path)
	}
	return certificates, nil
}

func newPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

// credentials is one consistent version of Files. It is immutable.
type credentials struct {
	contents    fileContents
	identity    Identity
	certificate tls.Certificate
	authorities []*x509.Certificate
	pool        *x509.CertPool
	generations generationTable
	// chains lead from certificate to an authority.
	chains [][]*x509.Certificate
	// replaced is closed once a newer version is in use.
	replaced chan struct{}
}

// parseContents accepts only a certificate that matches its key and that its own
// authorities accept now.
func (f Files) parseContents(contents fileContents) (parsed *credentials, err error) {
	parsed = &credentials{contents: contents, replaced: make(chan struct{})}
	if parsed.authorities, err = parseCertificates(f.CAFile, contents.authorities); err != nil {
		return nil, err
	}
	if parsed.generations, err = parseGenerations(f.CAFile, contents.authorities); err != nil {
		return nil, err
	}
	parsed.pool = newPool(parsed.authorities)
	chain, err := parseCertificates(f.CertFile, contents.certificate)
	if err != nil {
		return nil, err
	}
	if parsed.certificate, err = tls.X509KeyPair([]byte(contents.certificate), []byte(contents.key)); err != nil {
		return nil, fmt.Errorf("%s and %s: %w", f.CertFile, f.KeyFile, err)
	}
	if parsed.identity, err = parseIdentity(chain[0]); err != nil {
		return nil, fmt.Errorf("%s: %w", f.CertFile, err)
	}
	usages := []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if parsed.identity.Role == RoleNode {
		usages = append(usages, x509.ExtKeyUsageServerAuth)
	}
	for _, usage := range usages {
		parsed.chains, err = chain[0].Verify(x509.VerifyOptions{Roots: parsed.pool, Intermediates: newPool(chain[1:]), KeyUsages: []x509.ExtKeyUsage{usage}})
		if err != nil {
			return nil, fmt.Errorf("%s is not valid under %s: %w", f.CertFile, f.CAFile, err)
		}
	}
	return parsed, nil
}

// getExpiry returns when the last of chains that ends at a trusted authority expires, or the
// zero time if there is no such chain or its generation is revoked.
func (c *credentials) getExpiry(chains [][]*x509.Certificate) (expiry time.Time) {
	for _, chain := range chains {
		isTrusted := slices.ContainsFunc(c.authorities, func(authority *x509.Certificate) bool {
			return bytes.Equal(authority.RawSubjectPublicKeyInfo, chain[len(chain)-1].RawSubjectPublicKeyInfo)
		})
		first := slices.MinFunc(chain, func(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) })
		if isTrusted && first.NotAfter.After(expiry) && c.generations.checkCertificate(chain[0]) == nil {
			expiry = first.NotAfter
		}
	}
	return expiry
}
