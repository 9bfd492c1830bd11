#!/bin/sh
# Usage: loop_variants.sh "RATE..." VARIANT...
# Runs the main job at each rate, on one cluster for each value of CUTLINE_LOOPS.
set -eu
. scripts/cluster.sh
count_switches() {
	for pid in $(list_node_field pid); do cat "/proc/$pid"/task/*/status; done | awk '/ctxt_switches/ { sum += $2 } END { print sum }'
}
rates=$1
shift
flags="--workload workloads/control-plane.json --keys 3000000 --regions 1"
for variant in "$@"; do
	export CUTLINE_LOOPS="$variant"
	start_cluster $flags --nodes-per-region 3 --cells 96 --retention 2m --cpus-per-node 4 --profiling
	generator="taskset -c 12-$(($(nproc) - 1)) $cutline bench $flags"
	$generator --load-only >/dev/null 2>&1
	for rate in $rates; do
		${BEFORE_RUN:-true} "$cluster_directory" &
		initial_switches=$(count_switches)
		initial_ticks=$(for pid in $(list_node_field pid); do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }')
		$generator --skip-load --rate "$rate" --warmup 1 --duration "${DURATION:-6}" --output json >"$work_directory/result.json" 2>/dev/null || true
		final_ticks=$(for pid in $(list_node_field pid); do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }')
		printf '%s %s ticks=%s switches=%sk ' "$variant" "$rate" $((final_ticks - initial_ticks)) $((($(count_switches) - initial_switches) / 1000))
		python3 scripts/loop_variants.py <"$work_directory/result.json" || true
	done
	stop_cluster
	rm -rf "$cluster_directory"
done
