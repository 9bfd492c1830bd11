#!/bin/bash
# Runs one machine's part of a benchmark on many machines. Every machine runs the same
# command from the repository root, and skips it if it is for the other role.
# docs/benchmarking.md describes the commands and the variables.
set -euo pipefail

: "${MACHINES:?is a file with one line for each machine: HOST server|generator REGION [ZONE]}"
: "${CERTS:=certs}" "${CUTLINE:=bin/cutline}" "${WORKLOAD:=workloads/control-plane.json}"
# Each generator writes a key under READY_PREFIX when it is ready for a run.
READY_PREFIX=bench-ready

# list_hosts ROLE prints the hosts of ROLE in the order of the file.
list_hosts() { awk -v role="$1" '$2 == role { print $1 }' "$MACHINES"; }

create_certificates() {
	"$CUTLINE" certs ca --dir "$CERTS"
	"$CUTLINE" certs client admin --dir "$CERTS"
	for host in $(list_hosts server); do
		"$CUTLINE" certs node "$host" --host "$host" --dir "$CERTS"
	done
}

start_server() {
	local listen_host=${LISTEN_HOST:-0.0.0.0}
	"$CUTLINE" server --name "$HOST" --region "$region" --zone "$zone" --data-dir "${DATA_DIRECTORY:?}" --advertise-host "$HOST" \
		--listen "$listen_host:7400" --peer-listen "$listen_host:7401" --metrics-listen "$listen_host:7402" \
		--tls-cert "$CERTS/node-$HOST.crt" --tls-key "$CERTS/node-$HOST.key" "$@" >>"$OUTPUT_DIRECTORY/server.log" 2>&1 &
	echo $! >"$OUTPUT_DIRECTORY/server.pid"
}

# run_generator FLAG... runs this machine's process of `cutline bench`.
run_generator() {
	local region_count process_index
	region_count=$(awk '$2 == "server" { print $3 }' "$MACHINES" | sort -u | wc -l)
	# Process I generates the traffic of region I mod region_count.
	process_index=$(awk '$2 == "generator" { print count[$3]++, $3, $1 }' "$MACHINES" | sort -k1,1n -k2,2 | awk -v host="$HOST" '$3 == host { print NR - 1 }')
	"$CUTLINE" bench --workload "$WORKLOAD" --keys "${KEYS:?}" --regions "$region_count" --output json \
		--process-count "$(list_hosts generator | wc -l)" --process-index "$process_index" "$@"
}

# export_cluster_id waits until the cluster exists. Commands outside loopback need its ID.
export_cluster_id() {
	if [ -n "${CUTLINE_CLUSTER_ID:-}" ]; then return; fi
	CUTLINE_CLUSTER_ID=$("$CUTLINE" status --output json --timeout 120s | sed 's/.*"cluster_id":"\([^"]*\)".*/\1/')
	export CUTLINE_CLUSTER_ID
}

load_keys() {
	if [ "$HOST" = "$(list_hosts generator | sed -n 1p)" ]; then
		"$CUTLINE" init --workload "$WORKLOAD" --keys "${KEYS:?}" --cells "${CELLS:?}" --retention "${RETENTION:-2m}" --timeout 120s
	fi
	export_cluster_id
	for _ in $(seq 120); do
		if "$CUTLINE" cut latest >/dev/null 2>&1; then break; fi
		sleep 1
	done
	run_generator --load-only >"$OUTPUT_DIRECTORY/load.out" 2>"$OUTPUT_DIRECTORY/load.log"
}

# wait_for_generators NAME START waits until every generator has begun run NAME, and so has ended its load.
# It prints the start time: START, or for +SECONDS that long after the last generator became ready.
wait_for_generators() {
	local expected_count revisions ready_count deadline=$((SECONDS + ${WAIT_SECONDS:-900}))
	expected_count=$(list_hosts generator | wc -l)
	while :; do
		revisions=$("$CUTLINE" list "$READY_PREFIX/$1/" --output json | sed 's/.*"revision":\([0-9]*\).*/\1/') || revisions=
		ready_count=$(wc -w <<<"$revisions")
		if [ "$ready_count" -ge "$expected_count" ]; then break; fi
		if [ "$SECONDS" -ge "$deadline" ]; then
			echo "Only $ready_count of $expected_count generators are ready for run $1." >&2
			return 1
		fi
		sleep 1
	done
	case $2 in
	+*) echo $(($(sort -n <<<"$revisions" | tail -n 1) / 1000000 + ${2#+})) ;;
	*) echo "$2" ;;
	esac
}

# sleep_until UNIX_SECONDS
sleep_until() {
	local delay=$(($1 - $(date +%s)))
	if [ "$delay" -gt 0 ]; then sleep "$delay"; fi
}

# run_traffic NAME START FLAG...
run_traffic() {
	local path=$OUTPUT_DIRECTORY/$1 start status=0
	# The keys of an earlier run with this name would end the wait early, at different start times.
	"$CUTLINE" put "$READY_PREFIX/$1/$HOST" "" --if-absent --timeout 60s >/dev/null || status=$?
	if [ "$status" = 4 ]; then echo "A run with the name $1 has already begun; choose another name." >&2; fi
	if [ "$status" != 0 ]; then return "$status"; fi
	start=$(wait_for_generators "$1" "$2")
	echo "$start" >"$path.start"
	run_generator --skip-load --timeline --result-file "$path.json" --start-at "$start" "${@:3}" >"$path.out" 2>"$path.log"
}

# run_beside_traffic COMMAND NAME START FLAG... runs `cutline COMMAND` at START, on one machine only.
run_beside_traffic() {
	local path=$OUTPUT_DIRECTORY/$2-$1 start
	if [ "$HOST" != "${CHECK_HOST:-$(list_hosts generator | tail -n 1)}" ]; then return; fi
	start=$(wait_for_generators "$2" "$3")
	sleep_until "$start"
	local TIMEFORMAT="$1 took %1R s"
	{ time "$CUTLINE" "$1" --output json "${@:4}" >"$path.out"; } 2>"$path.log"
}

command=${1:?expected a command: certs, start, stop, load, run, check, verify or cli}
shift
if [ "$command" = certs ]; then
	create_certificates
	exit
fi
read -r _ role region zone < <(awk -v host="${HOST:?is the name of this machine in MACHINES}" '$1 == host' "$MACHINES") ||
	{ echo "$MACHINES does not list $HOST." >&2 && exit 2; }
mkdir -p "${OUTPUT_DIRECTORY:?}"
# The servers of this machine's region come first.
CUTLINE_ENDPOINTS=$(awk -v region="$region" '$2 == "server" { print ($3 != region), NR, $1 ":7400" }' "$MACHINES" |
	sort -k1,1n -k2,2n | cut -d ' ' -f 3 | paste -s -d , -)
export CUTLINE_ENDPOINTS CUTLINE_TLS_CA=$CERTS/ca.crt CUTLINE_TLS_CERT=$CERTS/client-admin.crt CUTLINE_TLS_KEY=$CERTS/client-admin.key

case $command/$role in
run/generator | check/* | verify/* | cli/*) export_cluster_id ;;&
start/server) start_server "$@" ;;
stop/server) kill "$@" "$(cat "$OUTPUT_DIRECTORY/server.pid")" ;;
load/generator) load_keys ;;
run/generator) run_traffic "$@" ;;
check/* | verify/*) run_beside_traffic "$command" "$@" ;;
cli/*) "$CUTLINE" "$@" ;;
start/generator | stop/generator | load/server | run/server) ;;
*) echo "Unknown command $command or role $role." >&2 && exit 2 ;;
esac
