package certificates

import (
	"crypto"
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
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

// The default lifetimes of certificates.
const (
	DefaultAuthorityLifetime = 10 * 365 * 24 * time.Hour
	DefaultLifetime          = 365 * 24 * time.Hour
)

// backdating makes a new certificate valid on a machine whose clock is behind.
const backdating = time.Hour

var hostPattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// Authority is the path of a directory with the key of an authority, the list of trusted
// authorities, and the certificates that were issued there.
type Authority string

// GetCAFile returns the path of the list of trusted authorities.
func (a Authority) GetCAFile() string { return filepath.Join(string(a), "ca.crt") }

func (a Authority) getKeyFile() string { return filepath.Join(string(a), "ca.key") }

// GetFiles returns the paths that Issue writes for identity.
func (a Authority) GetFiles(identity Identity) Files {
	stem := filepath.Join(string(a), strings.TrimPrefix(string(identity.Role), "cutline-")+"-"+identity.Name)
	return Files{CAFile: a.GetCAFile(), CertFile: stem + ".crt", KeyFile: stem + ".key"}
}

// Create creates the authority. Its error wraps fs.ErrExist if there already is one.
func (a Authority) Create(lifetime time.Duration) (*x509.Certificate, error) {
	for _, path := range []string{a.GetCAFile(), a.getKeyFile()} {
		if _, err := os.Stat(path); err == nil {
			return nil, fmt.Errorf("%s: %w", path, fs.ErrExist)
		}
	}
	if err := durable.CreateDirectory(filesystem.System, string(a)); err != nil {
		return nil, err
	}
	return a.addAuthority(nil, nil, lifetime)
}

// Rotate creates an authority that signs from now on. The previous ones stay trusted.
func (a Authority) Rotate(lifetime time.Duration) (*x509.Certificate, error) {
	trusted, generations, err := a.readTrusted()
	if err != nil {
		return nil, err
	}
	return a.addAuthority(trusted, generations, lifetime)
}

// RemovePrevious leaves only the signing authority in the list, and returns it.
func (a Authority) RemovePrevious() (*x509.Certificate, error) {
	signer, _, err := a.loadSigner()
	if err != nil {
		return nil, err
	}
	_, generations, err := a.readTrusted()
	if err != nil {
		return nil, err
	}
	return signer, a.writeTrusted(generations, signer)
}

func (a Authority) writeTrusted(generations generationTable, trusted ...*x509.Certificate) error {
	content := generations.encodeAuthorities(trusted...)
	if len(content) > maxFileBytes {
		return fmt.Errorf("%s would have more than %d bytes", a.GetCAFile(), maxFileBytes)
	}
	return replaceFile(a.GetCAFile(), content, 0o644)
}

func (a Authority) addAuthority(trusted []*x509.Certificate, generations generationTable, lifetime time.Duration) (*x509.Certificate, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Cutline authority " + rand.Text()[:8]}, KeyUsage: x509.KeyUsageCertSign,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	created, key, err := signTemplate(template, lifetime, nil, nil)
	if err != nil {
		return nil, err
	}
	// After a failure between the two files, the previous key still has its certificate.
	if err := a.writeTrusted(generations, append(trusted, created)...); err != nil {
		return nil, err
	}
	return created, replaceFile(a.getKeyFile(), key, 0o600)
}

// IssueOptions holds the optional settings of a certificate.
type IssueOptions struct {
	// RevokesPrevious records in the list of authorities that all earlier certificates of the identity are revoked.
	RevokesPrevious bool
}

// Issue creates or replaces the certificate and the key of identity. The certificate of a
// node is valid for hosts and for loopback.
func (a Authority) Issue(identity Identity, hosts []string, lifetime time.Duration) (*x509.Certificate, error) {
	return a.IssueWithOptions(identity, hosts, lifetime, IssueOptions{})
}

// IssueWithOptions is Issue with options.
func (a Authority) IssueWithOptions(
	identity Identity, hosts []string, lifetime time.Duration, options IssueOptions,
) (*x509.Certificate, error) {
	if err := cutlinev1.ValidatePrincipal(identity.Name); err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: identity.Name, OrganizationalUnit: []string{string(identity.Role)}},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}, BasicConstraintsValid: true,
	}
	clusterURIs, err := a.readClusterURIs(identity)
	if err != nil {
		return nil, err
	}
	template.URIs = clusterURIs
	if identity.Role == RoleNode {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		incarnation, err := a.readIncarnation(identity.Name)
		if err != nil {
			return nil, err
		}
		template.URIs = append(template.URIs, encodeStatedNumber(issueTimePrefix, incarnation))
		for _, host := range slices.Compact(slices.Sorted(slices.Values(append([]string{"localhost", "127.0.0.1", "::1"}, hosts...)))) {
			if address := net.ParseIP(host); address != nil {
				template.IPAddresses = append(template.IPAddresses, address)
			} else if hostPattern.MatchString(host) {
				template.DNSNames = append(template.DNSNames, host)
				if !strings.HasPrefix(host, "*") {
					template.DNSNames = append(template.DNSNames, "*."+cutlinev1.NamespaceHostLabel+"."+host)
				}
			} else {
				return nil, fmt.Errorf("host %.100q is neither an IP address nor a DNS name; it must not have a port", host)
			}
		}
	}
	trusted, generations, err := a.readTrusted()
	if err != nil {
		return nil, err
	}
	if options.RevokesPrevious {
		generations[identity]++
	}
	if generations[identity] > 0 {
		template.URIs = append(template.URIs, encodeStatedNumber(generationPrefix, generations[identity]))
	}
	signer, signerKey, err := a.loadSigner()
	if err != nil {
		return nil, err
	}
	created, key, err := signTemplate(template, lifetime, signer, signerKey)
	if err != nil {
		return nil, err
	}
	// The list is first, so that no certificate has a generation that the next revocation would spare.
	if options.RevokesPrevious {
		if err := a.writeTrusted(generations, trusted...); err != nil {
			return nil, err
		}
	}
	files := a.GetFiles(identity)
	if err := replaceFile(files.KeyFile, key, 0o600); err != nil {
		return nil, err
	}
	return created, replaceFile(files.CertFile, encodeCertificates(created), 0o644)
}

func (a Authority) readTrusted() ([]*x509.Certificate, generationTable, error) {
	content, err := readFile(a.GetCAFile())
	if err != nil {
		return nil, nil, fmt.Errorf("%w (`cutline certs ca` creates an authority)", err)
	}
	trusted, certificateErr := parseCertificates(a.GetCAFile(), content)
	generations, generationErr := parseGenerations(a.GetCAFile(), content)
	return trusted, generations, errors.Join(certificateErr, generationErr)
}

// loadSigner returns the key of the authority, and the trusted certificate that matches it.
func (a Authority) loadSigner() (*x509.Certificate, crypto.PrivateKey, error) {
	trusted, _, err := a.readTrusted()
	if err != nil {
		return nil, nil, err
	}
	key, err := readFile(a.getKeyFile())
	if err != nil {
		return nil, nil, err
	}
	for _, candidate := range trusted {
		var pair tls.Certificate
		if pair, err = tls.X509KeyPair(encodeCertificates(candidate), []byte(key)); err == nil {
			return candidate, pair.PrivateKey, nil
		}
	}
	return nil, nil, fmt.Errorf("%s and %s: %w", a.GetCAFile(), a.getKeyFile(), err)
}

// signTemplate returns a certificate, which does not outlive signer, and its new key in PEM
// format. With a nil signer the certificate signs itself.
func signTemplate(template *x509.Certificate, lifetime time.Duration, signer *x509.Certificate, signerKey crypto.PrivateKey) (*x509.Certificate, []byte, error) {
	if lifetime <= 0 {
		return nil, nil, fmt.Errorf("the lifetime is %v; it must be positive", lifetime)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-backdating), now.Add(lifetime)
	switch {
	case signer == nil:
		signer, signerKey = template, key
	case signer.NotAfter.Before(now):
		return nil, nil, fmt.Errorf("the authority expired at %s; rotate it", signer.NotAfter.Format(time.RFC3339))
	case signer.NotAfter.Before(template.NotAfter):
		template.NotAfter = signer.NotAfter
	}
	encoded, signErr := x509.CreateCertificate(rand.Reader, template, signer, key.Public(), signerKey)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(signErr, keyErr); err != nil {
		return nil, nil, err
	}
	created, err := x509.ParseCertificate(encoded)
	return created, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), err
}

func encodeCertificates(certificates ...*x509.Certificate) (encoded []byte) {
	for _, certificate := range certificates {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: certificate.Raw})...)
	}
	return encoded
}

// replaceFile replaces path atomically. Nobody else can read the content before it has mode.
func replaceFile(path string, content []byte, mode fs.FileMode) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".certs-*")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return durable.SyncDirectory(filesystem.System, filepath.Dir(path))
}
