#!/usr/bin/env bash
# Splits a shard of a new dev cluster with TLS under load, and prints the pauses and the late payments.
# --fill first runs payments at full speed for that long, so that the new shard's nodes need snapshots.
#
#   split.sh --data DIRECTORY [--binary cascade] [--topology small] [--fill 0s] [--memory-budget 2GiB] [--log-retention 256MiB]
#            [--node-cores LIST] [--client-cores LIST] [-- flags of cascade bench split]
source "$(dirname "$0")/common.sh"
data=required binary=cascade topology=small fill=0s memory_budget=2GiB log_retention=256MiB node_cores=$all_cores client_cores=$all_cores
parse_options "$@"
create_data_directory "$data"
clean_up_on_exit TERM

start_process dev "$node_cores" "$binary" dev --dir "$data/cluster" --secure --spare-hosts 3 \
	--topology "$topology" --memory-budget "$memory_budget" --log-retention "$log_retention"
wait_until grep -q '^ready' "$data/dev.log"
if [[ $fill != 0s ]]; then
	taskset -c "$client_cores" "$binary" bench capacity --dir "$data/cluster" --duration "$fill" --warmup 0s --token-reads 0 --check-interval 1000 >/dev/null
	du -sh "$data/cluster/data/s0-voter1"
fi
taskset -c "$client_cores" "$binary" bench split --dir "$data/cluster" "${extra_arguments[@]}"
