package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/client"
)

func newLeaseCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "lease", Short: "Manage leases, whose keys are deleted when they end"}
	command.AddCommand(
		newLeaseGrantCommand(options), newLeaseKeepAliveCommand(options), newLeaseShowCommand(options),
		newLeaseRevokeCommand(options), newLeaseListCommand(options),
	)
	return command
}

// newLeaseIDCommand returns a command whose argument is a lease ID.
func (o *globalOptions) newLeaseIDCommand(
	name, summary string, run func(context.Context, *client.Client, client.LeaseID) error,
) *cobra.Command {
	command := &cobra.Command{Use: name + " ID", Short: summary, Args: cobra.ExactArgs(1)}
	command.RunE = o.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		id, err := client.ParseLeaseID(arguments[0])
		if err != nil {
			return err
		}
		return run(ctx, store, id)
	})
	return command
}

func describeLease(lease client.Lease) (object, string) {
	fields := object{
		{"lease", lease.ID.String()},
		{"ttl_ms", lease.TTL.Milliseconds()},
		{"remaining_ms", lease.Remaining.Milliseconds()},
		{"expires_at", lease.ExpiresAt},
	}
	return fields, fmt.Sprintf("%v\tTTL %v\t%v remaining", lease.ID, lease.TTL, lease.Remaining)
}

func newLeaseGrantCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "grant --ttl DURATION",
		Short:   "Create a lease, and print its ID",
		Example: "  lease=$(cutline lease grant --ttl 10s)\n  cutline put host/7 up --lease $lease",
		Args:    cobra.ExactArgs(0),
	}
	ttl := command.Flags().Duration("ttl", 0, "end the lease if it is not renewed for this long; at least 1s")
	command.MarkFlagsOneRequired("ttl")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
		granted, err := store.GrantLease(ctx, *ttl)
		if err != nil {
			return err
		}
		fields, _ := describeLease(granted)
		return options.printResult(fields, granted.ID.String())
	})
	return command
}

func newLeaseKeepAliveCommand(options *globalOptions) *cobra.Command {
	var isOnce bool
	command := options.newLeaseIDCommand("keep-alive", "Renew a lease until interrupted, or until it has ended",
		func(ctx context.Context, store *client.Client, id client.LeaseID) error {
			if !isOnce {
				return options.keepLeaseAlive(ctx, store, id)
			}
			_, err := options.renewLease(ctx, store, id)
			return err
		})
	command.Flags().BoolVar(&isOnce, "once", false, "exit after one renewal")
	return command
}

func (o *globalOptions) renewLease(
	ctx context.Context,
	store *client.Client,
	id client.LeaseID,
) (time.Duration, error) {
	ttl, err := store.RenewLease(ctx, id)
	if err != nil {
		return 0, err
	}
	fields := object{{"lease", id.String()}, {"ttl_ms", ttl.Milliseconds()}}
	return ttl, o.printResult(fields, fmt.Sprintf("renewed lease %v for %v", id, ttl))
}

// keepLeaseAlive fails with a transient error only before its first renewal. A TTL does not run during an outage
// of the cell, so only the cell can tell that the lease has ended.
func (o *globalOptions) keepLeaseAlive(ctx context.Context, store *client.Client, id client.LeaseID) error {
	const retryDelay = 50 * time.Millisecond
	failAt, timeout := time.Now().Add(o.timeout/2), o.timeout
	var hasRenewed, isFailing bool
	for {
		requestedAt := time.Now()
		renewalContext, cancel := context.WithTimeout(ctx, timeout)
		ttl, err := o.renewLease(renewalContext, store, id)
		cancel()
		isTransient := errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrOutcomeUnknown)
		switch {
		case ctx.Err() != nil:
			return nil
		case err == nil:
			// The call then tries a second node before the TTL ends.
			hasRenewed, timeout = true, min(o.timeout, ttl*2/3)
		case !isTransient || !hasRenewed && time.Now().After(failAt):
			return err
		case hasRenewed && !isFailing:
			fmt.Fprintf(o.stderr, "could not renew lease %v; retrying: %s\n", id, formatText(err.Error()))
		}
		isFailing = err != nil
		select {
		case <-time.After(max(ttl/3-time.Since(requestedAt), retryDelay)):
		case <-ctx.Done():
			return nil
		}
	}
}

func newLeaseShowCommand(options *globalOptions) *cobra.Command {
	var showsKeys bool
	command := options.newLeaseIDCommand("show", "Print the TTL and the remaining time of a lease",
		func(ctx context.Context, store *client.Client, id client.LeaseID) error {
			found, err := store.GetLease(ctx, id)
			if err != nil {
				return err
			}
			fields, text := describeLease(found)
			if !showsKeys {
				return options.printResult(fields, text)
			}
			keys, err := store.ListLeaseKeys(ctx, id)
			if err != nil {
				return err
			}
			lines := []byte(text)
			for _, key := range keys {
				lines = appendText(append(lines, '\n'), key)
			}
			described := convertAll(keys, func(key string) object { return object{{"key", key}} })
			return options.printResult(append(fields, field{"keys", described}), string(lines))
		})
	command.Flags().BoolVar(&showsKeys, "keys", false, "also print the keys of the lease")
	return command
}

func newLeaseRevokeCommand(options *globalOptions) *cobra.Command {
	return options.newLeaseIDCommand("revoke", "End a lease, and delete its keys",
		func(ctx context.Context, store *client.Client, id client.LeaseID) error {
			revision, err := store.RevokeLease(ctx, id)
			if err != nil {
				return err
			}
			return options.printResult(
				object{{"lease", id.String()}, {"revision", revision}},
				"revoked lease "+id.String(),
			)
		})
}

func newLeaseListCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the leases that you may renew", Args: cobra.ExactArgs(0)}
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
		for listed, err := range store.ListLeases(ctx) {
			if err == nil {
				err = options.printResult(describeLease(listed))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return command
}

// addExpiryFlags returns a list to which --ttl and --lease add their options.
func addExpiryFlags(command *cobra.Command) *[]client.WriteOption {
	var options []client.WriteOption
	command.Flags().Func("ttl", "delete the key after `DURATION`", func(text string) error {
		ttl, err := parseDuration(text)
		options = append(options, client.WithTTL(ttl))
		return err
	})
	command.Flags().Func("lease", "delete the key when the lease with `ID` ends", func(text string) error {
		id, err := client.ParseLeaseID(text)
		options = append(options, client.WithLease(id))
		return err
	})
	command.MarkFlagsMutuallyExclusive("ttl", "lease")
	return &options
}
