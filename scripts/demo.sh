#!/bin/sh
# `make demo`: runs a light control-plane load on six emulated regions, and then
# checks that two replicas return the same policies at one cut.
set -eu
cd "$(dirname "$0")/.."
. scripts/cluster.sh

workload=workloads/control-plane.json
key_count=30000

echo "== Starting 6 regions of 3 nodes, 70 to 200 ms apart"
start_cluster --regions 6 --workload "$workload" --keys "$key_count"

echo "== Running the control-plane workload"
bench_exit_code=0
"$cutline" bench --workload "$workload" --regions 6 --keys "$key_count" --rate 600 --warmup 2 --duration 10 \
	>"$work_directory/report" || bench_exit_code=$?
sed '/^{/d' "$work_directory/report" # The JSON line repeats the text.
[ "$bench_exit_code" -eq 0 ] || exit "$bench_exit_code"

cut_number=$("$cutline" cut latest --output json | sed -n 's/.*"cut": *\([0-9][0-9]*\).*/\1/p')
echo "== Scanning all policies at cut $cut_number on two replicas"
total_row_count=0
for region in $(list_node_field region | uniq); do
	# With three nodes in a region, each node has a replica of each of its cells.
	for node in n0 n1; do
		"$cutline" scan "policy/$region/" --cut "$cut_number" --replica "$region-$node" --output json >"$work_directory/$node.rows"
	done
	row_count=$(($(wc -l <"$work_directory/n0.rows")))
	if [ "$row_count" -eq 0 ] || [ "$(cksum <"$work_directory/n0.rows")" != "$(cksum <"$work_directory/n1.rows")" ]; then
		echo "policy/$region/ is empty or differs: $row_count rows on $region-n0, $(($(wc -l <"$work_directory/n1.rows"))) on $region-n1" >&2
		exit 1
	fi
	echo "policy/$region/: $row_count rows, identical on $region-n0 and $region-n1"
	total_row_count=$((total_row_count + row_count))
done
echo "Cut $cut_number has $total_row_count policies, identical on both replicas."

echo "== Stopping the cluster"
stop_cluster
