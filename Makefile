MAKEFLAGS += --no-print-directory

GOLANGCI_LINT_PACKAGE := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
BUF_PACKAGE := github.com/bufbuild/buf/cmd/buf@v1.75.0

# A tool on PATH is used as it is; otherwise the pinned version is built and run.
GOLANGCI_LINT ?= $(if $(shell command -v golangci-lint),golangci-lint,go run $(GOLANGCI_LINT_PACKAGE))
BUF ?= $(if $(shell command -v buf),buf,go run $(BUF_PACKAGE))
PYTHON ?= python3
TEST_FLAGS ?=
PROMISE_FLAGS ?=
# A cluster has at least three servers, and the race detector makes each several times slower.
RACE_CLUSTER_COUNT ?= $(shell echo $$((($$(getconf _NPROCESSORS_ONLN) + 3) / 4)))
# On two cores a package takes longer than the default timeout.
GO_TEST = go test -timeout=60m $(TEST_FLAGS)
LIST_UNIT_PACKAGES := go list ./... | grep -v -e '/tests$$' -e '/simulation$$'
# The tests of these packages are long and CPU-bound, and depend on no real clock.
MODEL_PACKAGE_PATTERN := /internal/(cell|cell/replica|control/placement|root/state|storage/(history|table|wal))$$

# The variables of `make bench`; see docs/dev-cluster.md. The defaults suit 2 cores.
WORKLOAD ?= workloads/control-plane.json
KEYS ?= 200000
RATE ?= 5000
REGIONS ?= 1
NODES_PER_REGION ?= 3
CELLS ?= 0
WARMUP ?= 5
DURATION ?= 20
RETENTION ?= 2m
CPUS_PER_NODE ?= 0
DEV_FLAGS ?=
BENCH_FLAGS ?=
SCENARIO_FLAGS ?=

# The variables of `make bench-region`.
SCENARIOS ?= none stalls zone-cpu
REGION_FLAGS ?=

# The variables of `make release`.
VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo unknown)
PLATFORMS ?= linux/amd64 linux/arm64 darwin/arm64
RELEASE_DIRECTORY ?= dist

.PHONY: build-promisecheck test-promises test-upgrade fixture release test-release build test test-race test-mutations test-known-bugs lint verify install-lint node-example generate demo bench bench-region
.PHONY: python-package lint-python generate-python
.PHONY: analyze test-units test-simulation test-clusters test-portable-poller test-comparison
.PHONY: test-race-units test-race-models test-race-clusters build-earlier-releases test-known-bug-scripts test-power-loss

build:
	go build -o bin/cutline ./cmd/cutline

# The clusters of ./tests run in real time, so they start once the CPU-bound packages have finished.
test:
	$(MAKE) -j1 test-units test-simulation test-clusters

test-units:
	$(GO_TEST) $$($(LIST_UNIT_PACKAGES))

test-simulation:
	$(GO_TEST) ./internal/tools/simulation

test-clusters:
	$(GO_TEST) ./tests

test-portable-poller:
	$(GO_TEST) -tags portablepoller ./internal/platform/executor ./internal/network/... ./internal/frontend/stream

test-comparison:
	cd comparison && $(GO_TEST) ./...

# The simulation is left out: each of its clusters runs on one goroutine, and takes over ten times as long with the
# race detector.
test-race:
	$(MAKE) -j1 test-race-units test-race-models test-race-clusters

test-race-units:
	$(GO_TEST) -race $$($(LIST_UNIT_PACKAGES) | grep -v -E '$(MODEL_PACKAGE_PATTERN)')

test-race-models:
	$(GO_TEST) -race $$($(LIST_UNIT_PACKAGES) | grep -E '$(MODEL_PACKAGE_PATTERN)')

# The tests also build the nodes and commands with the race detector.
test-race-clusters:
	$(GO_TEST) -race -parallel=$(RACE_CLUSTER_COUNT) ./tests

# Requires the simulation to catch each deliberate fault; see journal/deliberate-faults.md.
test-mutations:
	go test -count=1 -timeout=60m -v $(TEST_FLAGS) ./tests/mutation -mutations

# Requires each known issue to show; see docs/testing.md.
test-known-bugs: test-known-bug-scripts
	go test -count=1 $(TEST_FLAGS) ./... -run TestKnownBug
	go test -C comparison -count=1 $(TEST_FLAGS) ./... -run TestKnownBug

test-known-bug-scripts: build build-earlier-releases
	go test -count=1 -timeout=60m -v -parallel=$(RACE_CLUSTER_COUNT) $(TEST_FLAGS) ./tests/knownbugs -scripts

# Records what clients observe during faults, and checks it against the promises; see docs/testing.md.
test-promises: $(addprefix test-promises-,plain tls mirrors recover archive)

test-promises-plain: PROMISE_MODE := -seed 1 -restore -procs 1,2,4,8 -bench-rate 20000
test-promises-tls: PROMISE_MODE := -seed 2 -tls -nodes 6 -replicas 5 -replace-after 3s
test-promises-mirrors: PROMISE_MODE := -seed 3 -mirrors -proxy -large-period 301 -flush-size 64KiB
test-promises-archive: PROMISE_MODE := -seed 5 -archive
test-promises-recover: PROMISE_MODE := -seed 4 -recover -nodes 3 -fast-rate 500 \
	-faults recover-disks,recover-region,recover-root,recover-two-regions,crash-loop
test-promises-pools: PROMISE_MODE := -seed 1 -nodes 3 -region-size 12 -spare-nodes 18 -workers 1 -pinned-rate 50 -fast-rate 1500 \
	-large-period 1501 -faults resize-region -duration 200s

test-promises-%: build build-promisecheck
	bin/promisecheck -binary bin/cutline $(PROMISE_MODE) $(PROMISE_FLAGS)

build-promisecheck:
	go build -o bin/promisecheck ./tests/promisecheck

release:
	@scripts/release.sh '$(RELEASE_DIRECTORY)' '$(VERSION)' $(PLATFORMS)

# Runs the main job from an unpacked archive, and after `go install` of the committed HEAD.
test-release:
	go test -count=1 $(TEST_FLAGS) ./tests -run 'TestReleaseArchive|TestGoInstall' -release

# Needs root, and a FUSE mount.
test-power-loss:
	go test -count=1 $(TEST_FLAGS) ./tests -run TestAcknowledgedWritesSurvivePowerLoss -power-loss

# Runs earlier releases beside this one.
test-upgrade: build-earlier-releases
	go test -count=1 -timeout=60m $(TEST_FLAGS) ./tests -run TestEarlierRelease -earlier-releases '$(CURDIR)/bin/releases'

# Needs the history of the repository.
build-earlier-releases: $(addprefix bin/releases/cutline-,4a555cb9 a6f3282a 14cca3b a30d092 7bd288b 33a7810)

bin/releases/cutline-%:
	mkdir -p '$@.source'
	git archive $* | tar -x -C '$@.source'
	go build -C '$@.source' -buildvcs=false -o '$(CURDIR)/$@' ./cmd/cutline
	rm -r '$@.source'

# Adds the data directories that later versions must open, as FIXTURE=v1.0.0. An existing name is refused.
fixture:
	$(if $(FIXTURE),,$(error set FIXTURE to the name of the new fixture))
	go test -count=1 $(TEST_FLAGS) ./tests -run TestWriteFixture -write-fixture '$(FIXTURE)'

lint:
	$(GOLANGCI_LINT) run ./...
	cd comparison && $(GOLANGCI_LINT) run ./...

analyze:
	go build ./...
	go vet ./...
	go vet -C comparison ./...
	$(MAKE) lint

# .ci/run runs the stages of verify, and more; see docs/testing.md.
verify:
	$(MAKE) -j1 analyze test test-portable-poller test-comparison

install-lint:
	go install $(GOLANGCI_LINT_PACKAGE)

# Needs Node.js 20. The tests of Node.js are skipped until this has run.
node-example:
	cd examples/node && npm ci --ignore-scripts && npm run build

# Needs $(PYTHON) 3.11 with grpcio, protobuf, pip and setuptools. It builds the wheel, and installs it in the virtual
# environment bin/python. The tests of Python are skipped until this has run.
python-package:
	rm -rf bin/python
	$(PYTHON) -m venv --system-site-packages --without-pip bin/python
	cp -R python bin/python/source
	bin/python/bin/python -m pip wheel --quiet --no-index --no-deps --no-build-isolation --wheel-dir bin/python bin/python/source
	bin/python/bin/python -m pip install --quiet --no-index --no-deps --ignore-installed bin/python/cutline-*.whl

# Needs ruff, and mypy with types-protobuf.
lint-python:
	cd python && $(PYTHON) -m ruff check --config pyproject.toml . ../examples/python && \
		$(PYTHON) -m ruff format --check --config pyproject.toml . ../examples/python && $(PYTHON) -m mypy

# Needs protoc 3.21, as in Debian 12. The code of a later version does not load with the protobuf package of Debian 12.
generate-python:
	protoc --version | grep -q ' 3\.21\.'
	cd api && protoc --python_out=../python/src --pyi_out=../python/src $(patsubst %,cutline/v1/%.proto,cutline txn feed leases proxy)

generate:
	cd api && $(BUF) generate
	cd internal/frontend/etcdapi/proto && $(BUF) generate

demo: build
	@scripts/demo.sh

bench: build
	@WORKLOAD='$(WORKLOAD)' KEYS='$(KEYS)' RATE='$(RATE)' REGIONS='$(REGIONS)' NODES_PER_REGION='$(NODES_PER_REGION)' \
		CELLS='$(CELLS)' WARMUP='$(WARMUP)' DURATION='$(DURATION)' RETENTION='$(RETENTION)' CPUS_PER_NODE='$(CPUS_PER_NODE)' \
		DEV_FLAGS='$(DEV_FLAGS)' BENCH_FLAGS='$(BENCH_FLAGS)' scripts/bench.sh

bench-scaling bench-cut-scaling: override SCENARIO_FLAGS := -nodes 12 $(SCENARIO_FLAGS)

# Its defaults suit 32 cores, so it takes none of the variables above. It needs root; see docs/benchmarking.md.
bench-region: build
	@go build -o bin/region ./tests/benchmarks/region
	@bin/region $(REGION_FLAGS) $(SCENARIOS)

# One scenario, such as bench-kill; see docs/benchmarking.md.
bench-%: build
	@go build -o bin/benchmarks ./tests/benchmarks
	@bin/benchmarks -workload '$(WORKLOAD)' -keys '$(KEYS)' -rate '$(RATE)' -cells '$(CELLS)' -warmup '$(WARMUP)s' -duration '$(DURATION)s' \
		-retention '$(RETENTION)' -cpus-per-node '$(CPUS_PER_NODE)' $(SCENARIO_FLAGS) $*
