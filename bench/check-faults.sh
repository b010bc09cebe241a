# The processes of one machine of check.sh, and the faults that it injects into itself.
# A PREFIX is a pattern for the start of process names: "s" for nodes, "c" for controllers, "gateway" or "backup".
# shellcheck shell=bash disable=SC2154 # check.sh sets the options.
declare -A process_ids=()

get_uptime_ms() { awk '{printf "%.0f", $1 * 1000}' /proc/uptime; }
get_elapsed_ms() { echo $(($(get_uptime_ms) - start_uptime_ms)); }
log_event() { echo "$(get_elapsed_ms) ms, machine $machine_index: $*"; }

# join_schedule converts --start to monotonic time, and finds this machine's processes.
join_schedule() {
	start_uptime_ms=$(($(get_uptime_ms) + start * 1000 - $(date +%s%3N)))
	for machine_index in {0..7}; do [[ ${machines[machine_index]-} != "$host" ]] || break; done
	case $machine_index in
	[0-2]) process_names=({c,s0-voter,s1-voter}$((machine_index + 1))) ;;
	[34]) process_names=(s{0,1}-voter$((machine_index + 1))) ;;
	5) process_names=(s{0,1}-{relay1,reader1,reader2}) ;;
	6) process_names=(gateway backup) ;;
	*) fail "--host=$host is not in --hosts" ;;
	esac
	(($(df -BG --output=size "$data" | tail -n 1 | tr -dc 0-9) <= 16)) || fail "--data=$data is on a file system of over 16 GiB, expected a small one of its own"
	[[ -L $dir/cascade ]] || ln -s "$old_binary" "$dir/cascade"
	# No process reads this device, so packets that are routed to it are lost without an error.
	ip link show discard &>/dev/null || ip tuntap add mode tun name discard
	ip link set discard up
	trap 'stop_processes KILL ""; ip link delete discard' EXIT
}

start_server() {
	"${@:2}" >>"$dir/$1.log" 2>&1 </dev/null &
	process_ids[$1]=$!
}

# start_processes starts those that do not run, and logs any that exited by itself.
start_processes() {
	local name
	for name in "${process_names[@]}"; do
		if [[ -v process_ids[$name] ]]; then
			[[ ! -e /proc/${process_ids[$name]} ]] || continue
			log_event "process=$name exited: $(tail -n 1 "$dir/$name.log")"
		fi
		case $name in
		gateway) start_server "$name" "$binary" gateway --address "${machines[0]}:7000,${machines[1]}:7000,${machines[2]}:7000" \
			--ca-file "$dir/tls/ca.crt" --user-password-file "$dir/passwords/application" ;;
		backup) start_server "$name" "$dir/cascade" backup --dir "$dir" --to "$data/backup" --follow --archive-interval 1s ;;
		c*) start_server "$name" "$dir/cascade" controller --config "$dir/cluster.yaml" --id "$name" ;;
		s*) start_server "$name" "$dir/cascade" node --config "$dir/cluster.yaml" --id "$name" ;;
		esac
	done
}

# supervise_until SECONDS keeps the processes running until that time of the schedule.
supervise_until() {
	local remaining_ms
	while start_processes && (((remaining_ms = $1 * 1000 - $(get_elapsed_ms)) > 0)); do sleep "$((remaining_ms < 500 ? remaining_ms : 500))e-3"; done
}

# is_primary also holds for the last primary during an election. It then sleeps, so that every machine has decided before the fault starts.
is_primary() {
	[[ $(grep -soE 'msg=(epoch_established|parent_changed)' "$dir/s0-voter$((machine_index + 1)).log" | tail -n 1) == *established ]] && sleep 0.3
}

# follow_schedule reads "SECONDS TARGET COMMAND..." lines, and runs this machine's future ones.
follow_schedule() {
	local step joined_ms
	joined_ms=$(get_elapsed_ms)
	while read -ra step; do
		((step[0] * 1000 > joined_ms)) || continue
		supervise_until "${step[0]}"
		if [[ ${step[1]} == *$machine_index* ]] || { [[ ${step[1]} == primary ]] && is_primary; }; then
			log_event "${step[*]:1}"
			"${step[@]:2}"
		fi
	done
}

# signal_processes SIGNAL PREFIX
signal_processes() {
	local name
	for name in "${!process_ids[@]}"; do [[ $name != $2* ]] || kill "-$1" "${process_ids[$name]}" || true; done
}

# stop_processes SIGNAL PREFIX
stop_processes() {
	local name
	signal_processes "$1" "$2"
	for name in "${!process_ids[@]}"; do
		[[ $name == $2* ]] || continue
		wait "${process_ids[$name]}" || true
		unset "process_ids[$name]"
	done
} 2>/dev/null

# restart_processes SIGNAL PREFIX SECONDS [COMMAND...] runs COMMAND while they are down.
restart_processes() {
	stop_processes "$1" "$2"
	"${@:4}"
	sleep "$3"
	start_processes
}

# pause_processes PREFIX SECONDS
pause_processes() { signal_processes STOP "$1" && sleep "$2" && signal_processes CONT "$1"; }

install_binary() { restart_processes TERM '[scb]' 0 ln -sf "$1" "$dir/cascade"; }
enable_expiry() { restart_processes TERM '[sc]' 0 write_settings "$dir" payment_ids=uuidv7 payment_retention=60s; }

# run_operation ARGUMENTS... logs the result. A fault may make an operation fail, which breaks no promise.
run_operation() { log_event "$*: $(timeout 3 "$binary" "$@" --dir "$dir" --timeout 2s 2>&1 | tail -n 1)" >>"$dir/operations.log"; }

# move_voter VOTER PARENT
move_voter() { run_operation reparent "s0-$1" --to "s0-$2" && run_operation reparent "s1-$1" --to "s1-$2"; }

# drop_packets SIDE SIDE SECONDS drops what this machine sends to the other side. With targets on both sides, that is a partition.
drop_packets() {
	local index other_side=$1
	[[ $1 != *$machine_index* ]] || other_side=$2
	for index in {0..6}; do [[ $other_side != *$index* ]] || ip route add "${machines[index]}" dev discard src "$host"; done
	sleep "$3"
	ip route flush dev discard
}

# shift_clock OFFSET_SECONDS SECONDS
shift_clock() {
	[[ $wrong_clocks == true ]] || return 0
	date --set "$1 seconds"
	sleep "$2"
	date --set "$((-$1)) seconds"
}

# fill_disk SECONDS
fill_disk() {
	fallocate --length "$(($(df -BM --output=avail "$data" | tr -dc 0-9) - 32))M" "$data/filler" || true
	cat /dev/zero >>"$data/filler" 2>/dev/null || true
	sleep "$1"
	rm "$data/filler"
}

wipe_disk() { rm -r "$data"/s?-*; }

# damage_files SUBDIRECTORY overwrites 7 bytes in each of the nodes' files there.
damage_files() {
	find "$data"/s?-*/"$1" -type f -size +16k -exec sh -c 'printf damaged | dd of="$1" bs=1 seek=9000 conv=notrunc status=none' sh {} \;
}

copy_disk() { signal_processes STOP s && sleep 0.1 && (cd "$data" && tar --sparse --exclude identity -cf copy.tar s?-*) && signal_processes CONT s; }

# roll_back_disk keeps the inode of each identity file, as a block-level snapshot does.
roll_back_disk() {
	find "$data"/s?-* -mindepth 1 -maxdepth 1 ! -name identity -exec rm -r {} +
	tar -C "$data" -xf "$data/copy.tar"
}
