#!/usr/bin/env bash
# Runs a scenario of cascade bench on a stopped dev cluster, with each voter's memory and page cache limited:
#
#   cold.sh --dir DIRECTORY --memory-mib N [--binary cascade] [--settings 'KEY=VALUE...'] -- SCENARIO [flags]
#
# It needs root and version 1 of the memory cgroups, and creates a child of its own cgroup for each voter.
# DIRECTORY/resources.tsv gets each voter's memory, disk and open files every 10 s.
source "$(dirname "$0")/common.sh"
dir=required memory_mib=required binary=cascade settings=''
parse_options "$@"
cgroup_prefix=/sys/fs/cgroup/memory$(awk -F: '$2 == "memory" {print $3}' /proc/self/cgroup)/cascade-$$-
data=$dir

# limit_voters moves each voter that the supervisor starts into its cgroup, before it has opened its storage.
limit_voters() {
	local -A is_seen
	local pid arguments
	while sleep 0.02; do
		for pid in $(cat /proc/"${pids[0]}"/task/*/children 2>/dev/null || true); do
			[[ ! -v is_seen[$pid] ]] && mapfile -d '' arguments <"/proc/$pid/cmdline" && [[ ${arguments[3]-} == *-voter* ]] || continue
			is_seen[$pid]=1
			mkdir -p "$cgroup_prefix${arguments[3]}"
			echo "${memory_mib}M" >"$cgroup_prefix${arguments[3]}/memory.limit_in_bytes"
			echo "$pid" >"$cgroup_prefix${arguments[3]}/cgroup.procs"
		done
	done
}

print_voter_resources() {
	local pid id=${1#"$cgroup_prefix"}
	read -r pid <"$1/cgroup.procs" || return 0
	local files=(/proc/"$pid"/fd/*)
	printf '%s\t' "$EPOCHSECONDS" "$id" "${#files[@]}" "$(du -sm "$dir/data/$id/storage" | cut -f1)" $(($(<"$1/memory.usage_in_bytes") >> 20))
	awk '{ size[$1] = $2 } END { printf "%d\t%d\t%d\n", size["VmRSS:"] / 1024, size["VmHWM:"] / 1024, size["read_bytes:"] / 2^20 }' /proc/"$pid"/{status,io}
}

print_resources() {
	printf 'time\tnode\topen_files\tstorage_mib\tcgroup_mib\tresident_mib\tpeak_resident_mib\tread_mib\n'
	while sleep 10; do
		for cgroup in "$cgroup_prefix"*; do print_voter_resources "$cgroup" 2>/dev/null || true; done # A fault may end the voter meanwhile.
	done
}

# shellcheck disable=SC2086 # Each word is a setting.
write_settings "$dir" $settings
trap 'kill "${pids[@]}" || true; wait; rmdir "$cgroup_prefix"*' EXIT
start_process dev "$all_cores" "$binary" dev --dir "$dir"
limit_voters &
pids+=($!)
print_resources >"$dir/resources.tsv" &
pids+=($!)
wait_until grep -q '^ready' "$dir/dev.log"
"$binary" bench --dir "$dir" "${extra_arguments[@]}"
kill -0 "${pids[1]}" || fail "the voters' memory was not limited throughout"
