#!/usr/bin/env bash
# Runs cascade check on seven machines through an upgrade, re-parents, faults and two restores:
#
#   check.sh --hosts LIST --dir DIRECTORY --data DATA --binary BINARY --old-binary BINARY
#   check.sh (the same options) --host HOST --seed N --start UNIX_TIME [--wrong-clocks false]
#
# The first form prepares DIRECTORY. Copy it to every machine, and run the second form there as root. LIST has
# comma-separated IP addresses: five voters, the distant region, and the application, whose exit status is the result.
# Paths are absolute. DATA is on a small file system of its own, which the script fills. Logs and records go to DIRECTORY.
# From 400 s to 440 s after the start, cut servers' power by other means. The same command then resumes the schedule.
source "$(dirname "$0")/common.sh"
source "$(dirname "$0")/check-faults.sh"
hosts=required dir=required data=required binary=required old_binary=required host='' seed=1 start=0 wrong_clocks=false
parse_options "$@"
IFS=, read -ra machines <<<"$hosts"
((${#machines[@]} == 7)) || fail "--hosts has ${#machines[@]} machines, expected 7"

# A step is "SECONDS_TO_NEXT_STEP TARGET COMMAND...". TARGET lists indexes of machines, or is "primary" for that of shard 0.
# Zone a has machines 0 and 3, zone b 1 and 4, and zone c 2. The steps of one line stay together.
list_process_faults() {
	echo "3 primary restart_processes KILL s 1
		3 primary pause_processes s 2
		3 $((RANDOM % 6)) restart_processes KILL s 1
		3 012 restart_processes KILL c 1
		4 0123456 drop_packets 03 12456 3
		2 6 restart_processes KILL gateway 0
		1 6 restart_processes KILL backup 0"
}

list_all_faults() {
	local voter=$((RANDOM % 5)) pair=$((RANDOM % 2))$((2 + RANDOM % 3))
	list_process_faults
	echo "17 primary pause_processes s 15
		9 primary restart_processes TERM s 0
		5 012 pause_processes s 3
		6 01234 restart_processes KILL s 1
		3 6 restart_processes TERM gateway 0
		5 6 pause_processes gateway 4
		0 primary restart_processes KILL s 1; 3 6 pause_processes gateway 0.8
		1 primary pause_processes s 2; 3 6 restart_processes KILL gateway 0
		2 6 move_voter voter3 voter1; 17 14 restart_processes KILL [sc] 15
		2 6 move_voter voter2 voter4; 6 0123456 drop_packets 03 12456 4
		5 primary drop_packets 01234 01234 3
		17 primary drop_packets 01234 6 15
		5 6 drop_packets 6 01234 3
		5 01234 drop_packets 01234 01234 3
		16 012345 drop_packets 5 01234 15
		6 primary shift_clock 7200 5
		6 primary shift_clock -1200 5
		11 0123456 shift_clock 86400 10
		17 primary fill_disk 15
		10 01234 fill_disk 4
		2 none; 6 $voter restart_processes KILL s 0 wipe_disk
		2 none; 6 $(((voter + 1) % 5))5 restart_processes KILL s 0 damage_files log
		2 none; 6 $(((voter + 2) % 5))5 restart_processes KILL s 0 damage_files storage
		4 $pair copy_disk; 6 $pair restart_processes KILL s 0 roll_back_disk"
}

# shuffle_steps COMMAND prints the lines of COMMAND in the order of the seed.
shuffle_steps() {
	local line
	{ RANDOM=$seed && "$1"; } | { RANDOM=$seed && while read -r line; do echo "$RANDOM $line"; done; } | sort -n | cut -d' ' -f2- | tr ';' '\n'
}

# list_upgrade_steps follows each machine's upgrade with a fault. Machine 1 rolls back once.
list_upgrade_steps() {
	printf '4 %s\n' {0,1,2}" install_binary $binary" "1 install_binary $old_binary" {3,4,56,1}" install_binary $binary" |
		paste -d'\n' - <(shuffle_steps list_process_faults)
	echo "1 6 wait_until $binary release-format --dir $dir"
	shuffle_steps list_process_faults | sed -n 1,3p
}

# assign_times SECONDS replaces the first field of each step by its time.
assign_times() { awk -v time="$1" 'NF {duration = $1; $1 = time; time += duration; print}'; }

list_schedule() {
	list_upgrade_steps | assign_times 12
	echo "88 6 restart_processes TERM gateway 0"
	{ printf '3 %s enable_expiry\n' {0..5} && echo "5 none" && shuffle_steps list_all_faults; } | assign_times 142
}

# run_operations END_SECONDS SWITCHOVER_PERCENT moves a random node, or switches over, twice a second.
run_operations() {
	local nodes=(voter{1..5} relay1 reader{1,2}) parents shard
	RANDOM=$((seed + $1))
	while (($(get_elapsed_ms) < $1 * 1000)) && sleep 0.5; do
		shard=$((RANDOM % 2)) parents=(auto "s$shard-${nodes[RANDOM % 6]}")
		if ((RANDOM % 100 < $2)); then
			run_operation switchover "$shard"
		else
			run_operation reparent "s$shard-${nodes[RANDOM % 8]}" --to "${parents[RANDOM % 2]}"
		fi
	done
}

# expect_success NAME ARGUMENTS... runs cascade, and records a failure.
expect_success() { "$binary" "${@:2}" >>"$dir/$1.txt" 2>>"$dir/$1.log" || echo "$1" >>"$dir/failures"; }

# run_phase NAME START_SECONDS END_SECONDS SWITCHOVER_PERCENT CHECK_FLAGS... checks each shard with another role.
run_phase() {
	local users=(application maintenance) shard
	while (($(get_elapsed_ms) < $2 * 1000)); do sleep 0.1; done
	for shard in 0 1; do
		expect_success "$1-$shard" check --dir "$dir" --shards "$shard" --user "${users[(seed + shard) % 2]}" --seed "$seed$2" \
			--gateway 127.0.0.1:6379 --rate 400 --duration "$(($3 * 1000 - $(get_elapsed_ms)))ms" --record "$dir/$1-$shard.json.gz" "${@:5}" &
	done
	run_operations $(($3 - 3)) "$4"
	wait
	expect_success "$1-verify" verify --dir "$dir" --json --timeout 30s
}

# check_restore BASE_PORT PHASE... restores the end of the last PHASE on loopback, and reads each PHASE's writes back.
check_restore() {
	local name=restored-${*: -1} id record targets
	local restored=$data/$name
	mapfile -t targets < <(jq -r '.steps[] | "--gtid=\(.shard):\(.verification.gtid | "\(.epoch):\(.sequence)")"' "$dir/${*: -1}-verify.txt")
	expect_success "$name" init --dir "$restored" --restore-of "$dir" --shards 2 --base-port "$1"
	wait_until "$binary" restore --dir "$restored" --from "$data/backup" "${targets[@]}" --dry-run
	expect_success "$name" restore --dir "$restored" --from "$data/backup" "${targets[@]}"
	for id in c{1..3}; do start_server "$name-$id" "$binary" controller --config "$restored/cluster.yaml" --id "$id"; done
	for id in s{0,1}-voter{1..5}; do start_server "$name-$id" "$binary" node --config "$restored/cluster.yaml" --id "$id"; done
	sleep 5
	expect_success "$name" recover-store --dir "$restored" --accept-data-loss
	for record in "${@:2}"; do
		for id in "$record"-{0,1}; do
			expect_success "restored-$id" check --dir "$restored" --from "$dir/$id.json.gz" --read-back --min-gateway-outage 0 --max-reparent-gap 0 &
			pids+=($!)
		done
	done
	wait "${pids[@]}"
	stop_processes KILL "$name"
}

run_checks() {
	wait_until "$old_binary" bootstrap --dir "$dir"
	"$old_binary" hold-format --dir "$dir"
	# A gateway hides failovers only from format version 3.
	run_phase upgrade 5 85 15 --min-gateway-outage 0
	run_phase reparents 100 130 0 --reparent-interval 500ms
	# The faults of 15 s must not stop writes. The retention allows for the 10 s in which all clocks are wrong.
	run_phase faults 140 450 15 --payment-retention 58s --max-write-gap 14s
	check_restore 11000 upgrade reparents &
	(check_restore 11100 faults)
	wait $!
}

prepare_directory() {
	local zones=(a b c a b) distant=east/east-a/${machines[5]} layout=() index
	for index in {0..4}; do layout+=(--voter "home/home-${zones[index]}/${machines[index]}"); done
	for index in {0..2}; do layout+=(--controller "home/home-${zones[index]}/${machines[index]}"); done
	"$old_binary" init --dir "$dir" --data-dir "$data" --shards 2 "${layout[@]}" --relay "$distant" --reader "$distant,$distant" >/dev/null
	sed -i /frame_interval:/d "$dir/cluster.yaml"
	write_settings "$dir" memory_budget=512MiB
}

run_machine() {
	local checks_id
	join_schedule
	((machine_index < 6)) || { run_checks & checks_id=$!; }
	follow_schedule < <(list_schedule)
	((machine_index == 6)) || supervise_until 900
	((machine_index < 6)) || wait "$checks_id"
	[[ ! -e $dir/failures ]] || fail "these steps failed; see their files in $dir: $(sort -u "$dir/failures" | xargs)"
}

if [[ $host ]]; then run_machine; else prepare_directory; fi
