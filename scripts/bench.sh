#!/bin/sh
# `make bench`: runs one workload on a temporary cluster. The Makefile supplies the
# variables. The last two lines of output are JSON: the servers' resource usage,
# and the result of `cutline bench`.
set -eu
cd "$(dirname "$0")/.."
. scripts/cluster.sh

node_count=$((REGIONS * NODES_PER_REGION))
pinning_command=
if [ "$CPUS_PER_NODE" -gt 0 ]; then
	pinning_command="taskset -c $(list_generator_cpus "$node_count")"
fi

run_generator() {
	# shellcheck disable=SC2086 # pinning_command and BENCH_FLAGS are lists of words.
	$pinning_command "$cutline" bench --workload "$WORKLOAD" --keys "$KEYS" --rate "$RATE" --regions "$REGIONS" \
		--warmup "$WARMUP" --duration "$DURATION" $BENCH_FLAGS "$@"
}

# get_cpu_seconds prints the user and system time of all nodes since their start.
get_cpu_seconds() {
	for pid in $(list_node_field pid); do
		if [ -d /proc/self ]; then
			awk -v ticks_per_second="$(getconf CLK_TCK)" '{ print ($14 + $15) / ticks_per_second }' "/proc/$pid/stat"
		else
			ps -o time= -p "$pid" | awk -F : '{ for (field = 1; field <= NF; field++) seconds = 60 * seconds + $field; print seconds }'
		fi
	done | awk '{ total += $1 } END { printf "%.2f", total }'
}

# get_steal_seconds prints the time for which a hypervisor has kept the machine's CPUs
# waiting, or 0 where /proc is missing.
get_steal_seconds() {
	if [ -f /proc/stat ]; then
		awk -v ticks_per_second="$(getconf CLK_TCK)" '$1 == "cpu" { print $9 / ticks_per_second }' /proc/stat
	else
		echo 0
	fi
}

# list_peak_memory prints each node's peak resident size in KiB, or its current one
# where /proc is missing.
list_peak_memory() {
	for pid in $(list_node_field pid); do
		if [ -d /proc/self ]; then
			awk '$1 == "VmHWM:" { print $2 }' "/proc/$pid/status"
		else
			ps -o rss= -p "$pid"
		fi
	done
}

# shellcheck disable=SC2086 # DEV_FLAGS is a list of words.
start_cluster --regions "$REGIONS" --nodes-per-region "$NODES_PER_REGION" --cells "$CELLS" --retention "$RETENTION" \
	--cpus-per-node "$CPUS_PER_NODE" --workload "$WORKLOAD" --keys "$KEYS" $DEV_FLAGS

run_generator --load-only >/dev/null
initial_cpu_seconds=$(get_cpu_seconds)
initial_steal_seconds=$(get_steal_seconds)
generator_exit_code=0
run_generator --skip-load --output json >"$work_directory/result.json" || generator_exit_code=$?
usage=$(list_peak_memory | awk -v initial="$initial_cpu_seconds" -v final="$(get_cpu_seconds)" \
	-v initial_steal="$initial_steal_seconds" -v final_steal="$(get_steal_seconds)" '
	{ total += $1; if ($1 > largest) largest = $1 }
	END {
		printf "{\"server_count\":%d,\"server_cpu_s\":%.2f,\"server_peak_memory_mib\":%.0f,\"max_server_peak_memory_mib\":%.0f,\"steal_s\":%.1f}",
			NR, final - initial, total / 1024, largest / 1024, final_steal - initial_steal
	}')
stop_cluster

echo "$usage"
cat "$work_directory/result.json"
exit "$generator_exit_code"
