#!/bin/sh
# Usage: comparison/etcdbench/run.sh cutline|etcd [FLAG...]
# Starts that store on CPUs 0 to 11, runs etcdbench with the flags on CPUs 12 to 19, and prints its result.
# Cutline has three regions and 400 cells. etcd, which is $ETCD or on PATH, has three members, on ports from 23790.
set -eu
cd "$(dirname "$0")/../.."
. scripts/cluster.sh
store=$1
shift
go build -C comparison -o "$work_directory/etcdbench" ./etcdbench

if [ "$store" = cutline ]; then
	go build -o "$cutline" ./cmd/cutline
	GOMAXPROCS=4 start_cluster --regions 3 --cells 400 --workload control-plane --keys 100000
	index=0
	for pid in $(list_node_field pid); do
		first_cpu=$((index % 3 * 4))
		taskset -a -p -c "$first_cpu-$((first_cpu + 3))" "$pid" >/dev/null
		index=$((index + 1))
	done
	endpoints=$(list_node_field endpoint | head -n 3 | paste -s -d , -)
else
	members=0=http://127.0.0.1:23800,1=http://127.0.0.1:23801,2=http://127.0.0.1:23802
	member_pids=
	for index in 0 1 2; do
		taskset -c "$((index * 4))-$((index * 4 + 3))" "${ETCD:-etcd}" --name "$index" --data-dir "$work_directory/$index" \
			--listen-client-urls "http://127.0.0.1:2379$index" --advertise-client-urls "http://127.0.0.1:2379$index" \
			--listen-peer-urls "http://127.0.0.1:2380$index" --initial-advertise-peer-urls "http://127.0.0.1:2380$index" \
			--initial-cluster "$members" --quota-backend-bytes 8589934592 --log-level error &
		member_pids="$member_pids $!"
	done
	# shellcheck disable=SC2086 # member_pids is a list of words.
	stop_cluster() { kill -KILL $member_pids && wait; }
	endpoints=127.0.0.1:23790,127.0.0.1:23791,127.0.0.1:23792
fi
taskset -c 12-19 "$work_directory/etcdbench" -endpoints "$endpoints" "$@"
