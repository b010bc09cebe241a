#!/usr/bin/env bash
# Measures one peer on this machine, as a new primary with four replicas:
#
#   run.sh --prefix DIRECTORY --data DIRECTORY --system SYSTEM [--scenario SCENARIO]
#          [--base-port 12000] [--primary-cores LIST] [--replica-cores LIST] [--client-cores LIST]
#          [--failure-timeout-ms MS] [-- flags of peerbench run]
#
# SYSTEM is postgres, postgres-barrier, mysql, valkey or etcd.
# SCENARIO is steady, capacity or search, with three replicas behind a 1 ms round
# trip; or, for valkey and etcd, kill or pause, which signal the primary 5 s into
# a steady run without link delay. The data directory is removed after a success.
source "$(dirname "$0")/../common.sh"
prefix=required data=required system=required scenario=search base_port=12000 failure_timeout_ms=500
primary_cores=$all_cores replica_cores=$all_cores client_cores=$all_cores
parse_options "$@"
scripts=$(dirname "$0") peerbench=$prefix/bin/peerbench
create_data_directory "$data"

# PostgreSQL must stop its own child processes.
if [[ $system == postgres* ]]; then clean_up_on_exit QUIT; else clean_up_on_exit KILL; fi
addresses=()

# start_node INDEX OPTION... runs node INDEX of the system.
start_node() {
	local cores=$replica_cores
	(($1 > 0)) || cores=$primary_cores
	start_process "node$1" "$cores" "$scripts/${system%-barrier}.sh" --prefix "$prefix" --data "$data/node$1" --index "$@"
}

run_client() {
	taskset -c "$client_cores" "$@" "${extra_arguments[@]}"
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
valkey:kill | etcd:kill) measure_failover KILL ;;
valkey:pause | etcd:pause) measure_failover STOP ;;
etcd:* | *:kill | *:pause) fail "system=$system has no scenario=$scenario" ;;
postgres:* | postgres-barrier:* | mysql:* | valkey:*) measure_throughput ;;
*) fail "system=$system: expected postgres, postgres-barrier, mysql, valkey or etcd" ;;
esac
