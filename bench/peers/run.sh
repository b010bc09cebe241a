#!/usr/bin/env bash
# Measures one peer on this machine, as a new primary with four replicas:
#
#   run.sh --prefix DIRECTORY --data DIRECTORY --system SYSTEM [--scenario SCENARIO]
#          [--base-port 12000] [--primary-cores LIST] [--replica-cores LIST] [--client-cores LIST]
#          [--failure-timeout-ms MS] [--tigerbeetle-binary PATH] [--tigerbeetle-cache 4GiB] [-- flags of peerbench run]
#
# SYSTEM is postgres, postgres-barrier, mysql, valkey, etcd, tigerbeetle, or
# tigerbeetle-ordered, whose payment ids increase.
# SCENARIO is steady, capacity or search, with three replicas behind a 1 ms round
# trip; or, for valkey, etcd and tigerbeetle, kill or pause, which signal the primary
# 10 s into a steady run. Valkey and etcd then have no link delay, and a light load.
# The data directory is removed after a success.
source "$(dirname "$0")/../common.sh"
prefix=required data=required system=required scenario=search base_port=12000 failure_timeout_ms=500
primary_cores=$all_cores replica_cores=$all_cores client_cores=$all_cores
tigerbeetle_binary='' tigerbeetle_cache=4GiB
parse_options "$@"
scripts=$(dirname "$0") peerbench=$prefix/bin/peerbench
[[ $system != tigerbeetle* || -x $tigerbeetle_binary ]] || fail "system=$system needs --tigerbeetle-binary with the path of an executable"
create_data_directory "$data"

# PostgreSQL must stop its own child processes.
if [[ $system == postgres* ]]; then clean_up_on_exit QUIT; else clean_up_on_exit KILL; fi
addresses=()

# start_node INDEX OPTION... runs node INDEX of the system.
start_node() {
	local cores=$replica_cores
	(($1 > 0)) || cores=$primary_cores
	start_process "node$1" "$cores" "$scripts/${system%-*}.sh" --prefix "$prefix" --data "$data/node$1" --index "$@"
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
	local index members
	members=$(IFS=, && echo "${addresses[*]:0:5}")
	for index in "${!addresses[@]}"; do
		if [[ $system == valkey ]]; then
			start_node "$index" --port "${addresses[index]##*:}" --primary "${addresses[0]}" --failure-timeout-ms "$failure_timeout_ms"
		elif ((index < 5)); then
			start_node "$index" --members "$members" --failure-timeout-ms "$failure_timeout_ms"
		fi
	done
	run_client "$peerbench" run "$system" steady --address "$members" --rate 1000 --accounts 100000 --duration 17s 2>&1 |
		call_during_load signal_reported_primary "$1"
}

# signal_reported_primary SIGNAL LINE takes the primary's index from that line of peerbench.
signal_reported_primary() { kill "-$1" "${pids[${2##*primary_index=}]}"; }

# Replicas 0 and 1 share a zone, as do 2 and 3. A replica dials only those with a higher index.
start_tigerbeetle() {
	local index peer members
	for index in {0..4}; do
		members=()
		for peer in {0..4}; do
			members+=("127.0.0.1:$((base_port + 2 * peer + (peer / 2 > index / 2)))")
		done
		start_node "$index" --members "$(IFS=, && echo "${members[*]}")" --binary "$tigerbeetle_binary" --cache "$tigerbeetle_cache"
	done
	for index in 2 3 4; do
		start_process "proxy$index" "$replica_cores" "$peerbench" proxy --dir "$data/link$index" \
			--listen "127.0.0.1:$((base_port + 2 * index + 1))" --target "${addresses[index]}"
	done
	for index in {0..4}; do
		wait_until grep -q transition_to_normal "$data/node$index.log"
	done
}

# The primary of a view is the replica with its number modulo 5.
get_tigerbeetle_view() { sed -En 's/.*transition_to_normal.*[=.]([0-9]+) primary$/\1/p' "$data"/node?.log | sort -n | tail -1; }

signal_tigerbeetle_primary() {
	local view
	view=$(get_tigerbeetle_view)
	kill "-$1" "${pids[view % 5]}"
	echo "sent signal=$1 to the primary of view=$view"
}

# measure_tigerbeetle SCENARIO FLAG... runs that scenario of peerbench. More sessions shorten a write gap, since each retries by itself.
measure_tigerbeetle() {
	echo "first view: $(get_tigerbeetle_view)"
	NODE_PATH=$prefix/tigerbeetle/node_modules run_client "$peerbench" run "$system" "$@" --address "$(IFS=, && echo "${addresses[*]:0:5}")"
	echo "last view: $(get_tigerbeetle_view)"
}

for index in {0..6}; do
	addresses+=("127.0.0.1:$((base_port + 2 * index))")
done
[[ $system != tigerbeetle* ]] || start_tigerbeetle
case $system:$scenario in
valkey:kill | etcd:kill) measure_failover KILL ;;
valkey:pause | etcd:pause) measure_failover STOP ;;
tigerbeetle*:kill) measure_tigerbeetle steady --sessions 4 | call_during_load signal_tigerbeetle_primary KILL ;;
tigerbeetle*:pause) measure_tigerbeetle steady --sessions 4 | call_during_load signal_tigerbeetle_primary STOP ;;
tigerbeetle*) measure_tigerbeetle "$scenario" ;;
etcd:* | *:kill | *:pause) fail "system=$system has no scenario=$scenario" ;;
postgres:* | postgres-barrier:* | mysql:* | valkey:*) measure_throughput ;;
*) fail "system=$system: expected postgres, postgres-barrier, mysql, valkey, etcd, tigerbeetle or tigerbeetle-ordered" ;;
esac
