#!/usr/bin/env bash
# Runs one experiment on a new cluster with TLS, whose relay and reader are beyond a link of real packets:
#
#   packetlink [flags of the link] longlink.sh --data DIRECTORY [--experiment lag] [--binary cascade]
#                                              [--readerlag readerlag] [--seconds 30]
#
#   lag       measures the reader's lag for that many seconds, at 40,000 payments/s
#   moves     the same, while the relay moves to another voter every 2 s
#   starved   the same, while the relay's parent shares one core with four busy processes
#   catch-up  times a relay that has missed that many seconds, while the load continues
#   snapshot  times its rebuild from an empty disk, after that many seconds at 100,000 payments/s
source "$(dirname "$0")/common.sh"
data=required experiment=lag binary=cascade readerlag=readerlag seconds=30
parse_options "$@"
far=(nsenter --net="${FAR_NAMESPACE:?run this script through packetlink}")
voters=home/a/a1=192.0.2.1,home/b/b1=192.0.2.2,home/c/c1=192.0.2.3 reader_address=198.51.100.2
create_data_directory "$data"
clean_up_on_exit KILL

call_cascade() { "$binary" "$@" --dir "$data"; }
run_bench() {
	"$binary" bench --address 192.0.2.1:7000 --ca-file "$data/tls/ca.crt" --user-password-file "$data/passwords/application" \
		--token-reads 0 --check-interval 100 "$@" >"$data/bench.log" 2>&1
}
move_relay() { call_cascade reparent s0-relay1 --to "s0-voter$1" >>"$data/moves.log" 2>&1; }

# start_server KIND ID [COMMAND...] starts a controller or a node, through COMMAND.
start_server() { start_process "$2" "$all_cores" "${@:3}" "$binary" "$1" --config "$data/cluster.yaml" --id "$2"; }

# get_applied_sequence ID
get_applied_sequence() {
	call_cascade status --json | tr -d '",' | awk -v id="$1" '$1 == "id:" { node = $2 } $1 == "applied_gtid:" && node == id { print $2 }' | cut -d: -f2
}
has_applied() { (($(get_applied_sequence s0-relay1) >= $1)); }

inject_moves() {
	for index in $(seq $((seconds / 2))); do
		move_relay $((index % 3 + 1)) &
		sleep 2
	done
}

starve_parent() {
	local core=${all_cores%%[,-]*}
	taskset --all-tasks --pid --cpu-list "$core" "$last_voter_pid" >/dev/null
	for _ in {1..4}; do taskset -c "$core" timeout "$seconds" sh -c 'while :; do :; done' & done
}

# measure_lag COMMAND runs COMMAND once the load is steady.
measure_lag() {
	local flags=(--dir "$data" --address "$reader_address:6000" --duration "${seconds}s")
	run_bench --rate 40000 --duration $((seconds + 6))s &
	local load=$!
	wait_until grep -qs ' 5 s:' "$data/bench.log"
	"$readerlag" "${flags[@]}" &
	"$1" &
	"${far[@]}" "$readerlag" "${flags[@]}" --reader s0-reader1
	wait "$load"
}

# The time of the first fifth, which includes the node's start, is left out.
measure_catch_up() {
	run_bench --rate 40000 --duration $((seconds * 3 / 2 + 5))s &
	local load=$! first last start
	wait_until grep -qs ' 5 s:' "$data/bench.log"
	first=$(get_applied_sequence s0-relay1)
	kill "${far_pids[@]}"
	sleep "$seconds"
	last=$(get_applied_sequence s0-voter3)
	start_server node s0-relay1 "${far[@]}"
	wait_until has_applied $((first + (last - first) / 5))
	first=$(get_applied_sequence s0-relay1) start=$EPOCHREALTIME
	wait_until has_applied "$last"
	last=$(get_applied_sequence s0-relay1)
	awk "BEGIN { printf \"catch-up: %.0f payments/s\n\", ($last - $first) / ($EPOCHREALTIME - $start) }"
	start_server node s0-reader1 "${far[@]}"
	wait "$load"
}

measure_snapshot() {
	kill "${far_pids[@]}"
	run_bench --rate 100000 --duration "${seconds}s"
	rm -r "$data/data/s0-relay1"
	start_server node s0-relay1 "${far[@]}"
	wait_until grep -q 'snapshot received' "$data/s0-relay1.log"
	grep -E 'snapshot (started|received)' "$data/s0-relay1.log" | grep -oE '(size|duration)=.*' | xargs echo snapshot:
	start_server node s0-reader1 "${far[@]}"
}

call_cascade init --voter "$voters" --controller "$voters" --relay west/west-a/w1=198.51.100.1 --reader "west/west-b/w2=$reader_address" >/dev/null
[[ $experiment != snapshot ]] || write_settings "$data" log_retention=64MiB
for index in 1 2 3; do
	start_server controller "c$index"
	start_server node "s0-voter$index"
done
last_voter_pid=$!
start_server node s0-relay1 "${far[@]}"
start_server node s0-reader1 "${far[@]}"
far_pids=("${pids[@]: -2}")
wait_until call_cascade bootstrap
wait_until move_relay 3
case $experiment in
lag) measure_lag true ;;
moves) measure_lag inject_moves ;;
starved) measure_lag starve_parent ;;
catch-up) measure_catch_up ;;
snapshot) measure_snapshot ;;
*) fail "experiment=$experiment is unknown; see the comment at the top of $0" ;;
esac
wait_until call_cascade verify
