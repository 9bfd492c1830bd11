package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

// container holds the fields of a Kubernetes container that decide its processes.
type container struct {
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   struct {
			FieldRef        struct{ FieldPath string }
			ConfigMapKeyRef struct{ Key string }
		}
	}
	VolumeMounts                  []struct{ Name, MountPath, SubPathExpr string }
	LivenessProbe, ReadinessProbe struct{ Exec struct{ Command []string } }
}

// createManifest creates each object of a file with strict validation, and returns the container of the last one.
func (s *apiServer) createManifest(name string) container {
	var created struct {
		Spec struct {
			Template struct {
				Spec struct{ Containers []container }
			}
		}
	}
	content := string(requireValue(os.ReadFile("../deploy/kubernetes/" + name)))
	for document := range strings.SplitSeq(content, "\n---\n") {
		header := regexp.MustCompile(`apiVersion: (.*)\nkind: (.*)`).FindStringSubmatch(document)
		group := strings.Replace("/apis/"+header[1], "/apis/v1", "/api/v1", 1)
		url := s.url + group + "/namespaces/default/" + strings.ToLower(header[2]) + "s?fieldValidation=Strict"
		request := requireValue(http.NewRequestWithContext(s.t.Context(), http.MethodPost, url, strings.NewReader(document)))
		request.Header = http.Header{"Authorization": {"Bearer " + apiToken}, "Content-Type": {"application/yaml"}}
		response, err := s.client.Do(request)
		requireNoError(s.t, err)
		body := requireValue(io.ReadAll(response.Body))
		requireNoError(s.t, response.Body.Close())
		if response.StatusCode != http.StatusCreated {
			s.t.Fatalf("the %s of %s is refused: %s", header[2], name, body)
		}
		requireNoError(s.t, json.Unmarshal(body, &created))
	}
	return created.Spec.Template.Spec.Containers[0]
}

// processPods runs containers as processes. Only their hosts, ports and mount paths differ from the manifests.
type processPods struct {
	t                    *testing.T
	directory, clusterID string
	// addresses has three for each pod.
	addresses []string
}

// newCommand returns cutline with arguments, in the environment that described has in the pod with ordinal.
func (p *processPods) newCommand(described container, ordinal int, arguments ...string) *exec.Cmd {
	name := fmt.Sprint("cutline-", ordinal)
	var pairs []string
	for _, mount := range described.VolumeMounts {
		if mount.SubPathExpr != "" {
			fileName := strings.ReplaceAll(mount.SubPathExpr, "$(CUTLINE_NAME)", name)
			pairs = append(pairs, mount.MountPath, filepath.Join(p.directory, "certs", fileName))
		}
	}
	pairs = append(pairs, "/etc/cutline", p.directory+"/certs", "/var/lib/cutline", filepath.Join(p.directory, name))
	for index := range 3 {
		port, address := fmt.Sprint(":", 7400+index), p.addresses[3*ordinal+index]
		pairs = append(pairs, fmt.Sprintf("cutline-%d.cutline:7400", index), p.addresses[3*index],
			"127.0.0.1"+port, address, port, address)
	}
	replacer := strings.NewReplacer(append(pairs, name+".cutline.default.svc", "127.0.0.1")...)
	references := map[string]string{
		"metadata.name": name, "metadata.namespace": "default", "cluster-id": p.clusterID,
		"metadata.labels['topology.kubernetes.io/zone']": fmt.Sprint("zone-", ordinal),
	}
	command := exec.CommandContext(p.t.Context(), cutlinePath)
	command.Dir = p.directory
	for _, argument := range arguments {
		command.Args = append(command.Args, replacer.Replace(argument))
	}
	// Kubernetes expands only the variables that precede a value.
	var expansions []string
	for _, variable := range described.Env {
		value := strings.NewReplacer(expansions...).Replace(variable.Value) +
			references[variable.ValueFrom.FieldRef.FieldPath+variable.ValueFrom.ConfigMapKeyRef.Key]
		expansions = append(expansions, "$("+variable.Name+")", value)
		command.Env = append(command.Env, variable.Name+"="+replacer.Replace(value))
	}
	return command
}

func runProcess(command *exec.Cmd) ([]byte, error) {
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%v: %w: %s", command.Args, err, &diagnostics)
	}
	return output, nil
}

func TestKubernetesManifestsStartCluster(t *testing.T) {
	binary := findProgram(t, "KUBE_APISERVER", "kube-apiserver")
	server := startAPIServer(t, binary, "1h", startCluster(t, devcluster.Config{}).ListEndpoints())
	server.createManifest("proxy-sidecar.yaml")
	node, job := server.createManifest("nodes.yaml"), server.createManifest("init.yaml")
	for _, mount := range node.VolumeMounts {
		if mount.Name == "certificates" && !strings.Contains(mount.SubPathExpr, "$(CUTLINE_NAME)") {
			t.Errorf("the mount %+v shows a pod the keys of other nodes", mount)
		}
	}
	pods := &processPods{t: t, directory: t.TempDir(), addresses: findFreeAddresses(t, 9)}
	runInJob := func(arguments ...string) []byte {
		return requireValue(runProcess(pods.newCommand(job, 0, arguments...)))
	}
	runProbe := func(ordinal int, command []string) error {
		return getError(runProcess(pods.newCommand(node, ordinal, command[1:]...)))
	}
	startPod := func(ordinal int) *exec.Cmd {
		process := pods.newCommand(node, ordinal, node.Args...)
		process.Stderr = t.Output()
		requireNoError(t, process.Start())
		t.Cleanup(func() { _ = process.Wait() })
		server.waitUntil("the pod is live", func() error { return runProbe(ordinal, node.LivenessProbe.Exec.Command) })
		return process
	}
	waitUntilReady := func() {
		for ordinal := range 3 {
			server.waitUntil("the pod is ready", func() error { return runProbe(ordinal, node.ReadinessProbe.Exec.Command) })
		}
	}

	runInJob("certs", "ca")
	runInJob("certs", "client", "admin")
	var processes []*exec.Cmd
	for ordinal := range 3 {
		runInJob("certs", "node", fmt.Sprint("cutline-", ordinal), "--host", "127.0.0.1")
		processes = append(processes, startPod(ordinal))
	}
	if err := runProbe(0, node.ReadinessProbe.Exec.Command); !strings.Contains(fmt.Sprint(err), "503 Service") {
		t.Fatalf("before init, the readiness probe has the error %v; expected status 503", err)
	}
	runInJob(job.Args...)
	waitUntilReady()
	runInJob("put", "key", "value")

	var status map[string]any
	requireNoError(t, json.Unmarshal(runInJob("status", "--output", "json"), &status))
	pods.clusterID = status["cluster_id"].(string)
	requireNoError(t, processes[0].Process.Signal(syscall.SIGTERM))
	requireNoError(t, processes[0].Wait())
	startPod(0)
	waitUntilReady()
	runInJob("get", "key", "--replica", "cutline-0")
}
