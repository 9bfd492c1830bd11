#!/bin/bash
# Runs one workload on a temporary three-node cluster of another store, on loopback.
# The last line of output is the generator's result as JSON. comparison/README.md
# describes the variables. Requires Linux and Bash 5.1.
set -euo pipefail

fail_with_usage() {
	echo "$1" >&2
	echo "Usage: $0 etcd|cutline-etcd-api|oxia|dragonboat WORKLOAD [generator flags]" >&2
	exit 2
}

[ $# -ge 2 ] || fail_with_usage "STORE and WORKLOAD are required."
store=$1
workload=$2
shift 2
generator_flags=(--workload "$workload" "$@")

: "${ETCD:=etcd}" "${OXIA:=oxia}" "${OXIA_SHARDS:=6}" "${FIRST_CPU:=0}" "${CPUS_PER_NODE:=4}" "${BASE_PORT:=23800}"
: "${GENERATOR_CPUS:=$((FIRST_CPU + 3 * CPUS_PER_NODE))-$(($(getconf _NPROCESSORS_ONLN) - 1))}"
export GOGC=${GOGC:-400}

case $store in
etcd) command -v "$ETCD" >/dev/null || fail_with_usage "ETCD=$ETCD is not an executable." ;;
oxia) command -v "$OXIA" >/dev/null || fail_with_usage "OXIA=$OXIA is not an executable." ;;
cutline-etcd-api) [ "$FIRST_CPU" = 0 ] || fail_with_usage "FIRST_CPU=$FIRST_CPU; cutline dev pins its nodes from CPU 0." ;;
dragonboat) ;;
*) fail_with_usage "Unknown store \"$store\"." ;;
esac
[ -r "$workload" ] || fail_with_usage "The workload \"$workload\" is not readable."
if [ "$store" != dragonboat ] && ! taskset -c "$GENERATOR_CPUS" true 2>/dev/null; then
	fail_with_usage "GENERATOR_CPUS=$GENERATOR_CPUS is not a list of available CPUs; set it, or lower FIRST_CPU or CPUS_PER_NODE."
fi

work_directory=$(mktemp -d -t cutline-comparison.XXXXXX)
generator=${GENERATOR:-$work_directory/comparison}

# stop_processes kills the jobs of this shell, and removes their data.
stop_processes() {
	local exit_code=$? pid
	for pid in $(jobs -p); do
		kill -KILL "$pid" || true
		wait "$pid" || true
	done 2>/dev/null
	if [ "$exit_code" -ne 0 ]; then
		find "$work_directory" -maxdepth 1 -name '*.log' -size +0 -exec tail -v -n 5 {} + >&2
	fi
	rm -rf "$work_directory"
}
trap stop_processes EXIT
trap 'exit 130' INT TERM

# get_address NODE SERVICE prints the address of service 0, 1 or 2 of a node.
get_address() { echo "127.0.0.1:$((BASE_PORT + 3 * $1 + $2))"; }

list_addresses() { echo "$(get_address 0 "$1"),$(get_address 1 "$1"),$(get_address 2 "$1")"; }

# start_node NODE COMMAND... starts a command on the CPUs of a node.
start_node() {
	local node=$1 first_cpu=$((FIRST_CPU + $1 * CPUS_PER_NODE))
	shift
	taskset -c "$first_cpu-$((first_cpu + CPUS_PER_NODE - 1))" "$@" >"$work_directory/node-$node.log" 2>&1 &
}

# run_generator fails if a server exits before the generator.
run_generator() {
	taskset -c "$GENERATOR_CPUS" "$generator" "$store" "$@" "${generator_flags[@]}" &
	local generator_pid=$! finished_pid exit_code=0
	wait -n -p finished_pid || exit_code=$?
	if [ "$finished_pid" != "$generator_pid" ]; then
		echo "Server process $finished_pid exited with code $exit_code." >&2
		return 1
	fi
	return "$exit_code"
}

run_etcd() {
	local node members=
	for node in 0 1 2; do
		members+="${members:+,}node-$node=http://$(get_address $node 1)"
	done
	for node in 0 1 2; do
		start_node $node "$ETCD" --name "node-$node" --data-dir "$work_directory/node-$node" --initial-cluster "$members" \
			--listen-client-urls "http://$(get_address $node 0)" --advertise-client-urls "http://$(get_address $node 0)" \
			--listen-client-http-urls "http://$(get_address $node 2)" \
			--listen-peer-urls "http://$(get_address $node 1)" --initial-advertise-peer-urls "http://$(get_address $node 1)" \
			--quota-backend-bytes $((8 << 30)) --snapshot-count 100000 --max-txn-ops 1024 --log-level error
	done
	run_generator --endpoints "$(list_addresses 0)"
}

# run_cutline-etcd-api runs the driver of etcd, unchanged, on Cutline.
run_cutline-etcd-api() {
	local binary=${CUTLINE:-$work_directory/cutline} index key_flags=()
	for index in "${!generator_flags[@]}"; do
		[ "${generator_flags[index]}" != --keys ] || key_flags=(--keys "${generator_flags[index + 1]}")
	done
	[ -n "${CUTLINE:-}" ] || go build -C "$(dirname "$0")/.." -o "$binary" ./cmd/cutline
	"$binary" dev --dir "$work_directory/cluster" --base-port "$BASE_PORT" --cpus-per-node "$CPUS_PER_NODE" --retention 2m \
		--workload "$workload" "${key_flags[@]}" >"$work_directory/dev.log" 2>&1 &
	until [ -e "$work_directory/cluster/cluster.json" ]; do
		kill -0 $!
		sleep 0.1
	done
	store=etcd run_generator --endpoints "$(list_addresses 0)"
}

run_oxia() {
	local node configuration=$work_directory/cluster.yaml
	cat >"$configuration" <<-EOF
		namespaces:
		  - {name: default, initialShardCount: $OXIA_SHARDS, replicationFactor: 3, notificationsEnabled: false}
		servers:
	EOF
	for node in 0 1 2; do
		echo "  - {public: '$(get_address $node 0)', internal: '$(get_address $node 1)'}" >>"$configuration"
		start_node $node "$OXIA" server --public-addr "$(get_address $node 0)" --internal-addr "$(get_address $node 1)" \
			--metrics-addr "$(get_address $node 2)" --data-dir "$work_directory/node-$node/db" --wal-dir "$work_directory/node-$node/wal" \
			--wal-sync-data=true --db-cache-size-mb 2048 --log-level warn
	done
	taskset -c "$GENERATOR_CPUS" "$OXIA" coordinator --public-addr "$(get_address 3 0)" --internal-addr "$(get_address 3 1)" \
		--metrics-addr "$(get_address 3 2)" --cconfig "$configuration" --file-clusters-status-path "$work_directory/status.json" \
		--log-level warn >"$work_directory/coordinator.log" 2>&1 &
	run_generator --endpoint "$(get_address 0 0)"
}

run_dragonboat() {
	local node
	for node in 0 1 2; do
		start_node $node "$generator" dragonboat --raft-addresses "$(list_addresses 1)" --data-dir "$work_directory" \
			--node-index $node --result-file "$work_directory/result-$node.json" "${generator_flags[@]}"
	done
	while [ -n "$(jobs -p)" ]; do
		wait -n
	done
	"$generator" dragonboat merge "$work_directory"/result-{0,1,2}.json
}

[ -n "${GENERATOR:-}" ] || go build -C "$(dirname "$0")" -o "$generator" .
"run_$store"
