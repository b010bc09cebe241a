#!/usr/bin/env bash
# Measures systems in turn at the same concurrency, each on a new cluster, and prints a line for each run:
#
#   compare.sh --prefix DIRECTORY --data DIRECTORY [--systems LIST] [--workloads LIST] [--duration 20s] [--rounds 1]
#              [--tigerbeetle-binary PATH] [--peer-options 'options of run.sh'] [-- the --*-cores options of run.sh]
#
# Lists are space-separated. A system is one of run.sh, or cascade, or cascade-ledger, which has accounts
# and statements, or the path of another build of Cascade. A workload is one of:
#   CONNECTIONSxPAYMENTS  a closed loop with that many payments in flight on each connection
#   steady                an open loop of 40,000 payments/s
#   kill, pause           the same, while the primary gets SIGKILL or SIGSTOP; needs a duration of 10s or more
# Each run leaves its output and its JSON report in the data directory.
source "$(dirname "$0")/../common.sh"
prefix=required data=required systems="cascade valkey postgres-barrier" workloads="16x128 128x128 500x1 4000x1" duration=20s rounds=1
tigerbeetle_binary='' peer_options=''
parse_options "$@"
scripts=$(dirname "$0")
mkdir -p "$data"

# run_workload SYSTEM WORKLOAD RUN_DIRECTORY
run_workload() {
	local scenario=$2 binary=$prefix/bin/cascade flags=(--rate 40000)
	[[ $2 != *x* ]] || scenario=capacity flags=(--connections "${2%x*}" --batch-size "${2#*x}")
	local arguments=(--data "$3" "${extra_arguments[@]}" -- "${flags[@]}" --duration "$duration" --report "$3.json")
	case $1 in
	*/*) binary=$1 ;;
	cascade-ledger) arguments+=(--ledger) ;;
	cascade) ;;
	*)
		# shellcheck disable=SC2086 # Each word is an argument.
		"$scripts/run.sh" --prefix "$prefix" --system "$1" --scenario "$scenario" --tigerbeetle-binary "$tigerbeetle_binary" $peer_options "${arguments[@]}"
		return
		;;
	esac
	"$scripts/../cascade.sh" --binary "$binary" --experiment "$scenario" "${arguments[@]}" --pipeline-depth 1 --check-interval 20
}

# get_processor_ticks prints the ticks that the machine's processors ran or were withheld, and those withheld.
get_processor_ticks() { awk '$1 == "cpu" { print $2 + $3 + $4 + $7 + $8 + $9, $9 }' /proc/stat; }

# get_longest_gap REPORT prints 0 unless there was a failover or a gap of 50 ms.
get_longest_gap() { awk '$1 == "\"duration_ms\":" && $2 + 0 > longest { longest = $2 + 0 } END { printf "%.0f", longest }' "$1"; }

for round in $(seq "$rounds"); do
	for workload in $workloads; do
		for system in $systems; do
			run=$data/${system##*/}-$workload-$round
			ticks=$(get_processor_ticks)
			run_workload "$system" "$workload" "$run" >"$run.log" 2>&1 || fail "system=$system workload=$workload: $(cat "$run.log")"
			withheld=$(awk '{ printf "%.1f", 100 * ($4 - $2) / ($3 - $1) }' <<<"$ticks $(get_processor_ticks)")
			echo "${system##*/} $workload: $(sed -En 's/^(closed loop|offered [^ ]*): (.*), p99\.9.*, (max .*)/\2, \3/p' "$run.log")," \
				"longest gap $(get_longest_gap "$run.json") ms, withheld $withheld%"
		done
	done
done
