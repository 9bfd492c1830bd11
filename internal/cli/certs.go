package cli

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/certificates"
)

func newCertsCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "certs", Short: "Create an authority, and the certificates of nodes and clients"}
	authority := new(certificates.Authority)
	command.PersistentFlags().StringVar((*string)(authority), "dir", "certs", "`DIRECTORY` of the authority and the files that it issues")
	command.AddCommand(newAuthorityCommand(options, authority),
		newIssueCommand(options, authority, certificates.RoleNode, &cobra.Command{
			Use: "node NAME --host HOST,...", Short: "Create or renew node-NAME.crt and node-NAME.key",
			Example: "  cutline certs node eu-1 --host eu-1.example.com,10.0.0.1",
		}),
		newIssueCommand(options, authority, certificates.RoleClient, &cobra.Command{
			Use: "client NAME", Short: "Create or renew client-NAME.crt and client-NAME.key",
			Long: `Create or renew client-NAME.crt and client-NAME.key. NAME is the principal.

The principal "admin" may do everything. Any other may do nothing until it has a grant.`,
			Example: "  cutline certs client admin",
		}))
	return command
}

func newAuthorityCommand(options *globalOptions, authority *certificates.Authority) *cobra.Command {
	command := &cobra.Command{
		Use: "ca [--rotate | --remove-previous]", Short: "Create or rotate the authority: ca.crt and ca.key", Args: cobra.ExactArgs(0),
		Long: `Create or rotate the authority: ca.crt and ca.key. Nodes and clients need only ca.crt.

To rotate it, finish each step on all nodes and clients before the next:
  1. Run "certs ca --rotate", and distribute ca.crt.
  2. Renew every certificate, and distribute them.
  3. Run "certs ca --remove-previous", and distribute ca.crt.`,
	}
	flags := command.Flags()
	isRotating := flags.Bool("rotate", false, "add a new authority that signs from now on")
	isRemoving := flags.Bool("remove-previous", false, "remove all authorities from ca.crt but the one that signs")
	lifetime := flags.Duration("lifetime", certificates.DefaultAuthorityLifetime, "how long the new authority is valid")
	command.MarkFlagsMutuallyExclusive("rotate", "remove-previous")
	command.RunE = func(*cobra.Command, []string) (err error) {
		var signer *x509.Certificate
		switch {
		case *isRotating:
			signer, err = authority.Rotate(*lifetime)
		case *isRemoving:
			signer, err = authority.RemovePrevious()
		default:
			signer, err = authority.Create(*lifetime)
		}
		if errors.Is(err, fs.ErrExist) {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, "%v; nothing was changed (--rotate replaces the authority)", err)
		} else if err != nil {
			return newUsageError("%v", err)
		}
		return options.printCertificate(object{{"ca_file", authority.GetCAFile()}}, authority.GetCAFile(), signer)
	}
	return command
}

func newIssueCommand(options *globalOptions, authority *certificates.Authority, role certificates.Role, command *cobra.Command) *cobra.Command {
	var hosts []string
	var incarnation int64
	if role == certificates.RoleNode {
		command.Flags().StringSliceVar(&hosts, "host", nil, "every DNS name or IP address under which the node is reached, besides loopback")
		command.Flags().Int64Var(&incarnation, "incarnation", 0,
			"the `NUMBER` that the cluster requires after a decommission of NAME; renewals keep it")
	}
	lifetime := command.Flags().Duration("lifetime", certificates.DefaultLifetime, "how long the certificate is valid")
	revokesPrevious := command.Flags().Bool("revoke-previous", false,
		"revoke all earlier certificates of NAME in ca.crt, which you must then copy to every node")
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		identity := certificates.Identity{Role: role, Name: arguments[0]}
		if command.Flags().Changed("incarnation") {
			if err := authority.SetIncarnation(identity.Name, incarnation); err != nil {
				return newUsageError("%v", err)
			}
		}
		// $CUTLINE_CLUSTER_ID names the cluster of other commands, which need not be that of the holder.
		if command.Flags().Changed("cluster-id") {
			if err := authority.SetClusterID(identity, options.clusterID); err != nil {
				return newUsageError("%v", err)
			}
		}
		settings := certificates.IssueOptions{RevokesPrevious: *revokesPrevious}
		issued, err := authority.IssueWithOptions(identity, hosts, *lifetime, settings)
		if err != nil {
			return newUsageError("%v", err)
		}
		files := authority.GetFiles(identity)
		fields := object{{"ca_file", files.CAFile}, {"cert_file", files.CertFile}, {"key_file", files.KeyFile}}
		paths := files.CertFile + " and " + files.KeyFile
		if *revokesPrevious {
			paths = files.CAFile + " (copy it to every node), " + paths
		}
		return options.printCertificate(fields, paths, issued)
	}
	return command
}

func (o *globalOptions) printCertificate(fields object, paths string, certificate *x509.Certificate) error {
	return o.printResult(append(fields, field{"expires_at", certificate.NotAfter.UnixMicro()}),
		fmt.Sprintf("wrote %s, valid until %s", formatText(paths), certificate.NotAfter.UTC().Format(time.RFC3339)))
}
