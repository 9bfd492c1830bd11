#!/bin/sh
# Usage: comparison/etcdbench/scale.sh tenants|revoke|large
# Starts three nodes on CPUs 0 to 11, and prints the results of etcdbench, which runs on CPUs 12 to 23.
#   tenants  puts to 2,000 namespaces, first alone and then beside a saturated one
#   revoke   puts to one namespace while another revokes a lease with a million keys
#   large    puts 10,000 keys/s to a namespace of 8 GiB, while one node restarts and then loses its disk; it needs jq
set -eu
cd "$(dirname "$0")/../.."
. scripts/cluster.sh
go build -C comparison -o "$work_directory/etcdbench" ./etcdbench
go build -o "$cutline" ./cmd/cutline
start_cluster --cpus-per-node 4 --retention 1m

run_benchmark() { taskset -c 12-23 "$work_directory/etcdbench" -endpoints "$CUTLINE_ENDPOINTS" "$@"; }

# time_step DESCRIPTION COMMAND... prints the duration of the command.
time_step() {
	description=$1
	shift
	start_time=$(date +%s)
	"$@"
	echo "$description took $(($(date +%s) - start_time)) s"
}

create_tenants() {
	seq -f 'tenant-%.0f' 0 1999 | xargs -n 1 -P 16 "$cutline" namespace create >/dev/null
}

restart_first_node() {
	pid=$(list_node_field pid | head -n 1)
	kill -KILL "$pid"
	while kill -0 "$pid" 2>/dev/null; do sleep 0.1; done
	eval "exec $(jq -r '.nodes[0].command | @sh' "$cluster_directory/cluster.json")" 2>"$cluster_directory/restart.log" &
	restarted_pid=$!
	stop_cluster() { kill -KILL "$restarted_pid" "$launcher_pid" 2>/dev/null || true; }
	until curl -sf "$(list_node_field metrics_url | head -n 1 | sed 's/metrics$/readyz?replicas/')"; do
		kill -0 "$restarted_pid"
		sleep 0.1
	done
}

case $1 in
tenants)
	time_step "Creating 2,000 namespaces" create_tenants
	set -- -namespace tenant- -namespace-count 2000 -cases put,get -callers 2000 -rate 2000 -duration 3s
	run_benchmark "$@"
	run_benchmark -cases put -callers 500 -duration 10s &
	run_benchmark "$@"
	wait $!
	;;
revoke)
	"$cutline" namespace create neighbor >/dev/null
	run_benchmark -namespace neighbor -cases revoke -callers 3 -range-keys 1000000 -duration 15s
	;;
large)
	"$cutline" namespace create large --quota 10GiB >/dev/null
	time_step "The load" run_benchmark -namespace large -cases overwrite -callers 1 -range-keys 525000 -value-bytes 16384 \
		-warmup 0s -duration 0s
	"$cutline" namespace list
	# etcd clients do not repeat a write that loses its connection, so they use the other two nodes.
	run_benchmark -endpoints "${CUTLINE_ENDPOINTS#*,}" -namespace large -cases put -callers 500 -rate 10000 -duration 400s &
	writer_pid=$!
	sleep 3
	time_step "The restart" restart_first_node
	kill -KILL "$restarted_pid"
	wait "$restarted_pid" || true
	rm -rf "$(list_node_field data_directory | head -n 1)"
	"$cutline" dev add-node --dir "$cluster_directory" --zone z0 >/dev/null
	time_step "The replacement" "$cutline" node decommission r00-n0 --timeout 100s
	wait "$writer_pid"
	;;
*)
	echo "The scenario is $1; expected tenants, revoke or large." >&2
	exit 2
	;;
esac
