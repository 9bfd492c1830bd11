# Functions for scripts that need a temporary local cluster. Source this file from
# the repository root. On any exit, the cluster is stopped and its data removed.

cutline=bin/cutline
work_directory=$(mktemp -d "${TMPDIR:-/tmp}/cutline.XXXXXX")
cluster_directory=$work_directory/cluster
launcher_pid=

# start_cluster FLAG... passes the flags to `cutline dev`, returns once the cluster
# is ready, and points client commands at it.
start_cluster() {
	"$cutline" dev --dir "$cluster_directory" --base-port 0 "$@" >/dev/null &
	launcher_pid=$!
	until [ -f "$cluster_directory/cluster.json" ]; do
		if ! kill -0 "$launcher_pid" 2>/dev/null; then
			launcher_pid=
			echo "The cluster did not start." >&2
			exit 1
		fi
		sleep 0.1
	done
	CUTLINE_ENDPOINTS=$(list_node_field endpoint | paste -s -d , -)
	export CUTLINE_ENDPOINTS
	unset CUTLINE_TLS_CA CUTLINE_TLS_CERT CUTLINE_TLS_KEY
	if [ -d "$cluster_directory/certs" ]; then
		create_principal
	fi
}

# create_principal makes client commands act as a service, whose grant and rate limit are
# checked but never reached.
create_principal() {
	select_principal admin
	"$cutline" certs client service --dir "$cluster_directory/certs" >/dev/null
	"$cutline" grant set service '' write >/dev/null
	"$cutline" limit set service 1000000000 >/dev/null
	select_principal service
}

select_principal() {
	export CUTLINE_TLS_CA="$cluster_directory/certs/ca.crt"
	export CUTLINE_TLS_CERT="$cluster_directory/certs/client-$1.crt" CUTLINE_TLS_KEY="$cluster_directory/certs/client-$1.key"
}

# list_node_field NAME prints that field of each node in cluster.json, one per line.
list_node_field() {
	sed -n "s/^ *\"$1\": \"\{0,1\}\([^\",]*\).*/\1/p" "$cluster_directory/cluster.json"
}

# list_generator_cpus NODE_COUNT prints the range of CPUs that the pinned nodes leave, of
# the consecutive CPUs that this script may use.
list_generator_cpus() {
	allowed_cpus=$(awk '$1 == "Cpus_allowed_list:" { print $2 }' /proc/self/status)
	first_cpu=$((${allowed_cpus%%[-,]*} + $1 * CPUS_PER_NODE))
	last_cpu=${allowed_cpus##*[-,]}
	if [ "$first_cpu" -gt "$last_cpu" ]; then
		echo "$1 nodes with CPUS_PER_NODE=$CPUS_PER_NODE leave none of the CPUs $allowed_cpus for the generator." >&2
		exit 2
	fi
	echo "$first_cpu-$last_cpu"
}

stop_cluster() {
	if [ -n "$launcher_pid" ]; then
		kill "$launcher_pid" 2>/dev/null || true
		wait "$launcher_pid" || true
		launcher_pid=
	fi
}

handle_exit() {
	exit_code=$?
	stop_cluster
	if [ "$exit_code" -ne 0 ] && ls "$cluster_directory"/*.log >/dev/null 2>&1; then
		mv "$cluster_directory"/*.log "$work_directory"
		rm -rf "$cluster_directory"
		echo "The logs of the nodes remain in $work_directory." >&2
	else
		rm -rf "$work_directory"
	fi
	exit "$exit_code"
}

trap handle_exit EXIT
trap 'exit 129' HUP
trap 'exit 130' INT
trap 'exit 141' PIPE
trap 'exit 143' TERM
