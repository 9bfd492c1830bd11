#!/bin/sh
# Measures a light service alone, beside a principal that overloads the cluster, and beside the
# same principal under a rate limit. Each line of output is a case and the light service's result.
set -eu
cd "$(dirname "$0")/.."
. scripts/cluster.sh

: "${CPUS_PER_NODE:=0}" "${KEYS:=200000}" "${IN_FLIGHT:=150000}" "${LIMIT_RATE:=100000}" "${DURATION:=5}" "${ROUNDS:=3}"
workload=workloads/read-mostly.json
pinning_command=
if [ "$CPUS_PER_NODE" -gt 0 ]; then
	pinning_command="taskset -c $(list_generator_cpus 3)"
fi

run_generator() {
	select_principal "$1"
	shift
	$pinning_command "$cutline" bench --workload "$workload" --keys "$KEYS" --regions 1 --output json "$@" 2>/dev/null
}

run_as_admin() {
	select_principal admin
	"$cutline" "$@" >/dev/null
}

measure_light_service() {
	printf '%s ' "$1"
	run_generator service --skip-load --rate 10000 --clients 40 --warmup 1 --duration "$DURATION" | tail -n 1
}

measure_beside_heavy_service() {
	run_generator heavy --skip-load --in-flight "$IN_FLIGHT" --clients 240 --warmup 0 --duration $((DURATION + 2)) >/dev/null &
	measure_light_service "$1"
	wait $! || true
}

start_cluster --tls --cells 96 --retention 2m --cpus-per-node "$CPUS_PER_NODE" --workload "$workload" --keys "$KEYS"
run_as_admin certs client heavy --dir "$cluster_directory/certs"
run_as_admin grant set heavy '' write
run_generator service --load-only >/dev/null
for _ in $(seq "$ROUNDS"); do
	measure_light_service alone
	measure_beside_heavy_service unlimited
	run_as_admin limit set heavy "$LIMIT_RATE"
	measure_beside_heavy_service limited
	run_as_admin limit delete heavy
done
