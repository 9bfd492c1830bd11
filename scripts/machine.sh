#!/bin/bash
# Runs one machine's part of a benchmark on many machines. Every machine runs the same
# command from the repository root, and skips it if it is for the other role.
# docs/benchmarking.md describes the commands and the variables.
set -euo pipefail

: "${MACHINES:?is a file with one line for each machine: HOST server|generator REGION [ZONE]}"
: "${CERTS:=certs}" "${CUTLINE:=bin/cutline}" "${WORKLOAD:=workloads/control-plane.json}"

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

load_keys() {
	if [ "$HOST" = "$(list_hosts generator | sed -n 1p)" ]; then
		"$CUTLINE" init --workload "$WORKLOAD" --keys "${KEYS:?}" --cells "${CELLS:?}" --retention "${RETENTION:-2m}" --timeout 120s
	fi
	for _ in $(seq 120); do
		if "$CUTLINE" cut latest >/dev/null 2>&1; then break; fi
		sleep 1
	done
	run_generator --load-only >"$OUTPUT_DIRECTORY/load.out" 2>"$OUTPUT_DIRECTORY/load.log"
}

# run_traffic NAME START_TIME FLAG...
run_traffic() {
	local path=$OUTPUT_DIRECTORY/$1
	run_generator --skip-load --timeline --result-file "$path.json" --start-at "${@:2}" >"$path.out" 2>"$path.log"
}

command=${1:?expected a command: certs, start, stop, load, run or cli}
shift
if [ "$command" = certs ]; then
	create_certificates
	exit
fi
read -r _ role region zone < <(awk -v host="${HOST:?is the name of this machine in MACHINES}" '$1 == host' "$MACHINES") ||
	{ echo "$MACHINES does not list $HOST." >&2 && exit 2; }
mkdir -p "${OUTPUT_DIRECTORY:?}"
CUTLINE_ENDPOINTS=$(list_hosts server | sed 's/$/:7400/' | paste -s -d , -)
export CUTLINE_ENDPOINTS CUTLINE_TLS_CA=$CERTS/ca.crt CUTLINE_TLS_CERT=$CERTS/client-admin.crt CUTLINE_TLS_KEY=$CERTS/client-admin.key

case $command/$role in
start/server) start_server "$@" ;;
stop/server) kill "$@" "$(cat "$OUTPUT_DIRECTORY/server.pid")" ;;
load/generator) load_keys ;;
run/generator) run_traffic "$@" ;;
cli/*) "$CUTLINE" "$@" ;;
start/generator | stop/generator | load/server | run/server) ;;
*) echo "Unknown command $command or role $role." >&2 && exit 2 ;;
esac
