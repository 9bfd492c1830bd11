// Package s3test runs SeaweedFS, an S3 server, on loopback for tests.
package s3test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// A Server has this bucket, and accepts only these credentials.
const (
	Bucket    = "cutline"
	AccessKey = "test-access-key"
	SecretKey = "test-secret-key"
)

// PortCount is the number of consecutive ports that a Server uses.
const PortCount = 8

const startTimeout = 2 * time.Minute

// Server is a running S3 server.
type Server struct {
	Endpoint string
	Process  *os.Process
}

// ListEnvironment returns the NAME=VALUE pairs that direct the AWS SDK to endpoint. They also keep it from the
// configuration of the user and from the instance metadata service.
func ListEnvironment(endpoint string) []string {
	return []string{
		"AWS_ENDPOINT_URL=" + endpoint, "AWS_ENDPOINT_URL_S3=" + endpoint, "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS=false",
		"AWS_ACCESS_KEY_ID=" + AccessKey, "AWS_SECRET_ACCESS_KEY=" + SecretKey, "AWS_SESSION_TOKEN=", "AWS_REGION=us-east-1",
		"AWS_PROFILE=", "AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
		"AWS_EC2_METADATA_DISABLED=true",
	}
}

// SetEnvironment applies ListEnvironment to this process until t ends.
func SetEnvironment(t testing.TB, endpoint string) {
	for _, pair := range ListEnvironment(endpoint) {
		name, value, _ := strings.Cut(pair, "=")
		t.Setenv(name, value)
	}
}

// Start runs a server until t ends, on the ports from firstPort on. It skips t
// unless the program weed is installed.
func Start(t testing.TB, firstPort int) *Server {
	t.Helper()
	program, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("the program weed, of SeaweedFS, is not installed")
	}
	directory := t.TempDir()
	arguments := []string{
		"-logtostderr", "server", "-dir", directory, "-ip", "127.0.0.1", "-ip.bind", "127.0.0.1", "-s3", "-s3.port.iceberg=0",
		"-master.telemetry=false", "-master.peers=none", "-master.electionTimeout=100ms", "-master.heartbeatInterval=20ms",
		"-master.volumeSizeLimitMB=1024", "-volume.max=64",
		"-volume.minFreeSpace=100MiB", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
	}
	services := []string{"s3", "master", "volume", "filer"}
	for index, service := range services {
		arguments = append(arguments,
			fmt.Sprintf("-%s.port=%d", service, firstPort+2*index), fmt.Sprintf("-%s.port.grpc=%d", service, firstPort+2*index+1))
	}
	server := &Server{Endpoint: fmt.Sprintf("http://127.0.0.1:%d", firstPort)}
	logFile, err := os.Create(filepath.Join(directory, "log"))
	if err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir = directory
	command.Env = append(ListEnvironment(server.Endpoint), "HOME="+directory)
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	server.Process = command.Process
	t.Cleanup(func() {
		_, _ = command.Wait(), logFile.Close() // The end of t.Context kills the process.
		for index, service := range services {
			_ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, firstPort+2*index+1)) // No flag moves these.
		}
	})
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(100 * time.Millisecond) {
		if err := server.prepareBucket(t); err == nil {
			return server
		} else if time.Now().After(deadline) {
			log, _ := os.ReadFile(logFile.Name())
			t.Fatalf("SeaweedFS accepts no write after %v: %v\n%s", startTimeout, err, log)
		}
	}
}

// prepareBucket creates Bucket, and checks that it accepts writes. A new server accepts one, and then delays the next
// until 15 s after its start.
func (s *Server) prepareBucket(t testing.TB) error {
	client := s3.New(s3.Options{
		BaseEndpoint: &s.Endpoint, UsePathStyle: true, Region: "us-east-1", RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(AccessKey, SecretKey, ""),
	})
	_, _ = client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(Bucket)}) // An earlier attempt may have created it.
	for range 3 {
		input := &s3.PutObjectInput{Bucket: new(Bucket), Key: new("probe"), Body: strings.NewReader("probe")}
		if _, err := client.PutObject(t.Context(), input); err != nil {
			return err
		}
	}
	return nil
}
