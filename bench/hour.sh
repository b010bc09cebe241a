#!/usr/bin/env bash
# Runs a long scenario of cascade bench without faults, on five voters with a machine each:
#
#   hour.sh --hosts LIST --dir DIRECTORY [--binary cascade] [-- KEY=VALUE...]
#   hour.sh --hosts LIST --dir DIRECTORY [--binary cascade] --host HOST [--memory-mib N] -- SCENARIO [flags]
#
# The first form prepares DIRECTORY with the given settings. Copy it to every machine, and run the
# second form there as root. LIST is comma-separated: the load generator, which also runs the
# controller, five voters, and optionally a machine that follows the shard with a backup.
# --memory-mib bounds each voter's memory including its page cache, until /mnt/cascade-balloon is unmounted.
source "$(dirname "$0")/common.sh"
hosts=required dir=required binary=cascade host='' memory_mib=''
parse_options "$@"
IFS=, read -ra machines <<<"$hosts"
((${#machines[@]} == 6 || ${#machines[@]} == 7)) || fail "--hosts has ${#machines[@]} machines, expected 6 or 7"

prepare_directory() {
	local zones=(a b c a b) layout=() index
	for index in {0..4}; do layout+=(--voter "home/${zones[index]}/${machines[1 + index]}"); done
	"$binary" init --dir "$dir" --by-host "${layout[@]}" --controller "home/c/${machines[0]}" >/dev/null
	write_settings "$dir" "${extra_arguments[@]}"
}

generate_load() {
	"$binary" controller --config "$dir/cluster.yaml" --id c1 2>"$dir/controller.log" &
	pids+=($!)
	trap 'kill "${pids[@]}"' EXIT
	wait_until "$binary" bootstrap --dir "$dir"
	wait_until "$binary" verify --dir "$dir"
	"$binary" bench --dir "$dir" "${extra_arguments[@]}"
}

# occupy_memory fills a tmpfs until only $memory_mib is available.
occupy_memory() {
	local balloon=/mnt/cascade-balloon excess_mib part
	mountpoint -q $balloon || mount --mkdir -t tmpfs -o size=100%,huge=always tmpfs $balloon
	excess_mib=$(($(free -m | awk '/^Mem/ {print $NF}') - memory_mib))
	for ((part = 0; part < excess_mib / 32; part++)); do mktemp -p $balloon; done | xargs -r -P 8 -n 1 fallocate --length 32M
}

run_voter() {
	local index=1
	while [[ ${machines[index]} != "$host" ]]; do ((index++)); done
	[[ -z $memory_mib ]] || occupy_memory
	exec "$binary" node --config "$dir/cluster.yaml" --id "s0-voter$index"
}

# An hour's log is over 50 GB, so this frees the blocks of stored objects. The backup cannot be restored.
run_backup() {
	wait_until "$binary" verify --dir "$dir"
	"$binary" backup --dir "$dir" --to "$dir/backup" --follow --snapshot-interval 25m &
	pids+=($!)
	trap 'kill "${pids[@]}"' EXIT
	while sleep 30; do
		kill -0 "${pids[@]}"
		find "$dir/backup" -ignore_readdir_race -not -name "*.tmp" -type f -size +1M -mmin +1 -printf '%b %s %p\n' | while read -r block_count size path; do
			((block_count < 1024)) || fallocate --punch-hole --length "$size" "$path"
		done
	done
}

case $host in
'') prepare_directory ;;
"${machines[0]}") generate_load ;;
"${machines[6]-}") run_backup ;;
*) run_voter ;;
esac
