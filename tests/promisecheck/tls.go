package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/muralto/cutline/client"
)

// clientTLSFiles is empty without -tls.
var clientTLSFiles client.TLSFiles

// createCertificates issues all certificates, and exports those of admin to child processes.
func createCertificates(settings *Settings, directory string) {
	directory = filepath.Join(directory, "certs")
	runCerts := func(arguments ...string) {
		requireSuccess(exec.Command(settings.binary, append([]string{"certs", "--dir", directory}, arguments...)...).Run())
	}
	runCerts("ca")
	runCerts("client", "admin")
	runCerts("client", tenantName)
	for _, region := range regionNames {
		for index := range settings.getRegionSize(slices.Index(regionNames, region)) + settings.spareNodeCount {
			runCerts("node", fmt.Sprintf("%s-n%d", region, index), "--host", serverHost+","+proxyHost)
		}
	}
	clientTLSFiles = client.TLSFiles{
		CAFile:   directory + "/ca.crt",
		CertFile: directory + "/client-admin.crt",
		KeyFile:  directory + "/client-admin.key",
	}
	requireSuccess(os.Setenv("CUTLINE_TLS_CA", clientTLSFiles.CAFile))
	requireSuccess(os.Setenv("CUTLINE_TLS_CERT", clientTLSFiles.CertFile))
	requireSuccess(os.Setenv("CUTLINE_TLS_KEY", clientTLSFiles.KeyFile))
}

func createConnection(endpoint string) *grpc.ClientConn {
	transport := insecure.NewCredentials()
	if clientTLSFiles.CAFile != "" {
		certificate, err := tls.LoadX509KeyPair(clientTLSFiles.CertFile, clientTLSFiles.KeyFile)
		requireSuccess(err)
		authority, err := os.ReadFile(clientTLSFiles.CAFile)
		requireSuccess(err)
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(authority)
		transport = credentials.NewTLS(&tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: roots})
	}
	connection, err := grpc.NewClient(
		endpoint,
		grpc.WithTransportCredentials(transport),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)),
		grpc.WithConnectParams(
			grpc.ConnectParams{
				MinConnectTimeout: 5 * time.Second,
				Backoff: backoff.Config{
					BaseDelay:  20 * time.Millisecond,
					Multiplier: 1.5,
					MaxDelay:   100 * time.Millisecond,
				},
			},
		),
	)
	requireSuccess(err)
	return connection
}

func (c *Cluster) chooseProcessorCount() string {
	counts := strings.Split(c.settings.processorCounts, ",")
	return counts[rand.IntN(len(counts))]
}

var incarnationPattern = regexp.MustCompile(`--incarnation (\d+)`)

// renewRevokedCertificate starts the decommissioned node, and issues a certificate for the incarnation that its
// refused join prints.
func (c *Cluster) renewRevokedCertificate(node *Node) {
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	output, err := c.buildServerCommand(ctx, node).CombinedOutput()
	match := incarnationPattern.FindSubmatch(output)
	if match == nil {
		c.recorder.addViolation("revocation", "the join of the decommissioned node %s was not refused: %v: %s", node.name,
			err, output)
		return
	}
	requireSuccess(exec.Command(c.settings.binary, "certs", "--dir", filepath.Join(c.directory, "certs"),
		"node", node.name, "--host", serverHost+","+proxyHost, "--incarnation", string(match[1])).Run())
}
