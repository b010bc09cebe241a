#!/usr/bin/env bash
# Prepares a stopped dev cluster of eight nodes that hold many old payments, in the space of two:
#
#   large-shard.sh --scratch DIRECTORY --dir DIRECTORY [--binary cascade] [--millions 200]
#
# The payments have short keys and no memo, and take 65 bytes each. Three voters load them in the scratch directory,
# unless an earlier call has. The new cluster's voters then share one copy of the immutable files through hard links.
# Its relay and readers share another, and stay in the scratch directory. It needs redis-cli and jq.
source "$(dirname "$0")/common.sh"
scratch=required dir=required binary=cascade millions=200
parse_options "$@"
seed=$scratch/seed data=$scratch

send_commands() {
	local address
	address=$("$binary" status --dir "$seed" --json | jq -r '.shards[0].nodes[] | select(.role == "primary").address')
	REDISCLI_AUTH=$(<"$seed/passwords/application") redis-cli -h "${address%:*}" -p "${address#*:}" --tls --cacert "$seed/tls/ca.crt" --user application --pipe >/dev/null
}

# One key in 100 has the size of the benchmark's keys, so that their lookups cannot skip these runs.
send_million() {
	awk -v first="$1"e6 'BEGIN {
		srand(first)
		for (i = first; i < first + 1e6; i++) printf "TRANSFER {o}p%0*x {o}%x {o}%x 1\r\n", i % 100 ? 7 : 34, i, 2 * int(rand() * 32768), 2 * int(rand() * 32768) + 1
	}' | send_commands
}

stop_cluster() {
	((${#pids[@]} == 0)) || kill "${pids[@]}"
	wait
	pids=()
}

load_payments() {
	mkdir -p "$scratch"
	start_process dev "$all_cores" "$binary" dev --dir "$seed" --secure --memory-budget 4GiB
	wait_until grep -q '^ready' "$scratch/dev.log"
	for id in s0-reader{1,2} s0-relay1 s0-voter{2,4}; do "$binary" dev fault --dir "$seed" stop "$id"; done
	awk 'BEGIN { for (i = 0; i < 65536; i++) printf "SET {o}%x 1000000000 NX\r\n", i }' | send_commands
	export -f send_commands send_million wait_until
	export binary seed
	seq 0 $((millions - 1)) | xargs -P 4 -I INDEX bash -c 'wait_until send_million INDEX' # A failover only causes duplicates.
	stop_cluster
	mv "$seed/data/s0-voter1/storage" "$scratch/storage"
	rm -r "$seed"/data/s0-*/storage
}

# link_storage SOURCE DESTINATION shares the runs and record files, and copies the catalog.
link_storage() {
	mkdir "$2"
	find "$1" -type f \( -name '*.run' -o -name '*.records' \) -exec ln -t "$2" {} + -o -type f -exec cp -t "$2" {} +
}

are_all_nodes_connecting() { "$binary" status --dir "$dir" --json | jq -e 'all(.shards[0].nodes[]; .state == "connecting")'; }

trap stop_cluster EXIT
[[ -e $scratch/storage ]] || load_payments
create_data_directory "$dir"
cp -a "$seed/." "$dir"
cp -a "$scratch/storage" "$dir/data/s0-voter1"
for id in s0-voter{2..5}; do link_storage "$dir/data/s0-voter1/storage" "$dir/data/$id/storage"; done
distant=$(mktemp -d "$scratch/distant.XXXX")
for id in s0-relay1 s0-reader{1,2}; do
	mv "$dir/data/$id" "$distant"
	ln -s "$distant/$id" "$dir/data"
	link_storage "$scratch/storage" "$distant/$id/storage"
done
# Voters on copied directories elect nobody by themselves.
start_process dev "$all_cores" "$binary" dev --dir "$dir"
wait_until are_all_nodes_connecting
"$binary" force-failover 0 --dir "$dir" --accept-data-loss
wait_until grep -q '^ready' "$scratch/dev.log"
stop_cluster
# The copy must not stay in a page cache that no voter's limit covers.
find "$dir/data/s0-voter1/storage" -type f -exec dd of={} oflag=nocache conv=notrunc,fdatasync count=0 status=none \;
