package devcluster

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// GetAuthority returns the authority of the cluster in clusterDirectory, if it uses TLS.
func GetAuthority(clusterDirectory string) certificates.Authority {
	return certificates.Authority(filepath.Join(clusterDirectory, "certs"))
}

var adminIdentity = certificates.Identity{Role: certificates.RoleClient, Name: cutlinev1.AdminPrincipal}

// GetAdminFiles returns the files of the built-in administrator; they are zero without TLS.
func (c *Cluster) GetAdminFiles() certificates.Files {
	if !c.config.UsesTLS {
		return certificates.Files{}
	}
	return GetAuthority(c.config.Directory).GetFiles(adminIdentity)
}

// issueCertificates creates the authority unless it exists, and renews the certificates of the administrator and of nodes.
func (c *Cluster) issueCertificates(nodes []Node) error {
	if !c.config.UsesTLS {
		return nil
	}
	authority, identities := GetAuthority(c.config.Directory), []certificates.Identity{adminIdentity}
	if _, err := authority.Create(certificates.DefaultAuthorityLifetime); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	for _, node := range nodes {
		identities = append(identities, certificates.Identity{Role: certificates.RoleNode, Name: node.Name})
	}
	for _, identity := range identities {
		if identity == adminIdentity && len(nodes) < len(c.nodes) {
			// Clients are using these files.
			continue
		}
		if _, err := authority.Issue(identity, nil, certificates.DefaultLifetime); err != nil {
			return err
		}
	}
	return nil
}

// bindAdminCertificate makes the certificate of the administrator name the cluster, as a restore requires.
func (c *Cluster) bindAdminCertificate(ctx context.Context) error {
	clusterID, err := provision.FetchClusterID(ctx, c.ListEndpoints(), c.GetAdminFiles(), 0)
	if err != nil {
		return err
	}
	authority := GetAuthority(c.config.Directory)
	if err := authority.SetClusterID(adminIdentity, clusterID); err != nil {
		return err
	}
	_, err = authority.Issue(adminIdentity, nil, certificates.DefaultLifetime)
	return err
}

func listSecurityArguments(config Config, node Node) []string {
	if !config.UsesTLS {
		return []string{"--insecure"}
	}
	files := GetAuthority(config.Directory).GetFiles(certificates.Identity{Role: certificates.RoleNode, Name: node.Name})
	return []string{"--tls-ca", files.CAFile, "--tls-cert", files.CertFile, "--tls-key", files.KeyFile}
}

// listNodeEnvironment omits the variables that name the TLS files of a client.
func listNodeEnvironment() []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "CUTLINE_TLS_") })
}
