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
	authority := GetAuthority(c.config.Directory)
	if _, err := authority.Create(certificates.DefaultAuthorityLifetime); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	// While a node is added, clients are using the files of the administrator.
	if len(nodes) == len(c.nodes) {
		if _, err := authority.Issue(adminIdentity, nil, certificates.DefaultLifetime); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		var hosts []string
		if node.host.Address != "" {
			hosts = []string{node.host.Address}
		}
		if _, err := authority.Issue(certificates.Identity{Role: certificates.RoleNode, Name: node.Name}, hosts, certificates.DefaultLifetime); err != nil {
			return err
		}
	}
	return nil
}

// bindAdminCertificate makes the certificate of the administrator name the cluster, as a restore and a client outside loopback require.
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
	return listTLSArguments(GetAuthority(config.Directory).GetFiles(certificates.Identity{Role: certificates.RoleNode, Name: node.Name}))
}

func listTLSArguments(files certificates.Files) []string {
	return []string{"--tls-ca", files.CAFile, "--tls-cert", files.CertFile, "--tls-key", files.KeyFile}
}

// listNodeEnvironment omits the variables that name the TLS files of a client.
func listNodeEnvironment() []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "CUTLINE_TLS_") })
}
