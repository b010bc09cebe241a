#!/usr/bin/env bash
# Runs one experiment on a new Cascade dev cluster with the production defaults:
#
#   cascade.sh --data DIRECTORY [--experiment steady] [--binary cascade] [--topology NAME]
#              [--rule majority] [--relay-parent auto|primary] [--secure false] [--memory-budget 4GiB]
#              [--log-retention 64GiB] [--payment-retention 0s] [--gateway false] [--shards 1] [--settings 'KEY=VALUE...']
#              [--primary-cores LIST] [--replica-cores LIST] [--client-cores LIST] [-- flags of cascade bench]
#
# The experiments are the scenarios of cascade bench, and:
#   stalls    steady, while the primary's process, its disk and two voters in turn stall for 200 ms
#   pauses    steady, while the primary is stopped for 300 ms every 2.3 s. With --winner-event primary_lost,
#             epoch_established or failover, the next voter that logs that event is stopped too.
#   kill, pause  steady, and after 10 s the primary gets SIGKILL or SIGSTOP. It returns 3 s later.
#   bad-link  steady, while the link between the primary and one voter is cut for 3 s at a time
#   uncached  steady, while the nodes' files are evicted from the page cache every second
#   cold      that scenario, beside a continuous backup
#   catch-up  times a relay 140 ms away that missed a closed-loop run (needs --topology regions)
#   restart   times a voter's restart after kill -9, and then its rebuild from an empty disk, under load
#   region-loss  steady, while the region home loses power every 20 s (needs --topology nearby-voters or distant-voters)
#   region-move  steady, while the shard moves to east and back, and then loses its primary (needs --topology two-regions)
source "$(dirname "$0")/common.sh"
data=required experiment=steady binary=cascade topology=voters rule=majority relay_parent=auto secure=false
memory_budget=4GiB log_retention=64GiB primary_cores=$all_cores replica_cores=$all_cores client_cores=$all_cores
payment_retention=0s gateway=false shards=1 settings=''
winner_event=''
parse_options "$@"
[[ $gateway == false || $secure == true ]] || fail "--gateway true needs --secure true"
create_data_directory "$data"
clean_up_on_exit TERM

call_cascade() { "$binary" "$@" --dir "$data/cluster"; }
inject_fault() { call_cascade dev fault "$@" >/dev/null; }
run_bench() { taskset -c "$client_cores" "$binary" bench "$@" "${extra_arguments[@]}"; }

# list_nodes FIELD PATTERN OUTPUT_FIELD prints OUTPUT_FIELD of each node whose FIELD matches.
list_nodes() {
	call_cascade status --json | tr -d '",' | awk -v field="$1:" -v pattern="^$2\$" -v output="$3:" '
		{ node[$1] = $2 }
		$1 == "counters:" && node[field] ~ pattern { print node[output] }'
}

get_applied_sequence() { list_nodes id "$1" applied_gtid | cut -d: -f2; }
has_applied() { (($(get_applied_sequence "$1") >= $2)); }

# time_recovery NODE LABEL starts NODE and prints how long it takes to apply
# what the primary had applied at that moment.
time_recovery() {
	local sequence start
	sequence=$(get_applied_sequence "$primary") start=$EPOCHREALTIME
	inject_fault start "$1"
	wait_until has_applied "$1" "$sequence"
	awk -v label="$2" "BEGIN { printf \"%s: %.2f s\n\", label, $EPOCHREALTIME - $start }"
}

inject_stalls() {
	local voter_pids
	mapfile -t voter_pids < <(list_nodes role voter pid)
	while sleep 1; do
		kill -STOP "$primary_pid" && sleep 0.2 && kill -CONT "$primary_pid" && sleep 1
		inject_fault slow-disk "$primary" --freeze && sleep 0.2 && inject_fault slow-disk "$primary" && sleep 1
		kill -STOP "${voter_pids[@]:0:2}" && sleep 0.2 && kill -CONT "${voter_pids[@]:0:2}"
		[[ ! -e $data/done ]] || return 0
	done
}

inject_pauses() {
	local -A pid_by_id
	local id stopped_pids log_descriptor line
	for id in $(list_nodes role 'primary|voter' id); do pid_by_id[$id]=$(list_nodes id "$id" pid); done
	sleep 8 # A process counts as starved for its first 10 s.
	while sleep 2 && [[ ! -e $data/done ]]; do
		exec {log_descriptor}< <(exec timeout 0.5 tail --quiet --lines 0 --follow "$data"/cluster/logs/s0-*.log)
		stopped_pids=("$(list_nodes role primary pid)")
		kill -STOP "${stopped_pids[0]}"
		while [[ $winner_event && ${#stopped_pids[@]} == 1 ]] && read -ru "$log_descriptor" line; do
			if [[ $line =~ msg=$winner_event\ id=([^ ]+) ]]; then
				stopped_pids+=("${pid_by_id[${BASH_REMATCH[1]}]}")
				kill -STOP "${stopped_pids[1]}"
			fi
		done
		sleep 0.3
		kill -CONT "${stopped_pids[@]}"
		exec {log_descriptor}<&-
	done
}

# signal_primary SIGNAL FAULT ends the outage with that action of dev fault.
signal_primary() {
	kill "-$1" "$(list_nodes role primary pid | tail -1)"
	sleep 3
	inject_fault "$2" nodes
}

inject_bad_link() {
	while sleep 3 && [[ ! -e $data/done ]]; do
		inject_fault partition "$primary" "$voter" && sleep 3 && inject_fault heal
	done
}

evict_page_cache() {
	while sleep 1 && [[ ! -e $data/done ]]; do
		# Files come and go during the walk.
		find "$data/cluster" -type f -size +1M -print0 2>/dev/null |
			taskset -c "$client_cores" xargs -0 -P 2 -I FILE dd if=FILE iflag=nocache count=0 status=none 2>/dev/null || true
	done
	echo "size of a node: $(du -sm "$(list_nodes id "$voter" data_directory)" | cut -f1) MiB"
}

inject_restarts() {
	local directory
	directory=$(list_nodes id "$voter" data_directory)
	sleep 15
	inject_fault kill "$voter"
	time_recovery "$voter" restart
	sleep 5
	inject_fault kill "$voter"
	local size_mib
	size_mib=$(du -sm "$directory" | cut -f1)
	rm -rf "$directory"
	time_recovery "$voter" "rebuild of $size_mib MiB"
}

inject_region_losses() {
	sleep 8
	until [[ -e $data/done ]]; do
		inject_fault power-loss home && sleep 3 && inject_fault start home && sleep 17
	done
}

inject_region_moves() {
	sleep 15 && call_cascade move-region east >/dev/null 2>&1
	sleep 10 && call_cascade move-region home >/dev/null 2>&1
	sleep 10 && inject_fault power-loss primary && sleep 1 && inject_fault start all
}

# run_with_faults FUNCTION runs the steady scenario while FUNCTION injects faults.
run_with_faults() {
	"$1" &
	local injector=$! status=0
	run_bench --dir "$data/cluster" || status=$?
	touch "$data/done"
	wait "$injector"
	return "$status"
}

measure_cold_data() {
	start_process backup "$client_cores" "$binary" backup --dir "$data/cluster" --to "$data/backup" --follow
	[[ $payment_retention == 0s ]] || extra_arguments+=(--allow-expiry)
	run_bench cold --dir "$data/cluster"
	echo "size of a node: $(du -sm "$(list_nodes id "$voter" data_directory)" | cut -f1) MiB"
}

measure_catch_up() {
	local relay first_sequence
	relay=$(list_nodes region west id | grep -m1 relay) || fail "experiment=catch-up needs --topology regions"
	first_sequence=$(get_applied_sequence "$relay")
	inject_fault stop "$relay"
	run_bench capacity --address "$(list_nodes role primary address)"
	time_recovery "$relay" "catch-up of $(($(get_applied_sequence "$primary") - first_sequence)) transactions"
}

call_cascade dev --prepare --rule "$rule" --secure="$secure" --shards "$shards" \
	--topology "$(dirname "$0")/topologies/$topology.yaml" --memory-budget "$memory_budget" --log-retention "$log_retention"
[[ $payment_retention == 0s ]] || settings+=" payment_retention=$payment_retention"
# shellcheck disable=SC2086 # Each word is a setting.
write_settings "$data/cluster" $settings
start_process dev "$replica_cores" "$binary" dev --dir "$data/cluster"
wait_until grep -q '^ready' "$data/dev.log"
primary=$(list_nodes role primary id | tail -1) primary_pid=$(list_nodes role primary pid | tail -1) voter=$(list_nodes role voter id | tail -1)
list_nodes role primary pid | xargs -n 1 taskset --all-tasks --pid --cpu-list "$primary_cores" >/dev/null
if [[ $relay_parent != auto ]]; then
	mapfile -t relays < <(list_nodes role relay id)
	call_cascade reparent "${relays[@]}" --to "$relay_parent" >/dev/null
fi
if [[ $gateway == true ]]; then
	taskset --pid --cpu-list "$client_cores" $$ >/dev/null
	start_gateway "$binary" "$data/cluster" "$(list_nodes role primary address | tail -1)"
	gateway_pid=${pids[-1]}
	clean_up_on_exit TERM
fi

case $experiment in
stalls) run_with_faults inject_stalls ;;
pauses) run_with_faults inject_pauses ;;
kill) run_bench --dir "$data/cluster" 2>&1 | call_during_load signal_primary KILL start ;;
pause) run_bench --dir "$data/cluster" 2>&1 | call_during_load signal_primary STOP resume ;;
bad-link) run_with_faults inject_bad_link ;;
uncached) run_with_faults evict_page_cache ;;
restart) run_with_faults inject_restarts ;;
region-loss) run_with_faults inject_region_losses ;;
region-move) run_with_faults inject_region_moves ;;
cold) measure_cold_data ;;
catch-up) measure_catch_up ;;
*) run_bench "$experiment" --dir "$data/cluster" ;;
esac
if [[ $gateway == true ]]; then
	awk -v tick_rate="$(getconf CLK_TCK)" '{ printf "processor time of the gateway: %.2f s\n", ($14 + $15) / tick_rate }' "/proc/$gateway_pid/stat"
fi
