#!/usr/bin/env bash
# Measures one system on this machine, as a new primary with four replicas:
#
#   run.sh --prefix DIRECTORY --data DIRECTORY --system SYSTEM [--scenario SCENARIO]
#          [--base-port 12000] [--primary-cores LIST] [--replica-cores LIST] [--client-cores LIST]
#          [--failure-timeout-ms MS] [-- flags of peerbench or cascade bench]
#
# SYSTEM is cascade, postgres, postgres-barrier, mysql, valkey or etcd.
# SCENARIO is steady, capacity or search, with three replicas behind a 1 ms round
# trip; or, for valkey and etcd, kill or pause, which signal the primary 5 s into
# a steady run without link delay. The data directory is removed after a success.
source "$(dirname "$0")/common.sh"
all_cores=$(awk '/Cpus_allowed_list/ {print $2}' /proc/self/status)
prefix=required data=required system=required scenario=search base_port=12000 failure_timeout_ms=500
primary_cores=$all_cores replica_cores=$all_cores client_cores=$all_cores
parse_options "$@"
scripts=$(dirname "$0") peerbench=$prefix/bin/peerbench
create_data_directory "$data"

pids=() addresses=()
stop_processes() {
	local status=$? signal=KILL
	# These two must stop their own child processes.
	[[ $system == postgres* ]] && signal=QUIT
	[[ $system == cascade ]] && signal=TERM
	{ kill -"$signal" "${pids[@]}" || true; wait; } 2>/dev/null
	if ((status == 0)); then rm -rf "$data"; else echo "logs are in $data" >&2; fi
}
trap stop_processes EXIT
trap 'exit 1' INT TERM

# start_process NAME CORES COMMAND... appends the process's id to pids.
start_process() {
	taskset -c "$2" "${@:3}" >"$data/$1.log" 2>&1 &
	pids+=($!)
}

# start_node INDEX OPTION... runs node INDEX of the system.
start_node() {
	local cores=$replica_cores
	(($1 > 0)) || cores=$primary_cores
	start_process "node$1" "$cores" "$scripts/${system%-barrier}.sh" --prefix "$prefix" --data "$data/node$1" --index "$@"
}

run_client() {
	taskset -c "$client_cores" "$@" "${extra_arguments[@]}"
}

measure_cascade() {
	local cascade=$prefix/bin/cascade primary_pid
	start_process dev "$replica_cores" "$cascade" dev --dir "$data/cluster" --topology "$scripts/voters.yaml" --base-port "$base_port"
	wait_until grep -q '^ready' "$data/dev.log"
	primary_pid=$("$cascade" status --dir "$data/cluster" --json |
		awk '/"role"/ {is_primary = /primary/} is_primary && /"pid"/ {print $2 + 0}')
	taskset --all-tasks --pid --cpu-list "$primary_cores" "$primary_pid" >/dev/null
	run_client "$cascade" bench "$scenario" --dir "$data/cluster"
}

measure_throughput() {
	local index delayed_primary=127.0.0.1:$((base_port + 20))
	start_process proxy "$replica_cores" "$peerbench" proxy --dir "$data/link" --listen "$delayed_primary" --target "${addresses[0]}"
	start_node 0 --port "$base_port"
	start_node 1 --port "${addresses[1]##*:}" --primary "${addresses[0]}"
	for index in 2 3 4; do
		start_node "$index" --port "${addresses[index]##*:}" --primary "$delayed_primary"
	done
	run_client "$peerbench" run "$system" "$scenario" --address "${addresses[0]}"
}

measure_failover() {
	local index members line primary_pid
	members=$(IFS=, && echo "${addresses[*]:0:5}")
	for index in "${!addresses[@]}"; do
		if [[ $system == valkey ]]; then
			start_node "$index" --port "${addresses[index]##*:}" --primary "${addresses[0]}" --failure-timeout-ms "$failure_timeout_ms"
		elif ((index < 5)); then
			start_node "$index" --members "$members" --failure-timeout-ms "$failure_timeout_ms"
		fi
	done
	run_client "$peerbench" run "$system" steady --address "$members" --rate 1000 --accounts 100000 --duration 12s 2>&1 |
		while read -r line; do
			echo "$line"
			if [[ $line =~ ^load\ starts.*primary_index=([0-9]+) ]]; then
				primary_pid=${pids[BASH_REMATCH[1]]}
				sleep 5
				kill "-$1" "$primary_pid"
			fi
		done
}

for index in {0..6}; do
	addresses+=("127.0.0.1:$((base_port + 2 * index))")
done
case $system:$scenario in
cascade:*) measure_cascade ;;
valkey:kill | etcd:kill) measure_failover KILL ;;
valkey:pause | etcd:pause) measure_failover STOP ;;
etcd:* | *:kill | *:pause) fail "system=$system has no scenario=$scenario" ;;
postgres:* | postgres-barrier:* | mysql:* | valkey:*) measure_throughput ;;
*) fail "system=$system: expected cascade, postgres, postgres-barrier, mysql, valkey or etcd" ;;
esac
