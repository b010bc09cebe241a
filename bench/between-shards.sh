#!/usr/bin/env bash
# Compares payments between shards with those within a slot, alternately on one new dev cluster with TLS.
# It prints each run's rate, its latency, and the mean cores of a primary and of another voter.
#
#   between-shards.sh --data DIRECTORY [--binary cascade] [--shards 2] [--rate 40000] [--rounds 3] [--modes 'within between']
#                     [--memory-budget 4GiB] [--node-cores LIST] [--client-cores LIST] [-- flags of cascade bench]
source "$(dirname "$0")/common.sh"
data=required binary=cascade shards=2 rate=40000 rounds=3 modes='within between' memory_budget=4GiB node_cores=$all_cores client_cores=$all_cores
parse_options "$@"
create_data_directory "$data"
clean_up_on_exit TERM

start_process dev "$node_cores" "$binary" dev --dir "$data/cluster" --secure --shards "$shards" \
	--topology "$(dirname "$0")/topologies/voters.yaml" --memory-budget "$memory_budget" --log-retention 1GiB
wait_until grep -q '^ready' "$data/dev.log"
for scenario in steady capacity; do
	for ((round = 0; round < rounds; round++)); do
		for mode in $modes; do
			flags=(--dir "$data/cluster")
			[[ $scenario == capacity ]] || flags+=(--rate "$rate")
			[[ $mode == within ]] || flags+=(--cross-shard-percent 100)
			taskset -c "$client_cores" "$binary" bench "$scenario" "${flags[@]}" "${extra_arguments[@]}" | awk -v label="$scenario $mode" '
				/p50/ { sub(/^[^:]*: /, ""); sub(/, p99.9.*/, ""); result = $0 }
				$1 == "primary" || $1 == "voter" { result = result ", " $1 " " $2 }
				END { print label ": " result }'
		done
	done
done
