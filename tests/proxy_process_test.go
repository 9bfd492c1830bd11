package tests

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// generatedClient has the generated clients of one gRPC connection, without any retry.
type generatedClient struct {
	connection *grpc.ClientConn
	store      cutlinev1.StoreClient
	ranges     cutlinev1.RangesClient
	feed       cutlinev1.FeedClient
	leases     cutlinev1.LeasesClient
	holds      cutlinev1.ProxyClient
}

func dialGeneratedClient(t *testing.T, address string) generatedClient {
	t.Helper()
	reconnection := grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1}, MinConnectTimeout: waitTimeout}
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithConnectParams(reconnection))
	requireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return generatedClient{
		connection, cutlinev1.NewStoreClient(connection), cutlinev1.NewRangesClient(connection), cutlinev1.NewFeedClient(connection),
		cutlinev1.NewLeasesClient(connection), cutlinev1.NewProxyClient(connection),
	}
}

// proxyProcess is a `cutline proxy` on a Unix socket, with one caller.
type proxyProcess struct {
	generatedClient
	t                          *testing.T
	socketPath, metricsAddress string
	arguments, variables       []string
	command                    *exec.Cmd
}

// launchProxy returns once the proxy listens, whether or not it reaches endpoints.
func launchProxy(t *testing.T, endpoints []string, files client.TLSFiles, arguments ...string) *proxyProcess {
	t.Helper()
	// The path of t.TempDir may exceed the limit of a socket.
	directory, err := os.MkdirTemp("", "cutline-proxy-")
	requireNoError(t, err)
	p := &proxyProcess{t: t, socketPath: filepath.Join(directory, "proxy.sock"), metricsAddress: formatAddress(reservePorts(t))}
	p.arguments = append(listTLSArguments(files), "proxy", "--listen", "unix:"+p.socketPath, "--metrics-listen", p.metricsAddress,
		"--endpoints", strings.Join(endpoints, ","))
	p.arguments = append(p.arguments, arguments...)
	t.Cleanup(func() {
		if p.command != nil && p.command.ProcessState == nil {
			p.endProcess(syscall.SIGKILL)
		}
		requireNoError(t, os.RemoveAll(directory))
	})
	p.generatedClient = dialGeneratedClient(t, "unix:"+p.socketPath)
	p.startProcess()
	return p
}

func (p *proxyProcess) startProcess() {
	p.t.Helper()
	p.command = exec.Command(binaryPath, p.arguments...)
	p.command.Stderr, p.command.Env = p.t.Output(), append(os.Environ(), p.variables...)
	requireNoError(p.t, p.command.Start())
	waitUntil(p.t, "the proxy listens", func() error {
		_, err := healthv1.NewHealthClient(p.connection).Check(p.t.Context(), new(healthv1.HealthCheckRequest))
		return err
	})
}

// endProcess sends signal, and returns the exit code.
func (p *proxyProcess) endProcess(signal syscall.Signal) int {
	p.t.Helper()
	requireNoError(p.t, p.command.Process.Signal(signal))
	_ = p.command.Wait() // The exit code is the result.
	return p.command.ProcessState.ExitCode()
}

func (p *proxyProcess) fetchPath(path string) (statusCode int, body string) {
	p.t.Helper()
	response, err := http.Get("http://" + p.metricsAddress + path)
	requireNoError(p.t, err)
	content, err := io.ReadAll(response.Body)
	requireNoError(p.t, errors.Join(err, response.Body.Close()))
	return response.StatusCode, string(content)
}

// getMetric returns the value of the series with name, which includes its labels, or 0.
func (p *proxyProcess) getMetric(name string) float64 {
	p.t.Helper()
	_, body := p.fetchPath("/metrics")
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(name) + ` (.*)$`).FindStringSubmatch(body)
	if match == nil {
		return 0
	}
	value, err := strconv.ParseFloat(match[1], 64)
	requireNoError(p.t, err)
	return value
}

func (p *proxyProcess) waitForMetric(name string, isExpected func(float64) bool) {
	p.t.Helper()
	waitUntil(p.t, name+" has the expected value", func() error {
		if value := p.getMetric(name); !isExpected(value) {
			return fmt.Errorf("it is %v", value)
		}
		return nil
	})
}

// receiveAll returns the responses of a stream, and its error unless it has ended with the status OK.
func receiveAll[Response any](stream grpc.ServerStreamingClient[Response], err error) (responses []*Response, _ error) {
	for err == nil {
		var response *Response
		if response, err = stream.Recv(); err == nil {
			responses = append(responses, response)
		}
	}
	if errors.Is(err, io.EOF) {
		return responses, nil
	}
	return responses, err
}

func requireDetailCode(t *testing.T, description string, err error, expected cutlinev1.ErrorCode) {
	t.Helper()
	if actual := cutlinev1.FindError(err).GetCode(); actual != expected {
		t.Fatalf("%s ended with %v and the detail %v; expected %v", description, err, actual, expected)
	}
}
