#!/usr/bin/env bash
# Prints the capacity of each system at the same concurrency, each on a new cluster:
#
#   compare.sh --prefix DIRECTORY --data DIRECTORY [--systems LIST] [--shapes LIST] [--duration 20s]
#              [--binary PREFIX/bin/cascade] [-- the --*-cores options of run.sh]
#
# Lists are space-separated. A shape CONNECTIONSxPAYMENTS keeps that many payments in flight on each connection.
source "$(dirname "$0")/../common.sh"
prefix=required data=required systems="cascade valkey postgres-barrier" shapes="16x128 128x128 500x1 4000x1" duration=20s binary=''
parse_options "$@"
scripts=$(dirname "$0")

# measure_capacity SYSTEM SHAPE
measure_capacity() {
	local arguments=(--data "$data/$1-$2" "${extra_arguments[@]}" -- --connections "${2%x*}" --batch-size "${2#*x}" --duration "$duration")
	if [[ $1 == cascade ]]; then
		"$scripts/../cascade.sh" --binary "${binary:-$prefix/bin/cascade}" --experiment capacity "${arguments[@]}" --pipeline-depth 1 --check-interval 20
	else
		"$scripts/run.sh" --prefix "$prefix" --system "$1" --scenario capacity "${arguments[@]}"
	fi
}

for shape in $shapes; do
	for system in $systems; do
		output=$(measure_capacity "$system" "$shape" 2>&1) || fail "system=$system shape=$shape: $output"
		echo "$system $shape: $(sed -n 's/^closed loop: \(.*\), p99\.9.*/\1/p' <<<"$output")"
	done
done
