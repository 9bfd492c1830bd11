package cli

import (
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/internal/platform/certificates"
)

const maxProbeBodyBytes = 1 << 10

func newProbeCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "probe URL",
		Short:   "Request /livez or /readyz with a client certificate, and exit 1 unless it passes",
		Example: "  cutline node probe 'https://127.0.0.1:7402/readyz?replicas'",
		Args:    cobra.ExactArgs(1),
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request, err := http.NewRequestWithContext(command.Context(), http.MethodGet, arguments[0], nil)
		if err != nil || request.URL.Port() == "" {
			return newUsageError("%q is not a URL with a port, such as https://127.0.0.1:7402/readyz", arguments[0])
		}
		transport := &http.Transport{DisableKeepAlives: true}
		store, err := certificates.Load(options.tls)
		if err != nil {
			return err
		}
		if store != nil {
			transport.TLSClientConfig = store.NewClientConfig(request.URL.Host, "")
		}
		response, err := (&http.Client{Transport: transport, Timeout: options.timeout}).Do(request)
		if err != nil {
			return err
		}
		defer func() { _ = response.Body.Close() }() // The body is only read.
		body, err := io.ReadAll(io.LimitReader(response.Body, maxProbeBodyBytes))
		if err != nil {
			return err
		}
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: %s", response.Status, strings.TrimSpace(string(body)))
		}
		return options.printResult(object{{"status", "ok"}}, "ok")
	}
	return command
}
