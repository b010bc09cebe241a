#!/usr/bin/env bash
# Loads a fleet on separate machines through re-parents and the power loss of one zone, which returns after 8 s:
#
#   fleet.sh --hosts LIST --dir DIRECTORY [--binary cascade] [--server-binary BINARY] [--group-shards 4] [--all-replicas false]
#   fleet.sh THE SAME OPTIONS --host HOST --subnet PREFIX --start TIME [--scenario churn] [--zone-loss true]
#            [--further-generators LIST] [--seed 4] [--rate 40000] [--duration 60s] [-- flags of cascade bench]
#
# The first form prepares DIRECTORY. Copy it to every machine, and run the
# second form there as root. LIST is comma-separated: three controllers, then groups of seven
# machines. A group serves --group-shards shards: it has a load generator, five machines with a
# voter of each shard, and one in region east with a relay and a reader of each.
# With --all-replicas true a shard has 29 nodes: a group has an eighth machine, in region west, and each
# distant machine has two relays and ten readers of each shard. --server-binary is the build under test, if it is another one.
# With --scenario many-shards, every generator pays from and to all shards, and writes DIRECTORY/report.json for cascade bench merge.
# That load needs about four cores for each shard, so --further-generators names more machines for it.
source "$(dirname "$0")/common.sh"
hosts=required dir=required binary=cascade group_shards=4 all_replicas=false host='' subnet='' start='' seed=4 rate=40000 duration=60s
server_binary='' scenario=churn zone_loss=true further_generators=''
parse_options "$@"
server_binary=${server_binary:-$binary}
IFS=, read -ra machines <<<"$hosts"
controllers=("${machines[@]:0:3}") machines=("${machines[@]:3}") group_size=7 relay_count=1 reader_count=1
[[ $all_replicas != true ]] || group_size=8 relay_count=2 reader_count=10
((${#machines[@]} > 0 && ${#machines[@]} % group_size == 0)) ||
	fail "--hosts has ${#machines[@]} machines after the controllers, expected a multiple of $group_size"

# list_shards INDEX prints the shards of the group that has machine INDEX.
list_shards() {
	local group=$(($1 / group_size))
	seq -s, $((group * group_shards)) $(((group + 1) * group_shards - 1))
}

# print_host INDEX ROLE NODE_NAME REGION ZONE BASE_PORT prints an entry of the cluster file's hosts.
print_host() {
	echo "  - {host: ${machines[$1]}, role: $2, node_name: $3, region: $4, zone: $5, base_port: $6, shards: [$(list_shards "$1")]}"
}

# print_distant_hosts INDEX REGION leaves each node ports for 80 shards.
print_distant_hosts() {
	local number role
	for ((number = 0; number < relay_count + reader_count; number++)); do
		if ((number < relay_count)); then role=relay; else role=reader; fi
		print_host "$1" "$role" "$2-$role$number" "$2" "$2-a" $((7000 + 80 * number))
	done
}

print_cluster_file() {
	local zones=(home-a home-b home-c home-a home-b) index
	printf 'cluster_id: fleet\nshard_count: %d\n' $((${#machines[@]} * group_shards / group_size))
	print_controllers "${controllers[@]}"
	echo hosts:
	for index in "${!machines[@]}"; do
		case $((index % group_size)) in
		[1-5]) print_host "$index" voter "voter$((index % group_size))" home "${zones[index % group_size - 1]}" 7000 ;;
		6) print_distant_hosts "$index" east ;;
		7) print_distant_hosts "$index" west ;;
		esac
	done
}

prepare_directory() {
	create_data_directory "$dir"
	print_cluster_file >"$dir/cluster.yaml"
	"$server_binary" init --dir "$dir" >/dev/null
}

run_bench() {
	exec "$binary" bench "$@" --dir "$dir" --seed "$seed" --start "$start" --duration "$duration"
}

# generate_load INDEX runs generator INDEX. In the scenario churn it loads the group INDEX, and re-parents one of its nodes every second.
generate_load() {
	local shards shard
	shards=$(list_shards $(($1 * group_size % ${#machines[@]})))
	wait_until "$server_binary" bootstrap --dir "$dir" --id fleet
	for shard in ${shards//,/ }; do wait_until "$server_binary" verify "$shard" --dir "$dir"; done
	[[ $scenario == many-shards ]] || run_bench churn --switchovers 0 "${faults[@]}" --shards "$shards" --rate "$rate" "${extra_arguments[@]}"
	run_bench many-shards "${faults[@]}" --generators ${#generators[@]} --generator-index "$1" --report "$dir/report.json" --rate "$rate" "${extra_arguments[@]}"
}

# The lost zone is that of a random shard's primary.
run_machine() {
	local index faults=(--faults 0) plan=(steady) generators=() further
	[[ $zone_loss != true ]] || { faults=(--faults 1 --fault-kinds zone-loss) && plan=(churn --switchovers 0 "${faults[@]}"); }
	for ((index = 0; index < ${#machines[@]}; index += group_size)); do generators+=("${machines[index]}"); done
	IFS=, read -ra further <<<"$further_generators"
	generators+=("${further[@]}")
	for index in "${!generators[@]}"; do
		[[ ${generators[index]} != "$host" ]] || generate_load "$index"
	done
	run_bench "${plan[@]}" --host "$host" --subnet "$subnet" --real-disks --binary "$server_binary"
}

if [[ -z $host ]]; then prepare_directory; else run_machine; fi
