package client

import (
	"context"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// FetchBackupSettings returns GetSettings, the namespaces and ListAccess of one node, for package bulk. An isolated
// node answers from its own state, so the call tries the endpoints until the root confirms the settings. Otherwise it
// returns the most complete answer.
func (c *Client) FetchBackupSettings(ctx context.Context) (Settings, *cutlinev1.ListAccessResponse, error) {
	state := rpc{client: c, timeout: c.getTimeout(ctx)}
	_, hasDeadline := ctx.Deadline()
	var bestSettings *cutlinev1.GetSettingsResponse
	var bestAccess *cutlinev1.ListAccessResponse
	var bestNamespaces []*Namespace
	answeredTargets := map[string]bool{}
	err := state.runAttempts(ctx, func(channel *grpc.ClientConn) error {
		attemptContext, cancel := context.WithTimeout(ctx, state.getAttemptTimeout())
		defer cancel()
		settings, err := cutlinev1.NewBulkClient(channel).GetSettings(attemptContext, &cutlinev1.GetSettingsRequest{KnowsAllSettings: true})
		if err != nil {
			return err
		}
		// This refreshes the directory of the node, from which it then answers ListAccess.
		request := &cutlinev1.ListNamespacesRequest{SkipsRoot: !settings.Confirmed}
		namespaces, err := cutlinev1.NewNamespacesClient(channel).ListNamespaces(attemptContext, request)
		if err != nil {
			return err
		}
		access, err := cutlinev1.NewAccessClient(channel).ListAccess(attemptContext, new(cutlinev1.ListAccessRequest))
		if err != nil {
			return err
		}
		if bestSettings == nil && hasDeadline {
			// The rows need the rest of the time of ctx.
			state.expiresAt = c.getElapsed() + min(c.config.Timeout, state.getRemainingTime()/2)
		}
		if bestSettings == nil || settings.Confirmed || bestSettings.Schedules == nil && settings.Schedules != nil {
			bestSettings, bestAccess = settings, access
			bestNamespaces = namespaces.GetNamespaces()
		}
		if answeredTargets[channel.Target()] = true; settings.Confirmed || len(answeredTargets) >= len(c.config.Endpoints) {
			return nil
		}
		return newUnavailable("the node reaches no majority of the root")
	})
	if bestSettings == nil {
		return Settings{}, nil, err
	}
	settings := convertSettings(bestSettings)
	settings.Namespaces = bestNamespaces
	return settings, bestAccess, nil
}
