package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/platform/certificates"
)

const (
	manyPrincipalCount = 40_000
	accessSampleCount  = 9
)

// measureAccess times changes and lists of grants through each interface, with one principal
// and with manyPrincipalCount.
func measureAccess(ctx context.Context, e *environment) (summary string, err error) {
	e.usesTLS = true
	if err := e.startCluster(ctx, provision.Plan{}); err != nil {
		return "", err
	}
	files, endpoint := e.cluster.GetAdminFiles(), e.cluster.ListEndpoints()[0]
	store, err := certificates.Load(files)
	if err != nil {
		return "", err
	}
	channel, err := grpc.NewClient("passthrough:///"+endpoint, store.NewDialOption(), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(cutlinev1.MaxMessageBytes)))
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, channel.Close()) }()
	generated := cutlinev1.NewAccessClient(channel)
	runCommand := func(arguments ...string) (any, error) {
		return exec.CommandContext(ctx, e.binaryPath, append(arguments,
			"--endpoints", endpoint, "--tls-ca", files.CAFile, "--tls-cert", files.CertFile, "--tls-key", files.KeyFile)...).Output()
	}
	calls := []struct {
		name string
		run  func() (any, error)
	}{
		{"gRPC set", func() (any, error) { return generated.UpdateAccess(ctx, buildServiceGrants(0, 1)) }},
		{"Go set", func() (any, error) { return e.client.SetGrant(ctx, "service-0", "a/", client.LevelRead) }},
		{"CLI set", func() (any, error) { return runCommand("grant", "set", "service-0", "a/", "write") }},
		{"gRPC list", func() (any, error) { return generated.ListAccess(ctx, &cutlinev1.ListAccessRequest{}) }},
		{"Go list", func() (any, error) { return e.client.ListAccess(ctx, "") }},
		{"CLI list", func() (any, error) { return runCommand("grant", "list") }},
	}
	var parts []string
	for _, principalCount := range []int{1, manyPrincipalCount} {
		startTime := time.Now()
		for first := 0; first < principalCount; first += cutlinev1.MaxAccessChanges {
			if _, err := e.client.UpdateAccess(ctx, buildServiceGrants(first, min(first+cutlinev1.MaxAccessChanges, principalCount))); err != nil {
				return "", err
			}
		}
		part := fmt.Sprintf("%d principals created in %v, median ms:", principalCount, time.Since(startTime).Round(time.Millisecond))
		for _, call := range calls {
			durations := make([]time.Duration, accessSampleCount)
			for index := range durations {
				startTime = time.Now()
				if _, err := call.run(); err != nil {
					return "", fmt.Errorf("%s: %w", call.name, err)
				}
				durations[index] = time.Since(startTime)
			}
			slices.Sort(durations)
			part += fmt.Sprintf(" %s %.1f", call.name, durations[accessSampleCount/2].Seconds()*1000)
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, "; "), nil
}

// buildServiceGrants gives one prefix to each of the principals from first to before end.
func buildServiceGrants(first, end int) *cutlinev1.UpdateAccessRequest {
	request := new(cutlinev1.UpdateAccessRequest)
	for index := first; index < end; index++ {
		name := fmt.Sprint("service-", index)
		request.Grants = append(request.Grants, &cutlinev1.Grant{Principal: name, Prefix: []byte("r00/" + name + "/"), Level: client.LevelWrite})
	}
	return request
}
